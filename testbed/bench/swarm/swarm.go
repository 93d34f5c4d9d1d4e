// Package swarm is how the rivals broadcast files at the speed of the links. Each node
// reads its share of the blocks from storage, and draws each other block from whichever
// of several peers has it and is free. So strong uplinks carry more than weak ones.
package swarm

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// blockSize is the most that one read from storage gives.
	blockSize = 1 << 20
	// readers is how many reads from storage a node has under way.
	readers = 16
	// sources is how many peers a node draws from.
	sources = 8
)

// A File is one to broadcast. Its path is relative.
type File struct {
	Path string
	Size int64
}

// A Member is one node of a swarm.
type Member struct {
	// Members has the address of each, and Place is this one's index there.
	Members []string
	Place   int
	// From is the directory on storage, and To the one for the copy.
	From, To string
}

// A block is a range of a file. Block i is read from storage by member i mod len(Members).
type block struct {
	path         string
	offset, size int64
	// asked is set by whoever is to bring the block, and arrived is closed once it is in the copy.
	asked   atomic.Bool
	arrived chan struct{}
	// offers counts the sources that have it.
	offers atomic.Int32
}

// A Copy is a member's copy of the files, which may still be arriving.
type Copy struct {
	Member
	blocks []*block
	// failed ends with the first error.
	failed context.Context
	fail   context.CancelCauseFunc

	mu sync.Mutex // guards offers and history
	// history has the blocks that have arrived, and offers a queue of them for each peer that draws from here.
	history []uint32
	offers  []chan uint32
}

// Join starts to copy files. It serves the members that dial l until that is closed.
// A swarm of one needs no listener.
func (m Member) Join(l net.Listener, files ...File) (*Copy, error) {
	c := &Copy{Member: m}
	c.failed, c.fail = context.WithCancelCause(context.Background())
	for _, f := range files {
		copied := filepath.Join(m.To, f.Path)
		if err := errors.Join(os.MkdirAll(filepath.Dir(copied), 0o755), os.WriteFile(copied, nil, 0o644)); err != nil {
			return nil, err
		}
		for offset := int64(0); offset < f.Size; offset += blockSize {
			b := &block{path: f.Path, offset: offset, size: min(blockSize, f.Size-offset), arrived: make(chan struct{})}
			b.asked.Store(len(c.blocks)%len(m.Members) == m.Place)
			c.blocks = append(c.blocks, b)
		}
	}
	for reader := range readers {
		go c.must(func() error { return c.read(m.Place+reader*len(m.Members), readers*len(m.Members)) })
	}
	for _, source := range m.sources() {
		go c.must(func() error { return c.draw(source) })
	}
	if l != nil {
		go c.accept(l)
	}
	return c, nil
}

func (c *Copy) must(work func() error) {
	if err := work(); err != nil {
		c.fail(err)
	}
}

// sources returns the peers to draw from. Every member uses the same distances, so each
// is drawn from by as many, and the distance of 1 joins them all.
func (m Member) sources() (addresses []string) {
	n := len(m.Members)
	distances := slices.DeleteFunc(rand.New(rand.NewPCG(0, 0)).Perm(n), func(d int) bool { return d < 2 })
	for _, d := range append([]int{1}, distances...)[:min(sources, n-1)] {
		addresses = append(addresses, m.Members[(m.Place+d)%n])
	}
	return addresses
}

// Wait returns once the copy is whole.
func (c *Copy) Wait() error {
	for _, b := range c.blocks {
		if err := c.await(b); err != nil {
			return err
		}
	}
	return nil
}

func (c *Copy) await(b *block) error {
	select {
	case <-b.arrived:
	case <-c.failed.Done():
	}
	select {
	case <-b.arrived: // a peer that has left since does not matter
		return nil
	default:
		return context.Cause(c.failed)
	}
}

// WriteTo writes all files to w, as they arrive.
func (c *Copy) WriteTo(w io.Writer) (n int64, err error) {
	for _, b := range c.blocks {
		if err := c.await(b); err != nil {
			return n, err
		}
		if err := c.send(w, b); err != nil {
			return n, err
		}
		n += b.size
	}
	return n, nil
}

// read takes every step-th block from storage.
func (c *Copy) read(first, step int) error {
	// With an aligned buffer and no page cache, each block costs one operation.
	buffer, err := unix.Mmap(-1, 0, blockSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return err
	}
	defer unix.Munmap(buffer) //nolint:errcheck // it fails only for a range that is not mapped
	for i := first; i < len(c.blocks); i += step {
		b := c.blocks[i]
		f, err := os.OpenFile(filepath.Join(c.From, b.path), os.O_RDONLY|syscall.O_DIRECT, 0)
		if err != nil {
			return err
		}
		n, err := f.ReadAt(buffer, b.offset)
		if int64(n) >= b.size {
			err = nil
		}
		if err = errors.Join(err, f.Close()); err != nil {
			return err
		}
		if err := c.keep(uint32(i), buffer[:b.size]); err != nil {
			return err
		}
	}
	return nil
}

// keep writes block i to the copy, and offers it to peers.
func (c *Copy) keep(i uint32, data []byte) error {
	b := c.blocks[i]
	f, err := os.OpenFile(filepath.Join(c.To, b.path), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(data, b.offset)
	if err = errors.Join(err, f.Close()); err != nil {
		return err
	}
	close(b.arrived)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.history = append(c.history, i)
	for _, offers := range c.offers {
		offers <- i
	}
	return nil
}

// send writes a block to w. To a connection, the kernel sends it straight from the copy.
func (c *Copy) send(w io.Writer, b *block) error {
	f, err := os.Open(filepath.Join(c.To, b.path))
	if err != nil {
		return err
	}
	defer f.Close()
	if _, err := f.Seek(b.offset, io.SeekStart); err != nil {
		return err
	}
	_, err = io.CopyN(w, f, b.size)
	return err
}
