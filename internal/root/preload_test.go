package root

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
)

func TestAPreloadOfASavedTreeLoadsItsSnapshot(t *testing.T) {
	withRoot(t, nil, func(f *fake) {
		spec := f.root.Spec
		spec.Snapshots, spec.SavedDirs, spec.Preloads = []string{large.Path}, []string{"/d/sub"}, []string{"/d/sub"}
		f.requireRelease(largeChunks)
		for i := range uint32(largeChunks) {
			require.True(f, f.Has(item.ChunkOf(large.Path, i)))
		}
	})
}

func TestAPreloadPassesOverALargeFileThatIsDenied(t *testing.T) {
	withRoot(t, nil, func(f *fake) {
		f.fault, f.root.Spec.Preloads = &item.Refusal{Errno: syscall.EACCES}, []string{large.Path}
		require.NoError(f, f.root.preload())
	})
}
