package warm

import (
	"context"
	"fmt"
	"path"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/view"
)

const filesEach, dirsEach = 8, 10

// An endless is a tree in which every directory has files f0... and directories d0...
type endless struct {
	view.Node
	mode uint32
}

func (e endless) Entry() item.Entry                         { return item.Entry{Mode: e.mode} }
func (endless) ReadAt(context.Context, []byte, int64) error { return nil }

func (endless) Lookup(_ context.Context, name string) (view.Node, error) {
	if name[0] == 'd' {
		return endless{mode: syscall.S_IFDIR}, nil
	}
	return endless{mode: syscall.S_IFREG}, nil
}

func (endless) List(context.Context) (l item.Listing, _ error) {
	for i := range dirsEach {
		l = append(l, item.Name{Name: fmt.Sprint("d", i), Type: syscall.DT_DIR})
	}
	for i := range filesEach {
		l = append(l, item.Name{Name: fmt.Sprint("f", i), Type: syscall.DT_REG})
	}
	return l, nil
}

// A scene is a watched tree, and a helper that carries out each order at once.
type scene struct {
	t      *testing.T
	root   view.Node
	orders []Order
	done   int
	cached map[string]bool
}

func newScene(t *testing.T, sweepBytes int64) *scene {
	s := &scene{t: t, cached: map[string]bool{}}
	s.root = Watch(endless{mode: syscall.S_IFDIR}, "/top", sweepBytes, func(o Order) { s.orders = append(s.orders, o) })
	return s
}

func (s *scene) read(dir string, files int) {
	for i := range files {
		if p := fmt.Sprint(dir, "/f", i); !s.cached[p] {
			s.cached[p] = true
			n, err := view.Resolve(s.t.Context(), s.root, strings.TrimPrefix(p, "/top"))
			require.NoError(s.t, err)
			require.NoError(s.t, n.ReadAt(s.t.Context(), nil, 0))
		}
	}
}

// rank reads so many files in each of the directories numbered from up to end.
func (s *scene) rank(from, end, files int) {
	for n := from; n < end; n++ {
		dir := "/top"
		for _, digit := range fmt.Sprint(n) {
			dir = path.Join(dir, "d"+string(digit))
		}
		s.read(dir, files)
		for ; s.done < len(s.orders); s.done++ {
			ordered, err := view.Resolve(s.t.Context(), s.root, strings.TrimPrefix(s.orders[s.done].Path, "/top"))
			require.NoError(s.t, err)
			_, err = ordered.List(s.t.Context())
			require.NoError(s.t, err)
			s.read(s.orders[s.done].Path, filesEach)
		}
	}
}

func (s *scene) count(why Reason) (n int) {
	for _, o := range s.orders {
		if o.Why == why {
			n++
		}
	}
	return n
}

func TestRanksThatPickFilesHaveNothingWarmed(t *testing.T) {
	s := newScene(t, 1<<40)
	s.rank(1, 500, filesEach/2)
	assert.Empty(t, s.orders)
}

func TestWarmingFollowsWholesaleReadingAndEndsWithIt(t *testing.T) {
	s := newScene(t, 0)
	s.rank(1, 200, filesEach)
	assert.Greater(t, s.count(Entered), 170)
	assert.Zero(t, s.count(Swept))

	s.rank(200, 200+4*trialEvery, 1)
	before := len(s.orders)
	s.rank(300, 500, 1)
	assert.Len(t, s.orders, before)
}

func TestASweepGetsAheadOfRanksButNotFar(t *testing.T) {
	s := newScene(t, 1<<40)
	s.rank(1, 1000, filesEach)
	assert.Less(t, s.count(Entered), 300, "most directories should be warm before ranks come")
	assert.LessOrEqual(t, s.count(Swept), maxLead*s.count(Entered))
}

// An everyFile is an endless tree in which each file has the same content.
type everyFile struct {
	endless
	content string
}

func (e everyFile) ReadAt(_ context.Context, p []byte, _ int64) error {
	copy(p, e.content)
	return nil
}

func (e everyFile) Lookup(_ context.Context, name string) (view.Node, error) {
	if e.mode = syscall.S_IFDIR; strings.Contains(name, ".") {
		e.mode = syscall.S_IFREG
	}
	return e, nil
}

func TestTheHelperIsToldWhenSoftwareIsReadFromItsStart(t *testing.T) {
	const library = "\x7fELF\x02\x01"
	for _, c := range []struct {
		file, content string
		off           int64
		want          []Order
	}{
		{"/lib/a.so", library, 0, []Order{{Loaded, "/lib/a.so"}}},
		{"/lib/a.so", library, 4096, nil},
		{"/lib/a.so", "INPUT(b)", 0, nil},
		{"/__pycache__/a.pyc", "", 0, []Order{{Imported, "/__pycache__/a.pyc"}}},
	} {
		var orders []Order
		root := Watch(everyFile{endless{mode: syscall.S_IFDIR}, c.content}, "/", 0, func(o Order) { orders = append(orders, o) })
		file, err := view.Resolve(t.Context(), root, c.file)
		require.NoError(t, err)
		require.NoError(t, file.ReadAt(t.Context(), make([]byte, 8), c.off))
		assert.Equal(t, c.want, orders, c)
	}
}
