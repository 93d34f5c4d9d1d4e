package image

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/view"
)

func TestRanksSeeTheAttributesThatWereSaved(t *testing.T) {
	s, _, err := openBytes(t.Context(), sample(t, "v1"))
	require.NoError(t, err)
	listing, err := s.Root().List(t.Context())
	require.NoError(t, err)
	for _, name := range []string{"hello.txt", "sparse", "pkg"} {
		n, err := s.Root().Lookup(t.Context(), name)
		require.NoError(t, err)
		number, _ := s.Manifest().Child(0, name)
		saved, shown := s.Manifest().Record(number).Entry, n.Entry()
		listed, _ := listing.Find(name)
		assert.Equal(t, view.InodeIn(s.Root().Entry(), shown), listed.Ino)
		assert.NotEqual(t, view.Numbering{}.Of(saved.Volume, saved.Ino), view.Numbering{}.Of(shown.Volume, shown.Ino), "a live file may have that number")
		shown.Volume = saved.Volume
		assert.Equal(t, saved, shown)
	}
}
