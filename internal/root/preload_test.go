package root

import (
	"context"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/image/pack"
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

// holes is storage on which only the first so many chunks of the large file have bytes.
type holes struct {
	*fake
	data uint32
}

func (h holes) Range(ctx context.Context, key item.Key, file item.Entry, buf []byte) (answer, error) {
	a, err := h.fake.Range(ctx, key, file, buf)
	a.Hole = key.Index >= h.data
	return a, err
}

func TestAPreloadNeedsNoRoomForHoles(t *testing.T) {
	pack.Compress(answer{Body: zeros}) // or its encoder would belong to the first bubble
	for data, fits := range map[uint32]bool{4: true, largeChunks / 2: false} {
		withRoot(t, nil, func(f *fake) {
			f.perOp, f.root.Storage, f.root.Spec.Preloads = time.Millisecond, holes{f, data}, []string{large.Path}
			f.root.CacheSize = 4 << 20
			f.root.meanRoom.Store(f.root.CacheSize)
			err := f.root.preload()
			require.Equal(f, fits, err == nil, err)
		})
	}
}

func TestRanksAreHeldForAHollowFileWithMuchData(t *testing.T) {
	pack.Compress(answer{Body: zeros}) // as above
	withRoot(t, nil, func(f *fake) {
		const data = largeChunks / 20
		f.holdFor(&f.root.Spec.Paths)
		f.root.Storage, f.largeBlocks = holes{f, data}, data*item.ChunkSize/512
		require.NoError(f, f.demand(item.Start))
		require.True(f, f.Has(item.ChunkOf(large.Path, largeChunks-1)))
	})
}

func TestRanksAreNotHeldForEveryHoleOfAHollowFile(t *testing.T) {
	pack.Compress(answer{Body: zeros}) // as above
	withRoot(t, nil, func(f *fake) {
		f.holdFor(&f.root.Spec.Paths)
		f.root.Storage = holes{f, 1}
		require.NoError(f, f.demand(item.Start))
		require.True(f, f.Has(small))
		require.False(f, f.Has(item.ChunkOf(large.Path, largeChunks-1)))
	})
}
