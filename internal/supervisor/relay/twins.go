package relay

import (
	"bytes"
	"fmt"
	"log/slog"
	"os"
	"runtime/debug"
	"slices"
	"sync"
	"syscall"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

// The kernel writes a mapping back in whole pages, which would undo what other nodes
// have stored in the same page. So the relay keeps a twin of each page as the kernel
// got it, and stores only the bytes that differ from that. Of older twins it keeps
// only a sum, which tells whether storage's page can stand in.

var pageSize = os.Getpagesize()

// A page is a place in a node.
type page struct {
	node *node
	off  int64
}

// twins holds the latest of them, without their trailing zeros.
type twins struct {
	mu           sync.Mutex
	newer, older map[page][]byte
	size         int // of newer
}

func trim(content []byte) []byte { return bytes.TrimRight(content, "\x00") }

// sums holds the sums of a node's twins, in blocks of neighbours. 0 is for none.
type sums map[int64]*[sumBlock]uint64

const sumBlock = 64

// sum returns the place of a page's sum. The caller holds n.mu.
func (n *node) sum(off int64) *uint64 {
	index := off / int64(pageSize)
	if n.sums[index/sumBlock] == nil {
		n.sums[index/sumBlock] = new([sumBlock]uint64)
	}
	return &n.sums[index/sumBlock][index%sumBlock]
}

// keepTwins takes the pages in data, which begins at off.
func (f *file) keepTwins(data []byte, off int64) {
	const most, overhead = 128 << 20, 100
	n, t := f.node, &f.node.relay.twins
	n.mu.Lock()
	defer n.mu.Unlock()
	t.mu.Lock()
	defer t.mu.Unlock()
	for content := range slices.Chunk(data, pageSize) {
		if t.newer == nil || t.size > most {
			t.newer, t.older, t.size = map[page][]byte{}, t.newer, 0
		}
		twin := bytes.Clone(trim(content))
		t.newer[page{n, off}], *n.sum(off) = twin, xxh3.Hash(twin)
		t.size += len(twin) + overhead
		off += int64(pageSize)
	}
}

// twin returns a copy of the twin at off, or nil if there is none to be had.
func (f *file) twin(off int64) []byte {
	n, t := f.node, &f.node.relay.twins
	n.mu.Lock()
	sum := *n.sum(off)
	n.mu.Unlock()
	if sum == 0 {
		return nil
	}
	t.mu.Lock()
	kept, ok := t.newer[page{n, off}]
	if !ok {
		kept, ok = t.older[page{n, off}]
	}
	t.mu.Unlock()
	twin := make([]byte, pageSize)
	if copy(twin, kept); !ok {
		if _, err := unix.Pread(f.fd, twin, off); err != nil || xxh3.Hash(trim(twin)) != sum {
			return nil
		}
	}
	return twin
}

// patchTwins follows the kernel as it puts data into its pages. Storage must not have it yet.
func (f *file) patchTwins(data []byte, off int64) {
	f.node.twinning.Lock()
	defer f.node.twinning.Unlock()
	for len(data) > 0 {
		skip := off % int64(pageSize)
		part := data[:min(len(data), pageSize-int(skip))]
		if len(part) == pageSize {
			f.keepTwins(part, off)
		} else if twin := f.twin(off - skip); twin != nil {
			copy(twin[skip:], part)
			f.keepTwins(twin, off-skip)
		}
		data, off = data[len(part):], off+int64(len(part))
	}
}

// writeBack stores a mapping's pages through a mapping of the real file.
func (f *file) writeBack(data []byte, off int64) (err error) {
	f.node.twinning.Lock()
	defer f.node.twinning.Unlock()
	mapped, err := unix.Mmap(f.fd, off, len(data), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return err
	}
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if _ = unix.Munmap(mapped); recover() != nil { // the range is a mapping
			err = syscall.EIO // storage is full, or the file has shrunk
		}
	}()
	for start := 0; start < len(data); start += pageSize {
		content, at := data[start:min(start+pageSize, len(data))], off+int64(start)
		twin := f.twin(at)
		if twin == nil {
			err = syscall.EIO
			continue
		}
		for i, b := range content {
			if b != twin[i] {
				mapped[start+i] = b
			}
		}
		f.keepTwins(content, at)
	}
	if err != nil {
		slog.Error(fmt.Sprintf("stores to a mapping of %q are not saved, since another node has changed the same page. "+
			"Flush a mapping after each 100 MiB, or give each node whole pages", f.node.path("")))
	}
	return err
}
