package sim

import (
	"cmp"
	"context"
	"errors"
	"math/bits"
	"slices"
	"sync"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/cache/protocol"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/prefetch/readahead"
	"kestrel.example/treecache/internal/status"
	"kestrel.example/treecache/internal/view"
)

// A kernel models a node's page cache and its reading ahead, above the real view and rule. Unlike Linux,
// it has a thread wait for what is read ahead for it. Sizes are in pages.
type kernel struct {
	*node
	top   view.Node
	pages map[filePage]pageState
	// window is the most that it reads ahead of a short read, and longest the most in one request.
	window, longest int64
	// hidesCalls says that the mount cannot see the call that a request is for.
	hidesCalls bool

	mu sync.Mutex // guards keys, which the view asks for side by side
	// keys are those that the view has asked for, on behalf of current.
	keys    []item.Key
	current *thread
}

const page = item.MinPiece

type filePage struct {
	file  string
	index int64
}

type pageState uint8

const (
	absent pageState = iota
	present
	marked // to read it starts the next window
	failed
)

func (n *node) newKernel() *kernel {
	k := &kernel{node: n, pages: map[filePage]pageState{}, window: view.KernelRead / page, longest: item.ChunkSize / page}
	room := view.Room{Ahead: n.cache.size / 8, Node: n.cache.size, Job: status.Keepable(n.cache.size, n.nodes)}
	rule := readahead.New(k, room, func() bool { return n.cache.crowded }, readahead.Paging{})
	k.top, _ = view.LiveAhead(n.Context(), k, room, rule) // Entry never fails
	return k
}

func (k *kernel) Entry(_ context.Context, path string) (item.Entry, error) {
	e := k.entries[path]
	e.ByName = true
	return e, nil
}

func (k *kernel) Whole(context.Context, item.Key) (item.Answer, error) { panic("no listing is read") }

func (k *kernel) ReadAt(_ context.Context, key item.Key, _ []byte, _ int) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if key == k.current.spent {
		return item.ErrSpent
	}
	k.keys = append(k.keys, key)
	return nil
}

func (k *kernel) Prefetch(key item.Key) {
	if !k.cache.InMemory(salt.ID(key)) {
		k.current.want(k.sized(key), protocol.Ahead)
	}
}

func (k *kernel) sized(key item.Key) item.Key {
	for _, key := range []item.Key{key, key.Chunk()} {
		off, length := key.Range()
		k.sizes[salt.ID(key)] = int(min(length, k.entries[key.Path].Size-off))
	}
	return key
}

// A thread reads records through a kernel, by pread or by touching their pages.
type thread struct {
	*rank
	kernel  *kernel
	mapped  bool
	records []record
	// next is the page that it needs, if it has begun its first record.
	next  int64
	begun bool
	// requests have yet to be made. The mount is at work on request.
	requests []request
	request  request
	windows  map[string]*window
}

type request struct {
	file     view.LargeFile
	from, to int64
}

// A window is what was last read ahead in a file. The page async from its end is marked.
type window struct{ start, size, async, lastRead int64 }

func (k *kernel) read(records []record, mapped bool, h readPattern) {
	t := &thread{rank: k.node.read(nil, h), kernel: k, mapped: mapped, records: records, windows: map[string]*window{}}
	t.more, t.underKernel = t.step, true
}

// step returns the items of t's next request, or none when it has read all.
func (t *thread) step() []item.Key {
	for at := t.request.from; t.turnedDown && at < t.request.to; at++ {
		t.kernel.pages[filePage{t.request.file.Path, at}] = failed
	}
	if t.turnedDown = false; t.spent != (item.Key{}) { // the view learns of that only now
		keys, err := t.askView()
		if t.spent = (item.Key{}); errors.Is(err, item.ErrSpent) {
			t.errors = append(t.errors, t.whySpent)
		} else if t.turnedDown = err != nil; t.turnedDown {
			return t.step()
		} else {
			return keys
		}
	}
	for len(t.requests) == 0 && len(t.records) > 0 {
		t.touch()
	}
	if len(t.requests) == 0 {
		return nil
	}
	t.request, t.requests = t.requests[0], t.requests[1:]
	return t.askMount()
}

// touch goes on by a page, or queues the requests that the page calls for.
func (t *thread) touch() {
	r := t.records[0]
	end := (r.off + r.length + page - 1) / page
	if t.windows[r.file.Path] == nil {
		t.windows[r.file.Path] = &window{lastRead: -2}
	}
	if !t.begun {
		t.next, t.begun = r.off/page, true
	}
	w, at, pages := t.windows[r.file.Path], filePage{r.file.Path, t.next}, t.kernel.pages
	switch {
	case t.next == end:
		t.records, t.begun, w.lastRead = t.records[1:], false, end-1
	case pages[at] == present:
		t.next++
	case pages[at] == failed, t.kernel.window == 0:
		pages[at], t.requests = present, []request{{r.file, t.next, t.next + 1}}
	case pages[at] == marked && t.mapped:
		pages[at] = present
		t.nextWindow(w, t.kernel.window)
	case pages[at] == marked:
		pages[at] = present
		t.nextWindow(w, end-t.next)
	case t.mapped:
		w.start, w.size, w.async = max(t.next-t.kernel.window/2, 0), t.kernel.window, t.kernel.window/4
		t.queue(*w)
	default:
		t.firstWindow(w, end-t.next)
	}
}

// firstWindow is for a read that lacks the first of so many pages.
func (t *thread) firstWindow(w *window, count int64) {
	most, before := max(t.kernel.window, min(count, t.kernel.longest)), int64(0)
	for before < most && t.kernel.pages[filePage{t.records[0].file.Path, t.next - before - 1}] != absent {
		before++
	}
	switch {
	case t.next == 0, count > most, t.next-w.lastRead <= 1 && t.next >= w.lastRead:
		w.start, w.size = t.next, grown(1<<bits.Len64(uint64(count-1)), most)
		if w.async = w.size - count; w.async <= 0 {
			w.async = w.size / 2
		}
	case before > count:
		w.start, w.size, w.async = t.next, min(before+count, most), 1
	default:
		t.queue(window{start: t.next, size: count})
		return
	}
	t.queue(*w)
}

// nextWindow is for a marked page, which is the first of so many that are needed.
func (t *thread) nextWindow(w *window, count int64) {
	most := max(t.kernel.window, min(count, t.kernel.longest))
	if t.next == w.start+w.size-w.async {
		w.start += w.size
		w.size = max(w.size, grown(w.size, most))
	} else {
		for w.start = t.next; t.kernel.pages[filePage{t.records[0].file.Path, w.start}] != absent; w.start++ {
			if w.start-t.next >= most {
				return
			}
		}
		w.size = grown(w.start-t.next+count, most)
	}
	w.async = w.size
	t.queue(*w)
}

func grown(size, most int64) int64 {
	if size < most/16 {
		return 4 * size
	}
	return min(2*size, most)
}

// queue makes a request of each run of w's pages that the kernel lacks.
func (t *thread) queue(w window) {
	file := t.records[0].file
	for at := w.start; at < w.start+w.size && at*page < file.Size; at++ {
		p := filePage{file.Path, at}
		if t.kernel.pages[p] != absent {
			continue
		}
		if t.kernel.pages[p] = present; at == w.start+w.size-w.async {
			t.kernel.pages[p] = marked
		}
		if last := len(t.requests) - 1; last >= 0 && t.requests[last].to == at {
			t.requests[last].to++
		} else {
			t.requests = append(t.requests, request{file, at, at + 1})
		}
	}
}

// Needed is as package fuse has it.
func (t *thread) Needed() (off, end int64) {
	r, off, end := t.records[0], t.request.from*page, t.request.to*page
	switch {
	case !t.mapped && !t.kernel.hidesCalls && (end-off > page || r.off < end && off < r.off+r.length):
		return r.off, r.off + r.length
	case end-off > page:
		return off, off
	}
	return off, end
}

// askMount has the view turn t's request into items, and asks for them all at once.
func (t *thread) askMount() []item.Key {
	keys, err := t.askView()
	if t.turnedDown = err != nil; t.turnedDown {
		return t.step()
	}
	return keys
}

func (t *thread) askView() ([]item.Key, error) {
	k, q := t.kernel, t.request
	k.keys, k.current = nil, t
	ctx := context.WithValue(context.WithValue(t.Context(), view.CallKey{}, t), view.ThreadKey{}, uint32(-t.asker))
	file, err := view.Resolve(ctx, k.top, q.file.Path)
	require.NoError(t, err)
	if err := file.ReadAt(ctx, zeros[:min(q.to*page, q.file.Size)-q.from*page], q.from*page); err != nil {
		return nil, err
	}
	start := func(key item.Key) int64 { off, _ := key.Range(); return off }
	slices.SortFunc(k.keys, func(a, b item.Key) int { return cmp.Compare(start(a), start(b)) })
	for i, key := range k.keys {
		if k.cache.InMemory(salt.ID(key.Chunk())) {
			k.keys[i] = key.Chunk()
			from, length := key.Range()
			k.cache.noteRead(key.Chunk(), int(min(from+length, q.to*page)-max(from, q.from*page)))
		} else if k.sized(key); i > 0 {
			t.want(key, protocol.Demand)
		}
	}
	return k.keys, nil
}
