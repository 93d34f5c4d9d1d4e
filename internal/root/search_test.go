package root

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/job"
)

func TestTwoPartitionsAreNotTakenForOneLongSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &Root{Config: Config{Spec: &job.Spec{}, Scheduler: Goroutines{}}}
		searchFor := func(seconds int) (lasts bool) {
			for range seconds {
				lasts = r.silenceSoFar(4, time.Now()) > r.Spec.Patience()*2/5
				time.Sleep(searchEvery)
			}
			return lasts
		}
		require.False(t, searchFor(7))
		time.Sleep(3 * time.Second)
		require.False(t, searchFor(7))
		require.True(t, searchFor(7))
	})
}
