package origin

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
)

func TestADirectorysStatsWaitForEachOtherAndForNoLessUrgentOnes(t *testing.T) {
	withRoot(t, nil, func(f *fake) {
		var entered []string
		leaves := map[string]func(){}
		enter := func(ctx context.Context, name string, u item.Urgency) {
			go func() {
				leave, err := f.root.enterLane(ctx, &fetch{key: item.StatOf(name), basePath: name[:2], urgency: u})
				if err != nil {
					leave()
					return
				}
				f.locked(func() { entered, leaves[name] = append(entered, name), leave })
			}()
			synctest.Wait()
		}
		quitter, quit := context.WithCancel(f.Context())
		enter(f.Context(), "/a/1", item.Idle)
		enter(f.Context(), "/a/2", item.Idle)
		enter(quitter, "/a/3", item.Idle)
		enter(f.Context(), "/a/4", item.Idle)
		enter(f.Context(), "/b/1", item.Idle)
		enter(f.Context(), "/a/ahead", item.Ahead)
		enter(f.Context(), "/a/demand", item.Demand)
		require.Equal(f, []string{"/a/1", "/a/2", "/b/1", "/a/ahead", "/a/demand"}, entered)
		quit()
		synctest.Wait()
		for _, name := range []string{"/a/1", "/a/2", "/a/ahead", "/b/1", "/a/4"} {
			leaves[name]()
			synctest.Wait()
		}
		require.Equal(f, "/a/4", entered[len(entered)-1])
		require.Empty(f, f.root.lanes.dirs)
	})
}

func TestALargeDirectorysStatsAreReplayedEarlyAndApart(t *testing.T) {
	const before, large = 1000, 20
	var keys []item.Key
	for i := range before {
		keys = append(keys, item.StatOf(fmt.Sprintf("/small%d/f", i)))
	}
	for i := range large {
		keys = append(keys, item.StatOf(fmt.Sprint("/large/", i)))
	}
	require.Equal(t, keys, spaced(slices.Clone(keys), statSpacing, func(string) bool { return false }))

	got := spaced(slices.Clone(keys), statSpacing, func(string) bool { return true })
	require.ElementsMatch(t, keys, got)
	require.Equal(t, keys[:before/2], got[:before/2], "nothing goes earlier than it must")
	for i := before; i < len(keys)-3; i++ {
		require.GreaterOrEqual(t, slices.Index(got, keys[i+1])-slices.Index(got, keys[i]), statSpacing)
	}
}
