package memory

import (
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"
	"time"

	"github.com/klauspost/compress/s2"
	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/item/wire"
	"kestrel.example/treecache/internal/root/storage"
	"kestrel.example/treecache/internal/snapshot/format"
)

const (
	magic                   = "treecache memory 1\n"
	indexSuffix, dataSuffix = ".index", ".data"
	draftSuffix             = ".new"
	// frameSize is the most content in a frame, which is read and decoded whole.
	frameSize = 4 << 20
	maxIndex  = 256 << 20
	// orderLife is how long an order is followed. A launch that follows one fetches
	// all of it, and so cannot tell which of it the program has ceased to need.
	orderLife = 7 * 24 * time.Hour
)

var errDamaged = errors.New("it is damaged")

// An index describes a memory.
type index struct {
	dirs   []string
	frames []frame
	inodes map[string]*inode // by path
	orders map[string]order  // by program
}

// A frame is a stretch of the data file. Small items and chunks are fetched at paces of
// their own, so they go in separate lanes.
type frame struct {
	format.Block
	offset int64
	lane   int
}

const lanes = 2

// compress returns a frame's stored form. It runs beside a first launch's ranks, so it
// uses S2, which takes a quarter of the time of a saved snapshot's Zstandard.
func compress(content []byte) ([]byte, format.Block) {
	stored := s2.Encode(nil, content)
	return stored, format.Block{Raw: len(content), Stored: len(stored), Sum: xxh3.Hash128(stored).Bytes()}
}

// read returns f's content. It reads whole pages into whole pages, as direct I/O demands.
func (f frame) read(data *os.File) ([]byte, error) {
	page := os.Getpagesize()
	skip := int(f.offset % int64(page))
	pages, err := unix.Mmap(-1, 0, (skip+f.Stored+page-1)/page*page, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return nil, err
	}
	defer unix.Munmap(pages) //nolint:errcheck // it fails only for what Mmap did not return
	// The last page may be cut short by the file's end.
	if n, err := data.ReadAt(pages, f.offset-int64(skip)); n < skip+f.Stored {
		return nil, err
	}
	stored := pages[skip:][:f.Stored]
	if err := f.Check(stored); err != nil {
		return nil, err
	}
	return s2.Decode(nil, stored)
}

// An inode is a file, directory or symlink as it was when its parts were read.
type inode struct {
	entry item.Entry
	parts map[part]span
}

// A part is a key without its path. A file's inline content is its first chunk.
type part struct {
	kind  item.Kind
	index uint32
}

// A span is a place in a decoded frame.
type span struct{ frame, start, length int }

type order struct {
	learned time.Time
	packed  []byte // see item.PackOrder
}

func (o order) expired() bool { return time.Since(o.learned) > orderLife }

func newIndex() *index { return &index{inodes: map[string]*inode{}, orders: map[string]order{}} }

// find returns where key's content is, if it is that of the inode e.
func (x *index) find(key item.Key, e item.Entry) (span, bool) {
	n := x.inodes[key.Path]
	if n == nil || !storage.Same(n.entry, e) {
		return span{}, false
	}
	s, ok := n.parts[part{key.Kind, key.Index}]
	return s, ok
}

// sizes returns how many bytes of content are in use, and how many the frames hold.
func (x *index) sizes() (used, held int64) {
	for _, n := range x.inodes {
		for _, s := range n.parts {
			used += int64(s.length)
		}
	}
	for _, f := range x.frames {
		held += int64(f.Raw)
	}
	return used, held
}

func appendBlock(w wire.Writer, b format.Block) wire.Writer {
	return w.Uint(uint64(b.Raw)).Uint(uint64(b.Stored)).Bytes(b.Sum[:])
}

func readBlock(r *wire.Reader, limit int) format.Block {
	b := format.Block{Raw: r.Below(limit + 1), Stored: r.Below(2 * limit)}
	copy(b.Sum[:], r.Bytes())
	return b
}

func (x *index) encode() []byte {
	w := wire.Writer(nil).Uint(uint64(len(x.dirs)))
	for _, dir := range x.dirs {
		w = w.Text(dir)
	}
	w = w.Uint(uint64(len(x.frames)))
	for _, f := range x.frames {
		w = appendBlock(w, f.Block).Int(f.offset).Uint(uint64(f.lane))
	}
	w = w.Uint(uint64(len(x.orders)))
	for program, o := range x.orders {
		w = w.Text(program).Int(o.learned.Unix()).Bytes(o.packed)
	}
	w = w.Uint(uint64(len(x.inodes)))
	for path, n := range x.inodes {
		w = w.Text(path).Uint(uint64(len(n.parts)))
		for p, s := range n.parts {
			w = w.Uint(uint64(p.kind)).Uint(uint64(p.index)).Uint(uint64(s.frame)).Uint(uint64(s.start)).Uint(uint64(s.length))
		}
		w = w.Bytes(n.entry.Append(nil))
	}
	stored, block := format.Compress(w)
	return append(appendBlock(wire.Writer(magic), block), stored...)
}

func decodeIndex(file []byte) (*index, error) {
	if len(file) < len(magic) || string(file[:len(magic)]) != magic {
		return nil, errDamaged
	}
	r := wire.NewReader(file[len(magic):])
	block, stored := readBlock(r, maxIndex), r.Rest()
	if err := block.Check(stored); err != nil {
		return nil, errDamaged
	}
	plain := make([]byte, block.Raw+format.Slack)
	if err := block.Decode(plain, stored); err != nil || block.Raw == 0 {
		return nil, errDamaged
	}
	x, r := newIndex(), wire.NewReader(plain[:block.Raw])
	for range r.Count() {
		x.dirs = append(x.dirs, r.Text())
	}
	for range r.Count() {
		x.frames = append(x.frames, frame{readBlock(r, frameSize), r.Int(), r.Below(lanes)})
	}
	for range r.Count() {
		x.orders[r.Text()] = order{time.Unix(r.Int(), 0), r.Bytes()}
	}
	for range r.Count() {
		path, n := r.Text(), &inode{parts: map[part]span{}}
		for range r.Count() {
			n.parts[part{item.Kind(r.Uint()), uint32(r.Uint())}] = span{r.Below(len(x.frames)), r.Below(frameSize + 1), r.Below(frameSize + 1)}
		}
		n.entry, _ = item.Answer{Meta: r.Bytes()}.Entry() // the checksum has held
		x.inodes[path] = n
	}
	if r.Close() != nil {
		return nil, errDamaged
	}
	return x, nil
}

// openOwn opens a regular file, unless anyone but the user could have written it.
func openOwn(name string, flags int) (_ *os.File, size int64, _ error) {
	f, err := os.OpenFile(name, flags|syscall.O_NONBLOCK|syscall.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, 0, err
	}
	var st syscall.Stat_t
	if syscall.Fstat(int(f.Fd()), &st) != nil || int(st.Uid) != os.Geteuid() || st.Mode&(syscall.S_IFMT|0o022) != syscall.S_IFREG {
		f.Close()
		return nil, 0, fmt.Errorf("%q is not a file of the user's own", name)
	}
	return f, st.Size, nil
}

func readIndex(file string) (*index, error) {
	f, size, err := openOwn(file+indexSuffix, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	content := make([]byte, min(size, maxIndex))
	if _, err := io.ReadFull(f, content); err != nil {
		return nil, err
	}
	return decodeIndex(content)
}
