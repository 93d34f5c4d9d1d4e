package view

import (
	"context"
	"errors"
	"maps"
	"path"
	"slices"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
)

// fakeItems is a node's cache that holds a whole tree and records what is asked of it.
type fakeItems struct {
	entries  map[string]item.Entry
	contents map[string][]byte
	errs     map[item.Key]error
	untyped  bool   // says that listings have no types
	atHand   string // the only path whose entry need not be asked for

	mu         sync.Mutex // guards the fields below
	asked      []item.Key
	prefetched []item.Key
	noted      []LargeFile
}

func newFake() *fakeItems {
	f := &fakeItems{entries: map[string]item.Entry{}, contents: map[string][]byte{}, errs: map[item.Key]error{}}
	return f.put("/", item.Entry{Mode: syscall.S_IFDIR})
}

// put adds an entry and its missing ancestors.
func (f *fakeItems) put(p string, e item.Entry) *fakeItems {
	if _, ok := f.entries[path.Dir(p)]; !ok && p != "/" {
		f.put(path.Dir(p), item.Entry{Mode: syscall.S_IFDIR})
	}
	e.Ino = uint64(len(f.entries) + 1)
	f.entries[p] = e
	return f
}

func (f *fakeItems) file(p string, content []byte) *fakeItems {
	f.contents[p] = content
	return f.put(p, item.Entry{Mode: syscall.S_IFREG, Size: int64(len(content)), Inline: len(content) < 100})
}

func (f *fakeItems) link(p, target string) *fakeItems {
	return f.put(p, item.Entry{Mode: syscall.S_IFLNK, Target: target})
}

func (f *fakeItems) ask(key item.Key) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.asked = append(f.asked, key)
	return f.errs[key]
}

func (f *fakeItems) Entry(ctx context.Context, p string) (item.Entry, error) {
	if ctx.Value(AtHandKey{}) != nil {
		if p != f.atHand {
			return item.Entry{}, errors.New("it is not at hand")
		}
	} else if err := f.ask(item.EntryOf(p)); err != nil {
		return item.Entry{}, err
	}
	e, ok := f.entries[p]
	if !ok {
		return e, item.ErrMissing
	}
	return e, nil
}

func (f *fakeItems) Whole(_ context.Context, key item.Key) (item.Answer, error) {
	if e := f.entries[key.Path]; key.Kind == item.KindStat {
		e.Inline = false
		return item.Answer{Meta: e.Append(nil)}, f.ask(key)
	}
	var l item.Listing
	for _, p := range slices.Sorted(maps.Keys(f.entries)) {
		if p != "/" && path.Dir(p) == key.Path {
			l = append(l, item.Name{Name: path.Base(p), Ino: f.entries[p].Ino, Type: uint8(f.entries[p].Mode >> 12)})
		}
	}
	for i := range l {
		if f.untyped {
			l[i].Type = syscall.DT_UNKNOWN
		}
	}
	return l.Pages(true)[key.Index], f.ask(key)
}

func (f *fakeItems) ReadAt(_ context.Context, key item.Key, p []byte, off int) error {
	start, length := key.Range()
	body := f.contents[key.Path][start:]
	if length > 0 {
		body = slices.Clip(body[:min(len(body), int(length))])
	}
	copy(p, body[off:off+len(p)])
	return f.ask(key)
}

func (f *fakeItems) Prefetch(key item.Key) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.prefetched = append(f.prefetched, key)
}

// Note has reads take turns at each kind of item.
func (f *fakeItems) Note(file LargeFile, _ Read) item.Kind {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.noted = append(f.noted, file)
	return []item.Kind{item.KindSlice, item.KindChunk, item.KindPiece}[len(f.noted)%3]
}

// open returns the live view's node at p, and forgets what that asked for.
func (f *fakeItems) open(t *testing.T, p string) Node {
	t.Helper()
	root, err := LiveAhead(t.Context(), f, Room{Job: 1 << 40}, f)
	require.NoError(t, err)
	n, err := Resolve(t.Context(), root, p)
	require.NoError(t, err)
	f.asked = nil
	return n
}
