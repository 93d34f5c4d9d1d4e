package warm

import (
	"bufio"
	"encoding/binary"
	"io"
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/prefetch/cores"
	"kestrel.example/treecache/internal/view"
)

const (
	// readers is the most orders that are carried out at a time.
	readers = 4
	// lanesPerCore is how many names are looked up at a time on a core, which they share with one of the mount process's
	// readers. That keeps a request in the queue, so no lookup need wake the reader, or another core.
	lanesPerCore = 8
	// longestBatch is the most bytes of paths that a lane takes at once.
	longestBatch = 16 << 10
)

// A verb says what to do with the pages of a range.
type verb byte

const (
	readAhead verb = 'a' // without waiting for them
	drop      verb = 'd' // unless they are mapped
)

// An order is about a range of a file on storage.
type order struct {
	verb        verb
	path        string
	off, length int64
}

// encode ends with the one byte that no path has.
func (o order) encode() []byte {
	return []byte(string(o.verb) + strconv.FormatInt(o.off, 10) + " " + strconv.FormatInt(o.length, 10) + " " + o.path + "\x00")
}

func decode(text string) (o order) {
	o.verb = verb(text[0])
	if fields := strings.SplitN(strings.TrimSuffix(text[1:], "\x00"), " ", 3); len(fields) == 3 {
		o.off, _ = strconv.ParseInt(fields[0], 10, 64)
		o.length, _ = strconv.ParseInt(fields[1], 10, 64)
		o.path = fields[2]
	}
	return o
}

// Run carries out what a Helper is given, until the mount process ends. Its arguments are the lanes' cores, "--" and the prefix.
// Whatever it cannot read, it leaves for ranks to find out about.
func Run(args []string) error {
	prefix, lanes := args[len(args)-1], lanesPerCore*(len(args)-2)
	top, err := unix.Open(prefix, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(top)
	runtime.GOMAXPROCS(readers + lanes + 1) // or the runtime takes the processor from each thread that waits
	var workers sync.WaitGroup
	work := func(do func()) {
		workers.Go(func() {
			runtime.LockOSThread()
			_ = binary.Write(os.Stdout, binary.NativeEndian, uint32(unix.Gettid())) // or the mount process sends nothing
			do()
		})
	}
	const firstLane = 3
	names := newNamer(top)
	for i := range lanes {
		work(func() {
			// Both only save time. In the batch class a lane waits until the reader has emptied its queue, and keeps its claim to the core meanwhile.
			core, _ := strconv.Atoi(args[i/lanesPerCore])
			new(cores.Seat).Take(core)
			_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_BATCH}, 0)
			names.serve(firstLane + i)
		})
	}
	spare := make(chan order)
	work(func() { dispatch(os.Stdin, func(o order) { o.carryOut(top) }, spare) })
	for range readers - 1 {
		work(func() {
			for o := range spare {
				o.carryOut(top)
			}
		})
	}
	workers.Wait()
	return nil
}

// dispatch carries out the orders that it reads, and passes some to spare threads while it is behind. A stream's orders
// come in pairs, to drop and to read, and two threads would only wake each other and spin on the file's lock.
func dispatch(orders io.Reader, carryOut func(order), spare chan<- order) {
	defer close(spare)
	for in := bufio.NewReaderSize(orders, 64<<10); ; {
		text, err := in.ReadString(0)
		if err != nil {
			return
		}
		var help chan<- order
		if in.Buffered() > 2*len(text) {
			help = spare
		}
		o := decode(text)
		select {
		case help <- o:
		default:
			carryOut(o)
		}
	}
}

// carryOut follows no symlink, which could lead every node to storage itself: an
// order's directories are none. It uses bare descriptors, since an os.File would
// ask FUSE whether it can be polled.
func (o order) carryOut(top int) {
	fd, err := unix.Openat(top, "."+o.path, unix.O_RDONLY|unix.O_NONBLOCK|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err != nil {
		return
	}
	defer unix.Close(fd)
	switch o.verb {
	case readAhead:
		const most = 2 * view.KernelRead // the kernel ignores any more, and the second half too unless the file is sequential
		_ = unix.Fadvise(fd, 0, 0, unix.FADV_SEQUENTIAL)
		for off, end := o.off, o.off+o.length; off < end; off += most {
			_ = unix.Fadvise(fd, off, min(most, end-off), unix.FADV_WILLNEED)
		}
	case drop:
		_ = unix.Fadvise(fd, o.off, o.length, unix.FADV_DONTNEED)
	}
}
