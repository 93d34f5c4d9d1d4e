package image

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/image/format"
	"kestrel.example/treecache/internal/image/pack"
	"kestrel.example/treecache/internal/item"
)

func TestANameInAnotherCaseIsFoundOnlyIfStorageIgnoredCase(t *testing.T) {
	s, _, err := openBytes(t.Context(), packed(t, noise(1), pack.Main))
	require.NoError(t, err)
	_, err = s.Root().Lookup(t.Context(), "F")
	require.ErrorIs(t, err, syscall.ENOENT)
	s.header.IgnoresCase = true
	_, err = s.Root().Lookup(t.Context(), "F")
	require.NoError(t, err)
	_, err = s.Root().Lookup(t.Context(), "G")
	require.ErrorIs(t, err, syscall.ENOENT)
}

func TestASavedLinkIsJudgedByTheJobsMounts(t *testing.T) {
	out, err := os.Create(filepath.Join(t.TempDir(), "snap"))
	require.NoError(t, err)
	defer out.Close()
	w := pack.NewWriter(out, format.Compress)
	defer w.Close()
	link := func(name string) format.Record {
		return format.Record{Name: name, Entry: item.Entry{Mode: syscall.S_IFLNK, Size: int64(1 + len(name)), Target: "/" + name}}
	}
	top := format.Record{Entry: item.Entry{Mode: syscall.S_IFDIR}, Children: 2}
	require.NoError(t, w.Finish("/sw", time.Unix(1, 0), []format.Record{top, link("etc"), link("scratch")}))
	s, err := Read(out)
	require.NoError(t, err)
	s.LeadsToStorage = func(target string) bool { return target == "/scratch" }
	for name, want := range map[string]bool{"etc": false, "scratch": true} {
		n, err := s.Root().Lookup(t.Context(), name)
		require.NoError(t, err)
		assert.Equal(t, want, n.Entry().Shared, name)
	}
}
