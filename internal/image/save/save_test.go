package save

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/image"
	"kestrel.example/treecache/internal/image/format"
	"kestrel.example/treecache/internal/image/pack"
	"kestrel.example/treecache/internal/image/versions"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/view"
)

var unlimited = Storage{Calls: 8}

func noise(seed byte, n int) []byte {
	b := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(b)
	return b
}

// A site is a directory, and the name of its snapshot.
type site struct {
	*testing.T
	dir, out string
}

func newSite(t *testing.T, files map[string][]byte) site {
	t.Parallel()
	top, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	s := site{t, top + "/tree", top + "/tree.snap"}
	require.NoError(t, os.Mkdir(s.dir, 0o755))
	for name, content := range files {
		s.write(name, content)
	}
	return s
}

func (s site) at(name string) string { return filepath.Join(s.dir, name) }

func (s site) write(name string, content []byte) {
	require.NoError(s, os.MkdirAll(filepath.Dir(s.at(name)), 0o755))
	require.NoError(s, os.WriteFile(s.at(name), content, 0o644))
}

// rewriteUnseen changes a file's content, but not its size or modification time.
func (s site) rewriteUnseen(name string) {
	info, err := os.Stat(s.at(name))
	require.NoError(s, err)
	s.write(name, noise(99, int(info.Size())))
	require.NoError(s, os.Chtimes(s.at(name), time.Time{}, info.ModTime()))
}

func (s site) save(order ...item.Key) (*image.File, *Progress) {
	var p Progress
	_, err := Save(s.Context(), s.dir, s.out, Choices{Order: order}, unlimited, &p)
	require.NoError(s, err)
	f, err := image.OpenFile(s.out)
	require.NoError(s, err)
	s.Cleanup(func() { f.Close() })
	require.NoError(s, f.Verify(s.Context()))
	return f, &p
}

// requireSame holds a snapshot against the disk.
func (s site) requireSame(f *image.File) { s.requireSameAt(f.Manifest(), 0, f.Root(), s.dir) }

// requireSameAt holds n, which is a record of m, against the disk.
func (s site) requireSameAt(m *format.Manifest, record int, n view.Node, name string) {
	var st syscall.Stat_t
	require.NoError(s, syscall.Lstat(name, &st))
	e := m.Record(record).Entry
	require.Equal(s, fmt.Sprint(st.Ino, st.Mode, st.Size, st.Nlink, st.Uid, st.Mtim, st.Ctim),
		fmt.Sprint(e.Ino, e.Mode, e.Size, e.Nlink, e.UID, e.Mtime, e.Ctime), name)
	target, _ := os.Readlink(name)
	require.Equal(s, target, e.Target)
	if e.IsFile() {
		want, err := os.ReadFile(name)
		require.NoError(s, err)
		got := bytes.Repeat([]byte{1}, len(want))
		require.NoError(s, n.ReadAt(s.Context(), got, 0))
		require.True(s, bytes.Equal(want, got), name)
	}
	if !e.IsDir() {
		return
	}
	want, err := os.ReadDir(name)
	require.NoError(s, err)
	got, err := n.List(s.Context())
	require.NoError(s, err)
	require.Len(s, got, len(want))
	first, _ := m.Children(record)
	for i, d := range want {
		require.Equal(s, d.Name(), got[i].Name)
		child, err := n.Lookup(s.Context(), d.Name())
		require.NoError(s, err)
		s.requireSameAt(m, first+i, child, filepath.Join(name, d.Name()))
	}
}

func TestSnapshotEqualsItsTree(t *testing.T) {
	files := map[string][]byte{"odd/\xff\n name": {1}, "zeros": make([]byte, 5000), "a/b/c.pyc": noise(1, 70_000)}
	for i, size := range []int{0, 1, pack.Shared, pack.Shared + 1, format.MaxFrame + 1, item.ChunkSize, item.ChunkSize + 1, 3 * item.ChunkSize} {
		files[fmt.Sprint("size/", size)] = noise(byte(i), size)
	}
	for i := range 300 {
		files[fmt.Sprint("many/", i)] = noise(byte(i), i*7)
	}
	files["gaps"] = bytes.Join([][]byte{noise(1, item.ChunkSize), make([]byte, item.ChunkSize), noise(1, item.ChunkSize+9)}, nil)
	s := newSite(t, files)
	require.NoError(t, os.Mkdir(s.at("empty"), 0o700))
	require.NoError(t, os.Symlink("loop", s.at("loop")))
	require.NoError(t, os.Link(s.at("gaps"), s.at("a/hard")))
	require.NoError(t, syscall.Mkfifo(s.at("fifo"), 0o600))

	first, _ := s.save()
	s.requireSame(first)
	s.settle()
	again, p := s.save()
	s.requireSame(again)
	assert.Zero(t, p.Read.Load())
	assert.Equal(t, first.Summary().DistinctBytes, again.Summary().DistinctBytes)
}

func TestEmptyDirectoryCanBeSaved(t *testing.T) {
	s := newSite(t, nil)
	f, _ := s.save()
	s.requireSame(f)
}

func TestCopiesAndHardLinksAreStoredOnce(t *testing.T) {
	big := noise(1, 2*item.ChunkSize)
	s := newSite(t, map[string][]byte{"big": big, "copy": big, "small": noise(2, 10), "twin": noise(2, 10)})
	require.NoError(t, os.Link(s.at("big"), s.at("link")))
	f, p := s.save()
	assert.EqualValues(t, len(big)+10, f.Summary().DistinctBytes)
	assert.EqualValues(t, 2*len(big)+20, p.Read.Load())
}

func TestHolesAreNeitherReadNorStored(t *testing.T) {
	s := newSite(t, nil)
	const size = 1 << 38
	spots := []int64{0, 5*item.ChunkSize - 2, 1 << 37}
	sparse, err := os.Create(s.at("sparse"))
	require.NoError(t, err)
	for _, off := range spots {
		_, err = sparse.WriteAt([]byte("data"), off)
		require.NoError(t, err)
	}
	require.NoError(t, sparse.Truncate(size))
	require.NoError(t, sparse.Close())

	f, p := s.save()
	assert.Less(t, p.Read.Load(), int64(16*item.ChunkSize))
	n, err := f.Root().Lookup(t.Context(), "sparse")
	require.NoError(t, err)
	got := make([]byte, 6)
	for _, off := range spots {
		require.NoError(t, n.ReadAt(t.Context(), got, off))
		assert.Equal(t, "data\x00\x00", string(got))
	}
	require.NoError(t, n.ReadAt(t.Context(), got, size-6))
	assert.Equal(t, make([]byte, 6), got)
}

func TestSavingAgainReadsOnlyWhatChanged(t *testing.T) {
	s := newSite(t, map[string][]byte{"big": noise(1, 3*item.ChunkSize), "kept": noise(2, 99), "d/sly": noise(3, 1000), "gone": {1}})
	first, _ := s.save()
	s.settle()
	s.rewriteUnseen("d/sly")
	s.write("new", noise(4, 50))
	require.NoError(t, os.Remove(s.at("gone")))

	second, p := s.save()
	s.requireSame(second)
	assert.EqualValues(t, 1050, p.Read.Load())
	assert.NoError(t, first.Verify(t.Context()))
}

func TestSavingAgainRepairsDamage(t *testing.T) {
	s := newSite(t, map[string][]byte{"big": noise(1, 3*item.ChunkSize)})
	s.save()
	s.settle()
	require.NoError(t, os.Chmod(s.out, 0o600))
	f, err := os.OpenFile(s.out, os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = f.WriteAt([]byte("damage"), format.FramesOffset+100)
	require.NoError(t, err)
	require.NoError(t, f.Close())

	repaired, p := s.save()
	s.requireSame(repaired)
	assert.EqualValues(t, item.ChunkSize, p.Read.Load())
}

func TestOrderLaysChunksOutAndOutlastsASave(t *testing.T) {
	s := newSite(t, map[string][]byte{"a": noise(1, 10), "b": noise(2, 10), "c.py": noise(3, 10), "cold": noise(4, 10), "lib": noise(5, 3*item.ChunkSize)})
	f, _ := s.save(item.EntryOf("/elsewhere"), item.EntryOf(s.at("c.py")), item.EntryOf(s.at("b")), item.ListingOf(s.dir, 0),
		item.EntryOf(s.at("lib")), item.ChunkOf(s.at("lib"), 2), item.EntryOf(s.at("a")), item.EntryOf(s.at("absent")))
	want := []item.Key{item.ChunkOf(s.at("b"), 0), item.ChunkOf(s.at("lib"), 2), item.ChunkOf(s.at("a"), 0), item.ChunkOf(s.at("c.py"), 0)}
	assert.Equal(t, want, f.Order())
	s.requireSame(f)

	f, _ = s.save()
	assert.Equal(t, want, f.Order())
	_, err := Save(t.Context(), s.dir, s.out, Choices{Order: []item.Key{item.EntryOf("/elsewhere")}}, unlimited, new(Progress))
	assert.ErrorContains(t, err, "names no file")
}

func TestTreeThatChangesIsNotSaved(t *testing.T) {
	files := map[string][]byte{}
	for i := range 300 {
		files[fmt.Sprintf("%03d", i)] = []byte("x")
	}
	s := newSite(t, files)
	var p Progress
	failed := make(chan error)
	go func() {
		_, err := Save(t.Context(), s.dir, s.out, Choices{}, Storage{Ops: 500, Calls: 8}, &p)
		failed <- err
	}()
	// The last file keeps changing from before the save until it has ended.
	for {
		s.rewriteUnseen("299")
		select {
		case err := <-failed:
			assert.ErrorContains(t, err, fmt.Sprintf("%q changed while", s.at("299")))
			assert.NoFileExists(t, s.out)
			assert.NoDirExists(t, versions.Dir(s.out))
			return
		case <-time.After(time.Millisecond):
		}
	}
}

func TestCancelledSaveLeavesTheEarlierSnapshot(t *testing.T) {
	s := newSite(t, map[string][]byte{"f": {1}})
	s.save()
	before, err := filepath.EvalSymlinks(s.out)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = Save(ctx, s.dir, s.out, Choices{}, unlimited, new(Progress))
	require.ErrorIs(t, err, context.Canceled)
	after, err := filepath.EvalSymlinks(s.out)
	require.NoError(t, err)
	assert.Equal(t, before, after)
	left, err := os.ReadDir(versions.Dir(s.out))
	require.NoError(t, err)
	assert.Len(t, left, 2, "the version and its receipt")
}

func TestSnapshotIsPrivate(t *testing.T) {
	s := newSite(t, map[string][]byte{"f": {1}})
	s.save()
	for name, want := range map[string]fs.FileMode{s.out: 0o400, versions.Dir(s.out): 0o700} {
		info, err := os.Stat(name)
		require.NoError(t, err)
		assert.Equal(t, want, info.Mode().Perm())
	}
}

func TestHarmfulOrImpossibleRequestsAreRefused(t *testing.T) {
	s := newSite(t, map[string][]byte{"f": {1}})
	s.save()
	top := filepath.Dir(s.dir)
	snapshot, err := os.ReadFile(s.out)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(top+"/copy", snapshot, 0o600))
	require.NoError(t, os.WriteFile(top+"/thesis", []byte("chapter 1"), 0o600))
	require.NoError(t, os.Symlink("tree", top+"/alias"))

	for _, c := range []struct{ dir, out, reason string }{
		{s.dir, s.at("snap"), "is inside"},
		{s.dir, top + "/alias/snap", "is inside"},
		{s.dir, top + "/thesis", "is not a snapshot"},
		{s.dir, top + "/alias", "is not a snapshot"},
		{s.dir, top + "/copy", "is a copy"},
		{s.dir, top + "/", "names a directory"},
		{s.dir, top + "/absent/snap", "no such file"},
		{top + "/absent", s.out, "no such file"},
		{top + "/thesis", s.out, "not a directory"},
	} {
		_, err := Save(t.Context(), c.dir, c.out, Choices{}, unlimited, new(Progress))
		assert.ErrorContains(t, err, c.reason, c)
	}
	thesis, err := os.ReadFile(top + "/thesis")
	require.NoError(t, err)
	assert.Equal(t, "chapter 1", string(thesis))
}

// `treecache submit` counts a comparison and the saves that follow in one Progress.
func TestProgressCountsEachFileOnceAndOnlyInTheLatestPass(t *testing.T) {
	s := newSite(t, map[string][]byte{"a/one": {1}, "b/two": {2}})
	f, p := s.save()
	counts := func() []int64 { return []int64{p.Found.Load(), p.Checked.Load(), p.Done.Load()} }
	assert.Equal(t, []int64{2, 0, 2}, counts())
	_, _, err := Diff(t.Context(), f, unlimited, p)
	require.NoError(t, err)
	assert.Equal(t, []int64{2, 2, 0}, counts())
}

func TestDiffNamesEachChange(t *testing.T) {
	files := map[string][]byte{}
	for _, name := range []string{"same", "linked", "sly", "grown", "closed", "gone/deep", "retyped"} {
		files[name] = []byte(name)
	}
	s := newSite(t, files)
	require.NoError(t, os.Chtimes(s.at("grown"), time.Time{}, time.Unix(1, 0)))
	f, _ := s.save()
	differences, _, err := Diff(t.Context(), f, unlimited, new(Progress))
	require.NoError(t, err)
	assert.Empty(t, differences)

	s.rewriteUnseen("sly")
	s.write("grown", []byte("much longer"))
	require.NoError(t, os.Link(s.at("linked"), s.dir+".link"))
	require.NoError(t, os.Chmod(s.at("closed"), 0o400))
	require.NoError(t, os.RemoveAll(s.at("gone")))
	require.NoError(t, os.Remove(s.at("retyped")))
	s.write("retyped/inner", nil)
	s.write("fresh/deep", nil)
	differences, _, err = Diff(t.Context(), f, unlimited, new(Progress))
	require.NoError(t, err)
	assert.Equal(t, []Difference{
		{s.at("closed"), "changed", []string{"mode"}},
		{s.at("fresh"), "added", nil},
		{s.at("gone"), "removed", nil},
		{s.at("grown"), "changed", []string{"size", "time"}},
		{s.at("retyped"), "changed", []string{"type"}},
		{s.at("sly"), "changed", []string{"content"}},
	}, differences)
}
