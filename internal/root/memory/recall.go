package memory

import (
	"context"
	"errors"
	"os"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
)

// decodedFrames is how many frames are held, which allows for items that are
// asked for in another order than they were written.
const decodedFrames = 24

// A recall reads a memory as it was when the job first needed it.
type recall struct {
	*index
	// A frame's first read is direct, since a client's cache may fill 128 KiB at a time. A launch
	// that has no order comes back to frames, so further reads go through that cache.
	data, direct *os.File
	begun        sync.Map // the offsets of frames that have been read
	// stalled is set once a read has not answered.
	stalled atomic.Bool
	decoded *lru.Cache[int, func() []byte]
	damaged sync.Map // the Sums of frames that could not be read

	// order is the job's program's, ordered its keys, and wanted their entries' names by directory.
	order   []item.Key
	ordered map[item.Key]bool
	wanted  map[string][]string
}

// openRecall returns an empty recall if there is any trouble with the memory.
func openRecall(spec job.Memory) *recall {
	file := spec.File
	r, err := within(func() (*recall, error) {
		x, err := readIndex(file)
		if err != nil {
			return nil, err
		}
		now := time.Now()
		_ = os.Chtimes(file+indexSuffix, now, now) // puts it last in line to be removed
		data, _, err := openOwn(file+dataSuffix, os.O_RDONLY)
		if err != nil {
			return nil, err
		}
		direct, _, err := openOwn(file+dataSuffix, os.O_RDONLY|syscall.O_DIRECT)
		if err != nil { // not every file system has direct I/O
			direct = data
		}
		return &recall{index: x, data: data, direct: direct}, nil
	})
	if err != nil {
		return &recall{index: newIndex()}
	}
	r.decoded, _ = lru.New[int, func() []byte](decodedFrames) // fails only for a size below 1
	if o := r.orders[spec.Program]; !o.expired() {
		r.order = item.UnpackOrder(o.packed)
	}
	r.ordered, r.wanted = setOf(r.order), map[string][]string{}
	for _, key := range r.order {
		if dir := path.Dir(key.Path); key.Kind == item.KindEntry {
			r.wanted[dir] = append(r.wanted[dir], path.Base(key.Path))
		}
	}
	return r
}

func setOf(keys []item.Key) map[item.Key]bool {
	set := make(map[item.Key]bool, len(keys))
	for _, key := range keys {
		set[key] = true
	}
	return set
}

// lacks reports whether key should be added to the order. More of a file that is in it
// should not: following the order reads ahead, so each launch would take it further.
func (r *recall) lacks(key item.Key) bool {
	if key.Kind == item.KindChunk {
		key = item.EntryOf(key.Path)
	}
	return key.Kind != item.KindPiece && !r.ordered[key]
}

// entry returns what path was, or zero.
func (r *recall) entry(path string) item.Entry {
	if n := r.inodes[path]; n != nil {
		return n.entry
	}
	return item.Entry{}
}

// read returns the content of key, if it was remembered of the inode e.
func (r *recall) read(key item.Key, e item.Entry) ([]byte, bool) {
	s, ok := r.find(key, e)
	if !ok && key.Kind == item.KindPiece {
		s, ok = r.find(item.ChunkOf(key.Path, key.Index/item.Pieces), e)
		skip := int(key.Index%item.Pieces) * item.PieceSize
		s.start, s.length = s.start+skip, min(s.length-skip, item.PieceSize)
	}
	if !ok || s.length < 0 || r.stalled.Load() {
		return nil, false
	}
	if s.length == 0 {
		return nil, true
	}
	r.readAhead(s.frame)
	if content := r.frame(s.frame)(); s.start+s.length <= len(content) {
		return content[s.start:][:s.length], true
	}
	return nil, false
}

// readAhead starts on the frame that follows n in its lane.
func (r *recall) readAhead(n int) {
	skip := slices.IndexFunc(r.frames[n+1:], func(f frame) bool { return f.lane == r.frames[n].lane })
	if skip >= 0 && !r.decoded.Contains(n+1+skip) {
		go r.frame(n + 1 + skip)()
	}
}

// frame returns a function that waits for a frame's content, which is nil if it cannot be had.
func (r *recall) frame(n int) func() []byte {
	if get, ok := r.decoded.Get(n); ok {
		return get
	}
	get := sync.OnceValue(func() []byte { return r.decode(r.frames[n]) })
	if other, ok, _ := r.decoded.PeekOrAdd(n, get); ok {
		return other
	}
	return get
}

func (r *recall) decode(f frame) []byte {
	if r.isDamaged(f) {
		return nil
	}
	from := r.direct
	if _, again := r.begun.LoadOrStore(f.offset, true); again {
		from = r.data
	}
	content, err := within(func() ([]byte, error) { return f.read(from) })
	switch {
	case err == nil:
		return content
	case errors.Is(err, context.DeadlineExceeded):
		r.stalled.Store(true)
	default:
		r.damaged.Store(f.Sum, true)
	}
	return nil
}

func (r *recall) isDamaged(f frame) bool {
	_, ok := r.damaged.Load(f.Sum)
	return ok
}
