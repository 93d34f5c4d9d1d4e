// Package ring is the rival that broadcasts files at the speed of the links: each
// node reads its share of the blocks from storage, and every block then travels
// once round a ring of all nodes, each of which writes it to a local copy.
package ring

import (
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const (
	// blockSize is the most that one read from storage gives.
	blockSize = 1 << 20
	// readers is how many reads from storage a node has under way.
	readers = 8
)

// A File is one to broadcast. Its path is relative.
type File struct {
	Path string
	Size int64
}

// A Member is one node of the ring.
type Member struct {
	// Place counts from 0, among so many Members.
	Place, Members int
	// Next is the address of the member after this one.
	Next string
	// From is the directory on storage, and To the one for the copy.
	From, To string
}

// A block is a range of a file.
type block struct {
	path         string
	offset, size int64
}

// A pass is one member's part in one broadcast. Block i starts at member i mod Members.
type pass struct {
	Member
	blocks []block
	// onward has the numbers of the blocks to send. It has room for all, since a ring
	// of bounded queues can fill up and stop. The bytes wait in the copy.
	onward chan int
}

// Broadcast returns once the member has all of files, and has passed on its part.
// The member before it dials l.
func (m Member) Broadcast(l net.Listener, files []File) error {
	p := pass{Member: m}
	for _, f := range files {
		copied := filepath.Join(m.To, f.Path)
		if err := errors.Join(os.MkdirAll(filepath.Dir(copied), 0o755), os.WriteFile(copied, nil, 0o644)); err != nil {
			return err
		}
		for offset := int64(0); offset < f.Size; offset += blockSize {
			p.blocks = append(p.blocks, block{f.Path, offset, min(blockSize, f.Size-offset)})
		}
	}
	p.onward = make(chan int, len(p.blocks))

	var arriving, all errgroup.Group
	for reader := range readers {
		arriving.Go(func() error { return p.read(m.Place+reader*m.Members, readers*m.Members) })
	}
	arriving.Go(func() error { return p.receive(l) })
	all.Go(func() error {
		defer close(p.onward)
		return arriving.Wait()
	})
	all.Go(p.send)
	return all.Wait()
}

// read takes every step-th block from storage.
func (p *pass) read(first, step int) error {
	// With an aligned buffer and no page cache, each block costs one operation.
	buffer, err := unix.Mmap(-1, 0, blockSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return err
	}
	defer unix.Munmap(buffer) //nolint:errcheck // it fails only for a range that is not mapped
	for i := first; i < len(p.blocks); i += step {
		b := p.blocks[i]
		f, err := os.OpenFile(filepath.Join(p.From, b.path), os.O_RDONLY|syscall.O_DIRECT, 0)
		if err != nil {
			return err
		}
		_, err = f.ReadAt(buffer[:b.size], b.offset)
		if err = errors.Join(err, f.Close()); err != nil {
			return err
		}
		if err := p.keep(i, buffer[:b.size]); err != nil {
			return err
		}
	}
	return nil
}

func (p *pass) receive(l net.Listener) error {
	conn, err := l.Accept()
	if err != nil {
		return err
	}
	defer conn.Close()
	buffer := make([]byte, blockSize)
	own := (len(p.blocks) + p.Members - 1 - p.Place) / p.Members
	for range len(p.blocks) - own {
		var i uint32
		if err := binary.Read(conn, binary.LittleEndian, &i); err != nil {
			return err
		}
		data := buffer[:p.blocks[i].size]
		if _, err := io.ReadFull(conn, data); err != nil {
			return err
		}
		if err := p.keep(int(i), data); err != nil {
			return err
		}
	}
	return nil
}

// keep writes block i to the copy, and sends it on unless it has been all round.
func (p *pass) keep(i int, data []byte) error {
	f, err := os.OpenFile(filepath.Join(p.To, p.blocks[i].path), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(data, p.blocks[i].offset)
	if i%p.Members != (p.Place+1)%p.Members {
		p.onward <- i
	}
	return errors.Join(err, f.Close())
}

func (p *pass) send() error {
	conn, err := net.Dial("tcp", p.Next)
	if err != nil {
		return err
	}
	defer conn.Close()
	for i := range p.onward {
		if err := binary.Write(conn, binary.LittleEndian, uint32(i)); err != nil {
			return err
		}
		if err := p.sendBlock(conn, p.blocks[i]); err != nil {
			return err
		}
	}
	return nil
}

// sendBlock has the kernel send straight from the copy.
func (p *pass) sendBlock(conn net.Conn, b block) error {
	f, err := os.Open(filepath.Join(p.To, b.path))
	if err != nil {
		return err
	}
	defer f.Close()
	if _, err := f.Seek(b.offset, io.SeekStart); err != nil {
		return err
	}
	_, err = io.CopyN(conn, f, b.size)
	return err
}
