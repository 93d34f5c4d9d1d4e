package save

import (
	"os"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/image"
	"kestrel.example/treecache/internal/image/format"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/testbed/standin"
)

// remark changes the marks of the site's snapshot.
func (s site) remark(change func(*format.Marks)) {
	b, err := os.ReadFile(s.out)
	require.NoError(s, err)
	h, err := format.ParseHeader(b[:format.HeaderSize], int64(len(b)))
	require.NoError(s, err)
	change(&h.Marks)
	copy(b, h.Encode())
	copy(b[format.HeaderOffset:], h.Encode())
	require.NoError(s, os.Chmod(s.out, 0o600))
	require.NoError(s, os.WriteFile(s.out, b, 0))
}

// settle makes it as if the site had been saved a minute after its last change.
func (s site) settle() { s.remark(func(m *format.Marks) { m.Clock.Sec += 60 }) }

// served returns the site as the stand-in serves it.
func (s site) served(config standin.Config) site {
	config.Dir = s.dir
	server, err := standin.Serve(config)
	require.NoError(s, err)
	s.Cleanup(func() { assert.NoError(s, server.Close()) })
	s.dir = s.TempDir()
	mounted, err := standin.Mount(server.Addr(), s.dir, standin.MountOptions{})
	require.NoError(s, err)
	s.Cleanup(func() { assert.NoError(s, mounted.Close()) })
	return s
}

func (s site) changedIn(f *image.File) (paths []string) {
	found, _, err := Diff(s.Context(), f, unlimited, new(Progress))
	require.NoError(s, err)
	for _, d := range found {
		paths = append(paths, d.Path)
	}
	return paths
}

func (s site) saved(f *image.File, name string) string {
	n, err := f.Root().Lookup(s.Context(), name)
	require.NoError(s, err)
	content := make([]byte, n.Entry().Size)
	require.NoError(s, n.ReadAt(s.Context(), content, 0))
	return string(content)
}

func TestFilesOfAnImageAreReadToCompareThemAndToSaveThemAgain(t *testing.T) {
	disk := newSite(t, map[string][]byte{"conf": []byte("10.0"), "kept": {1}})
	s := disk.served(standin.Config{Restamp: standin.Image})
	first, _ := s.save()
	assert.Empty(t, s.changedIn(first))
	disk.write("conf", []byte("12.5"))
	assert.Equal(t, []string{s.at("conf")}, s.changedIn(first))
	second, _ := s.save()
	assert.Equal(t, "12.5", s.saved(second, "conf"))
}

func TestFilesOfTwoImagesWithOneNumberAreNotSavedAsHardLinks(t *testing.T) {
	a, b := noise(1, 2*item.ChunkSize), noise(2, 2*item.ChunkSize)
	s := newSite(t, map[string][]byte{"a": a, "b": b}).served(standin.Config{Restamp: func(a *fuse.Attr) {
		if standin.Image(a); a.IsRegular() {
			a.Ino, a.Nlink, a.Blocks = 7, 2, a.Size/512
		}
	}})
	f, _ := s.save()
	assert.True(t, s.saved(f, "a") == string(a) && s.saved(f, "b") == string(b))
}

func TestAFileThatHadNotSettledAtTheLastSaveIsReadAgain(t *testing.T) {
	disk := newSite(t, map[string][]byte{"table": []byte("empty")})
	f, err := os.OpenFile(disk.at("table"), os.O_RDWR, 0)
	require.NoError(t, err)
	defer f.Close()
	mapped, err := unix.Mmap(int(f.Fd()), 0, 5, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	defer func() { assert.NoError(t, unix.Munmap(mapped)) }()
	s := disk.served(standin.Config{})
	copy(mapped, "draft")
	first, _ := s.save()
	copy(mapped, "FINAL") // which is not stamped, unless the page has been written back meanwhile
	assert.Equal(t, []string{s.at("table")}, s.changedIn(first))
	second, _ := s.save()
	assert.Equal(t, "FINAL", s.saved(second, "table"))
}

func TestNothingIsTakenOverFromASnapshotOfAnEarlierRelease(t *testing.T) {
	s := newSite(t, map[string][]byte{"f": noise(1, 100)}).served(standin.Config{Age: time.Hour})
	s.save()
	_, p := s.save()
	assert.Zero(t, p.Read.Load())
	s.remark(func(m *format.Marks) { *m = format.Marks{} })
	_, p = s.save()
	assert.EqualValues(t, 100, p.Read.Load())
}
