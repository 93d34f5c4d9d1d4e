package root

import (
	"context"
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
