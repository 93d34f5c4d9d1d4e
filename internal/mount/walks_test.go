package mount

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestALookupInheritsTheWaitOfThePathBeforeIt(t *testing.T) {
	var w walks
	start := time.Now()
	now := start.Add(20 * time.Second)
	w.took(step{found: 7, began: start, ended: now})
	w.took(step{follower: 100, began: start.Add(time.Second), ended: now})

	require.Equal(t, start, w.began(7, 200, now), "in the directory just found, on any thread")
	require.Equal(t, start.Add(time.Second), w.began(8, 100, now), "on the thread that met a symlink")
	require.Equal(t, now, w.began(8, 200, now), "elsewhere")
	later := now.Add(2 * retryWithin)
	require.Equal(t, later, w.began(7, 100, later), "in a later call")
}
