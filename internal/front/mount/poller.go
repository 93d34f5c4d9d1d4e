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
	// lingerFor is how long the reader polls for the next request before it sleeps.
	lingerFor = time.Millisecond
	// loadLife is how long a look at the machine's load is good for.
	loadLife = 5 * time.Millisecond
)

// queued reports whether a read of fd would return at once.
func queued(fd int) bool {
	n, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
	return n > 0
}

// A poller keeps the reader awake between the requests of a burst. An idle core
// takes longer to wake than a request takes to answer, and ranks that load
// software make one request after another.
type poller struct {
	fd      int
	loadavg *os.File // nil if it cannot be read
	spare   bool
	looked  time.Time
	until   time.Time
}

func newPoller(fd int) poller {
	loadavg, _ := os.Open("/proc/loadavg")
	return poller{fd: fd, loadavg: loadavg}
}

// expect notes a request that another is likely to follow soon.
func (p *poller) expect() { p.until = time.Now().Add(lingerFor) }

// linger returns when a request is queued or the reader had better sleep.
func (p *poller) linger() {
	start := time.Now()
	if start.After(p.until) {
		return
	}
	if start.Sub(p.looked) > loadLife {
		var buf [128]byte
		n, _ := p.loadavg.ReadAt(buf[:], 0)
		p.spare, p.looked = coresToSpare(buf[:n], runtime.NumCPU()), start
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
