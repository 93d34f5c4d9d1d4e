package workload

import (
	"errors"
	"fmt"
	"path/filepath"
	"runtime/debug"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/testbed/seeded"
)

const bufferSize = 128 << 10

// Environment holds the settings that a process which calls Run should start with.
// They keep it to one small heap, and keep signals from interrupting its calls.
// It reports each error itself, and so need not be killed for one.
var Environment = []string{"GOMAXPROCS=1", "GODEBUG=asyncpreemptoff=1", "GOGC=25", "TREECACHE_PLAIN_ERRORS=1"}

type rank struct {
	caller
	Spec
	number int
	tree   *seeded.Tree
	buffer []byte
}

// Run does the work of one rank on the tree at top. It is not for Import.
func (s Spec) Run(number int, top string) Result {
	steps := s.Steps()
	result := steps[0].run(number, top)
	if s.IsWholeLaunch() {
		result.Loaded = time.Now()
		input := steps[1].run(number, filepath.Join(filepath.Dir(top), string(s.Input.Kind)))
		input.Calls, input.InputCalls = Calls{}, input.Calls
		result.Add(input)
	}
	return result
}

func (s Spec) run(number int, top string) Result {
	tree, err := seeded.New(s.Tree)
	if err != nil {
		return Failure(err)
	}
	if number%4 == 3 {
		time.Sleep(s.Late)
	}
	if s.Name == View {
		top = filepath.Join(top, seeded.ViewDir)
	}
	r := &rank{caller: caller{top: top}, Spec: s, number: number, tree: tree, buffer: make([]byte, bufferSize)}
	for epoch := range s.Epochs {
		r.epoch(epoch)
	}
	return r.Result
}

func (r *rank) epoch(epoch int) {
	switch r.Name {
	case Walk:
		r.walk()
	case Random, Strided:
		for i, off := range r.spots(r.number, epoch, func(i int) int64 { return r.tree.File(i).Size }) {
			r.use(i, func(fd int, f seeded.File) { r.check(fd, f, r.buffer[:readSize], off) })
		}
	case Mmap, Memcpy:
		r.use(0, r.touch)
	case Parts:
		for i := range r.picks(r.number, epoch) {
			r.use(i, r.streamPart)
		}
	default:
		for i := range r.picks(r.number, epoch) {
			if r.Name == Stack || r.Name == Mixed || r.Name == View {
				r.search(i)
			}
			r.use(i, r.stream)
		}
	}
}

// search tries the missing paths that come before file i.
func (r *rank) search(i int) {
	for k := range r.Misses {
		name := r.tree.Missing(i, k)
		if fd, err := r.open(name); err == nil {
			r.close(fd)
			r.wrong(name, errors.New("exists"))
		} else if !errors.Is(err, unix.ENOENT) {
			r.failed(name, err)
		}
	}
}

// use opens file i for read.
func (r *rank) use(i int, read func(fd int, f seeded.File)) {
	f := r.tree.File(i)
	fd, err := r.open(f.Path)
	if err != nil {
		r.failed(f.Path, err)
		return
	}
	r.Files++
	read(fd, f)
	r.close(fd)
}

func (r *rank) stream(fd int, f seeded.File) {
	for off := int64(0); off <= f.Size && r.check(fd, f, r.buffer, off); {
		off += bufferSize
	}
}

func (r *rank) streamPart(fd int, f seeded.File) {
	off, end := r.part(r.number, f.Size)
	for off < end && r.check(fd, f, r.buffer[:min(bufferSize, end-off)], off) {
		off += bufferSize
	}
}

// check reads at off, and reports whether it got just what the file has there.
func (r *rank) check(fd int, f seeded.File, buffer []byte, off int64) bool {
	for {
		got, err := r.read(fd, buffer, off)
		if err != nil {
			r.failed(f.Path, err)
			return false
		}
		if err := f.Check(got, off); err != nil {
			r.wrong(f.Path, err)
			return false
		}
		r.Bytes += int64(len(got))
		buffer, off = buffer[len(got):], off+int64(len(got))
		if len(buffer) == 0 || off == f.Size {
			return true
		}
		// A read may stop short of a page that fails. The next one then gives the error.
		if len(got) == 0 {
			r.wrong(f.Path, fmt.Errorf("ends at %d of %d bytes", off, f.Size))
			return false
		}
	}
}

// touch checks a file through a mapping. Each piece of it is timed as one call.
func (r *rank) touch(fd int, f seeded.File) {
	data, err := unix.Mmap(fd, 0, int(f.Size), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		r.failed(f.Path, err)
		return
	}
	defer unix.Munmap(data) //nolint:errcheck // it fails only for a range that is not mapped
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if fault := recover(); fault != nil {
			r.failed(f.Path, fmt.Errorf("page fault failed: %v", fault))
		}
	}()
	for off := int64(0); off < f.Size; off += bufferSize {
		piece, start := data[off:min(off+bufferSize, f.Size)], time.Now()
		if r.Name == Memcpy {
			for end := len(piece); end > 0; end -= readSize {
				from := max(end-readSize, 0)
				copy(r.buffer[from:], piece[from:end])
			}
			piece = r.buffer[:len(piece)]
		}
		if err := f.Check(piece, off); err != nil {
			r.wrong(f.Path, err)
			return
		}
		r.Calls.Read.Record(r.timed(start))
		r.Bytes += int64(len(piece))
	}
}
