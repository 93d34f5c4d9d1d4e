package root

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
)

func TestAJobOfMiddleSizeIsHeldIfStorageIsSeenToReadSlowly(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		ranks                 int
		perOp, latency, pause time.Duration
		held                  bool
		startsWithin          time.Duration
	}{
		"slow":                {ranks: 64, perOp: 200 * ms, held: true},
		"slow, and few ranks": {ranks: 32, perOp: 200 * ms, startsWithin: 1100 * ms},
		"quick":               {ranks: 375, perOp: ms, startsWithin: 50 * ms},
		"far":                 {ranks: 64, perOp: ms, latency: 200 * ms, startsWithin: 2 * time.Second},
		"paused once":         {ranks: 64, perOp: 10 * ms, pause: 3 * time.Second, startsWithin: 4 * time.Second},
		"hung":                {ranks: 64, perOp: ms, latency: 10 * time.Minute, startsWithin: 13 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			withRoot(t, []item.Key{large}, func(f *fake) {
				f.perOp, f.hang, f.storageFree = c.perOp, c.latency, time.Now().Add(c.pause)
				f.root.Spec.Ranks, f.root.Spec.Paths = c.ranks, []string{large.Path}
				began := time.Now()
				require.NoError(f, f.demand(item.Start))
				require.Equal(f, c.held, f.Has(item.ChunkOf(large.Path, largeChunks-1)))
				if !c.held {
					require.Less(f, time.Since(began), c.startsWithin)
				}
			})
		})
	}
}

func TestAJobThatIsHeldForSlowReadsIsAdvisedNoDeadline(t *testing.T) {
	withRoot(t, nil, func(f *fake) {
		f.perOp = 10 * time.Millisecond
		_, told := dataSet{f, []int{300, 10}, 500}.launch(240)
		require.Len(f, told, 1)
		require.Contains(f, told[0].text, "To start sooner")
		require.NotContains(f, told[0].text, "--deadline")
	})
}

func TestSmallFilesAreTimedToo(t *testing.T) {
	for perOp, held := range map[time.Duration]bool{10 * time.Millisecond: true, time.Millisecond: false} {
		withRoot(t, nil, func(f *fake) {
			f.perOp = perOp
			took, _ := dataSet{f, []int{300, 10}, 500}.launch(240)
			require.Equal(f, held, f.root.isLarge())
			require.Equal(f, held, took > 100*time.Millisecond)
		})
	}
}
