package warm

import (
	"context"
	"fmt"
	"path"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/front/view"
	"kestrel.example/treecache/internal/item"
)

const filesEach, dirsEach, fileSize = 8, 10, 4

// A regular is a tree in which every directory has files f0... and, down to some
// depth, directories d0...
type regular struct {
	view.Node
	mode  uint32
	depth int
}

func (r regular) Entry() item.Entry                         { return item.Entry{Mode: r.mode, Size: fileSize} }
func (regular) ReadAt(context.Context, []byte, int64) error { return nil }

func (r regular) Lookup(_ context.Context, name string) (view.Node, error) {
	if name[0] == 'd' {
		return regular{mode: syscall.S_IFDIR, depth: r.depth - 1}, nil
	}
	return regular{mode: syscall.S_IFREG}, nil
}

func (r regular) List(context.Context) (l item.Listing, _ error) {
	for i := range min(r.depth, 1) * dirsEach {
		l = append(l, item.Name{Name: fmt.Sprint("d", i), Type: syscall.DT_DIR})
	}
	for i := range filesEach {
		l = append(l, item.Name{Name: fmt.Sprint("f", i), Type: syscall.DT_REG})
	}
	return l, nil
}

// noted is a helper that only notes what it is told.
type noted struct {
	orders []Order
	swept  []string
}

func (n *noted) Give(o Order)     { n.orders = append(n.orders, o) }
func (n *noted) Sweep(dir string) { n.swept = append(n.swept, dir) }

// A scene is a watched tree, and a helper that warms each directory at once.
type scene struct {
	noted
	t      *testing.T
	root   view.Node
	cached map[string]bool
	// length is how much of each file is read.
	length int
}

func play(t *testing.T, stakes Stakes, act func(*scene)) {
	synctest.Test(t, func(t *testing.T) {
		s := &scene{t: t, cached: map[string]bool{}, length: fileSize}
		s.root = Watch(t.Context(), regular{mode: syscall.S_IFDIR, depth: 3}, "/top", stakes, s)
		act(s)
	})
}

func (s *scene) read(dir string, files int) {
	for i := range files {
		if p := fmt.Sprint(dir, "/f", i); !s.cached[p] {
			s.cached[p] = true
			n, err := view.Resolve(s.t.Context(), s.root, strings.TrimPrefix(p, "/top"))
			require.NoError(s.t, err)
			require.NoError(s.t, n.ReadAt(s.t.Context(), make([]byte, s.length), 0))
			synctest.Wait()
		}
	}
}

// rank reads so many files in each of the directories numbered from up to end.
func (s *scene) rank(from, end, files int) {
	for n := from; n < end; n++ {
		dir, orders, swept := "/top", len(s.orders), len(s.swept)
		for _, digit := range fmt.Sprint(n) {
			dir = path.Join(dir, "d"+string(digit))
		}
		s.read(dir, files)
		for _, o := range s.orders[orders:] {
			s.read(o.Path, filesEach)
		}
		for _, dir := range s.swept[swept:] {
			s.read(dir, filesEach)
		}
	}
}

func TestRanksThatPickFilesHaveNothingWarmed(t *testing.T) {
	play(t, Cheap, func(s *scene) {
		s.rank(1, 500, filesEach/2)
		assert.Zero(t, s.noted)
	})
}

func TestRanksThatReadOnlyHeadersHaveNothingWarmed(t *testing.T) {
	play(t, Cheap, func(s *scene) {
		s.length = fileSize / 2
		s.rank(1, 500, filesEach)
		assert.Zero(t, s.noted)
	})
}

func TestWarmingFollowsWholesaleReadingAndEndsWithIt(t *testing.T) {
	play(t, Dear, func(s *scene) {
		s.rank(1, 200, filesEach)
		assert.Greater(t, len(s.orders), 170)
		assert.Empty(t, s.swept)

		s.rank(200, 200+4*trialEvery, 1)
		before := len(s.orders)
		s.rank(300, 500, 1)
		assert.Len(t, s.orders, before)
	})
}

func TestASweepGetsAheadOfRanksButNotFar(t *testing.T) {
	play(t, Cheap, func(s *scene) {
		s.rank(1, 1000, filesEach)
		assert.Less(t, len(s.orders), 300, "most directories should be warm before ranks come")
		assert.LessOrEqual(t, len(s.swept), maxLead*len(s.orders))
		assert.True(t, slices.IsSorted(s.swept[:dirsEach*dirsEach]), "as a snapshot is laid out")
	})
}

func TestASweepStaysBelowWhatRanksHaveReadWhole(t *testing.T) {
	play(t, Cheap, func(s *scene) {
		s.rank(3, 4, 1)
		s.rank(10, 30, filesEach)
		require.NotEmpty(t, s.swept)
		for _, dir := range s.swept {
			assert.Regexp(t, `^/top/d[12]/d./d.$`, dir)
		}
	})
}

// An everyFile is a tree in which each file has the same content.
type everyFile struct {
	regular
	content string
}

const libraryStart = "\x7fELF\x02\x01"

func (e everyFile) Entry() item.Entry { return item.Entry{Mode: e.mode, Size: 50 * piece} }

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
	for _, c := range []struct {
		file, content string
		off           int64
		want          []Order
	}{
		{"/lib/a.so", libraryStart, 0, []Order{{Why: Loaded, Path: "/lib/a.so"}}},
		{"/lib/a.so", libraryStart, 4096, nil},
		{"/lib/a.so", "INPUT(b)", 0, nil},
		{"/__pycache__/a.pyc", "", 0, []Order{{Why: Imported, Path: "/__pycache__/a.pyc"}}},
	} {
		var helper noted
		root := Watch(t.Context(), everyFile{regular{mode: syscall.S_IFDIR}, c.content}, "/", Dear, &helper)
		file, err := view.Resolve(t.Context(), root, c.file)
		require.NoError(t, err)
		require.NoError(t, file.ReadAt(t.Context(), make([]byte, 8), c.off))
		assert.Equal(t, c.want, helper.orders, c)
	}
}

func TestAPageFaultInALargeLibraryWarmsItsPieceOnce(t *testing.T) {
	var helper noted
	tree := everyFile{regular{mode: syscall.S_IFDIR}, libraryStart}
	file, err := view.Resolve(t.Context(), Watch(t.Context(), tree, "/", Dear, &helper), "/a.so")
	require.NoError(t, err)
	for _, off := range []int64{5 * piece, 0, 7 * piece, 7*piece + view.KernelRead} {
		require.NoError(t, file.ReadAt(t.Context(), make([]byte, view.KernelRead), off))
	}
	require.NoError(t, file.ReadAt(t.Context(), make([]byte, piece), 9*piece))
	assert.Equal(t, []Order{{Loaded, "/a.so", 0}, {Faulted, "/a.so", 7}}, helper.orders)
}
