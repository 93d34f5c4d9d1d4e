package relay

import (
	"bytes"
	"os"
	"runtime/debug"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// The kernel writes a mapping back in whole pages, which would undo what other nodes
// have stored in the same page. So the relay keeps a twin of each page as the kernel
// got it, and stores only the bytes that differ from that.

var pageSize = os.Getpagesize()

// A page is a place in one version of a node.
type page struct {
	node    *node
	version uint64
	off     int64
}

// dropTwins is for when the kernel's pages or the file change in any other way.
func (n *node) dropTwins() { n.version.Add(1) }

// twins holds the latest of them, without their trailing zeros.
type twins struct {
	mu           sync.Mutex
	newer, older map[page][]byte
	size         int // of newer
}

// keep takes the pages in data, of which at is the first.
func (t *twins) keep(at page, data []byte) {
	const most, overhead = 128 << 20, 100
	t.mu.Lock()
	defer t.mu.Unlock()
	for content := range slices.Chunk(data, pageSize) {
		if t.newer == nil || t.size > most {
			t.newer, t.older, t.size = map[page][]byte{}, t.newer, 0
		}
		t.newer[at] = bytes.Clone(bytes.TrimRight(content, "\x00"))
		t.size += len(t.newer[at]) + overhead
		at.off += int64(pageSize)
	}
}

func (t *twins) find(at page) (twin []byte, ok bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if twin, ok = t.newer[at]; !ok {
		twin, ok = t.older[at]
	}
	return twin, ok
}

// writeBack stores a mapping's pages through a mapping of the real file.
func (f *file) writeBack(data []byte, off int64) (err error) {
	mapped, err := unix.Mmap(f.fd, off, len(data), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return err
	}
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if err = unix.Munmap(mapped); recover() != nil {
			err = syscall.EIO // storage is full, or the file has shrunk
		}
	}()
	twins, version := &f.node.relay.twins, f.node.version.Load()
	for start := 0; start < len(data); start += pageSize {
		twin, ok := twins.find(page{f.node, version, off + int64(start)})
		for i, b := range data[start:min(start+pageSize, len(data))] {
			if !ok || i < len(twin) && b != twin[i] || i >= len(twin) && b != 0 {
				mapped[start+i] = b
			}
		}
	}
	twins.keep(page{f.node, version, off}, data)
	return nil
}
