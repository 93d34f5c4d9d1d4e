package stage

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
)

const (
	// blockSize is the most that one read from storage gives.
	blockSize = 1 << 20
	// readAhead is how many reads from storage are under way at once.
	readAhead = 16
)

// A Link is one node's place in the chain.
type Link struct {
	// Archive is the file to read, on the first node. The others dial Parent.
	Archive, Parent string
	// Children is how many nodes will dial this one.
	Children int
	Dir      string
}

// Chain lays out the links of nodes that listen at addresses[machine][slot]. The
// archive passes from each machine's first node to the next machine's, so every
// network link carries it once each way, and on from node to node within a machine.
func Chain(archive string, addresses [][]string, machine int) []Link {
	own := addresses[machine]
	links := make([]Link, len(own))
	for slot := 1; slot < len(own); slot++ {
		links[slot].Parent = own[slot-1]
		links[slot-1].Children++
	}
	if machine == 0 {
		links[0].Archive = archive
	} else {
		links[0].Parent = addresses[machine-1][0]
	}
	if machine+1 < len(addresses) {
		links[0].Children++
	}
	return links
}

// Run receives the archive, forwards it to the children that dial l, and unpacks it.
func (link Link) Run(l net.Listener) error {
	source, err := link.open()
	if err != nil {
		return err
	}
	defer source.Close()
	var children []io.Writer
	for range link.Children {
		child, err := l.Accept()
		if err != nil {
			return err
		}
		defer child.Close()
		children = append(children, child)
	}
	return Unpack(link.Dir, io.TeeReader(capped{source}, io.MultiWriter(children...)))
}

func (link Link) open() (io.ReadCloser, error) {
	if link.Archive == "" {
		return net.Dial("tcp", link.Parent)
	}
	// Past the page cache, each read is a whole block and costs one operation.
	f, err := os.OpenFile(link.Archive, os.O_RDONLY|syscall.O_DIRECT, 0)
	if err != nil {
		return nil, err
	}
	r, w := io.Pipe()
	go func() {
		defer f.Close()
		w.CloseWithError(copyAhead(w, f))
	}()
	return r, nil
}

// capped keeps reads small, so that a node forwards bytes soon after they come.
type capped struct{ io.Reader }

func (c capped) Read(p []byte) (int, error) { return c.Reader.Read(p[:min(len(p), 256<<10)]) }

// copyAhead copies f to w with several reads under way.
func copyAhead(w io.Writer, f *os.File) error {
	info, err := f.Stat()
	if err != nil {
		return err
	}
	type block struct {
		data []byte
		err  error
	}
	var pending []chan block
	next := int64(0)
	begin := func(buffer []byte) {
		if next >= info.Size() {
			return
		}
		done, offset := make(chan block, 1), next
		pending, next = append(pending, done), next+blockSize
		go func() {
			n, err := f.ReadAt(buffer, offset)
			done <- block{buffer[:n], err}
		}()
	}
	for range readAhead {
		begin(make([]byte, blockSize))
	}
	for ; len(pending) > 0; pending = pending[1:] {
		b := <-pending[0]
		if b.err != nil && !errors.Is(b.err, io.EOF) {
			return b.err
		}
		if _, err := w.Write(b.data); err != nil {
			return err
		}
		begin(b.data[:blockSize])
	}
	return nil
}
