package mount

import (
	"bytes"
	"os"
	"runtime"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// lingerFor is how long after a miss the reader polls for requests.
	lingerFor = time.Millisecond
	// loadLife is how long a look at the machine's load is good for.
	loadLife = 5 * time.Millisecond
)

// queued reports whether a read of fd would return at once.
func queued(fd int) bool {
	n, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
	return n > 0
}

// A poller keeps the reader awake while ranks search. An idle core takes longer to
// wake than a miss takes to answer, and misses come one after another. Other
// requests are mostly the warmer's, for which no rank waits.
type poller struct {
	fd      int
	loadavg *os.File // nil if it cannot be read
	spare   bool
	looked  time.Time
	misses  int64
	until   time.Time
}

func newPoller(fd int) poller {
	loadavg, _ := os.Open("/proc/loadavg")
	return poller{fd: fd, loadavg: loadavg}
}

// linger returns when a request is queued or the reader had better sleep. It is
// given the number of misses so far.
func (p *poller) linger(misses int64) {
	if misses != p.misses {
		now := time.Now()
		if now.Sub(p.looked) > loadLife {
			var buf [128]byte
			n, _ := p.loadavg.ReadAt(buf[:], 0)
			p.spare, p.looked = coresToSpare(buf[:n], runtime.NumCPU()), now
		}
		p.misses, p.until = misses, now.Add(lingerFor)
	}
	for p.spare && time.Now().Before(p.until) {
		if queued(p.fd) {
			return
		}
	}
}

// coresToSpare reports whether the text of /proc/loadavg shows a quarter of the
// cores idle, so that polling takes time from nobody.
func coresToSpare(loadavg []byte, cores int) bool {
	head, _, _ := bytes.Cut(loadavg, []byte("/"))
	runnable, err := strconv.Atoi(string(head[bytes.LastIndexByte(head, ' ')+1:]))
	return err == nil && runnable <= cores*3/4
}
