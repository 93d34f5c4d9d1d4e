package snapshot

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/front/view"
)

func TestInodeNumbersOfAJobsSnapshotsAreDistinct(t *testing.T) {
	snapshots := make([]*Snapshot, 3)
	for i := range snapshots {
		var err error
		snapshots[i], _, err = openBytes(t.Context(), sample(t))
		require.NoError(t, err)
	}
	NumberApart(snapshots)

	seen := map[uint64]bool{}
	for _, s := range snapshots {
		for _, name := range []string{".", "hello.txt", "empty", "pkg", "pkg/big.so", "pkg/\xff.pyc"} {
			n, err := view.Resolve(t.Context(), s.Root(), name)
			require.NoError(t, err)
			ino := view.Inode(n.Entry().Volume, n.Entry().Ino)
			assert.False(t, seen[ino], name)
			seen[ino] = true
		}
	}
}

func TestRanksSeeAFileAsInAnArchive(t *testing.T) {
	s, _, err := openBytes(t.Context(), sample(t))
	require.NoError(t, err)
	sparse, err := s.Root().Lookup(t.Context(), "sparse")
	require.NoError(t, err)
	assert.EqualValues(t, (16<<20+4096)/512, sparse.Entry().Blocks)

	hello, err := s.Root().Lookup(t.Context(), "hello.txt")
	require.NoError(t, err)
	assert.Equal(t, hello.Entry().Mtime, hello.Entry().Ctime)
	number, _ := s.Manifest().Child(0, "hello.txt")
	assert.NotEqual(t, hello.Entry().Ctime, s.Manifest().Record(number).Entry.Ctime, "the true change time is kept")
}
