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
	w.took(step{found: 7, walk: walk{began: start}, ended: now})
	w.took(step{follower: 100, walk: walk{began: start.Add(time.Second)}, ended: now})

	require.Equal(t, start, w.of(7, 200, now).began, "in the directory just found, on any thread")
	require.Equal(t, start.Add(time.Second), w.of(8, 100, now).began, "on the thread that met a symlink")
	require.Equal(t, now, w.of(8, 200, now).began, "elsewhere")
	later := now.Add(2 * retryWithin)
	require.Equal(t, later, w.of(7, 100, later).began, "in a later call")
}

func TestAThreadThatKeepsMeetingSymlinksDoesNotRunOutOfTime(t *testing.T) {
	var w walks
	now := time.Now()
	for range 1000 {
		walk := w.of(1, 100, now)
		require.Less(t, now.Sub(walk.began), walkPatience(patience)/2)
		now = now.Add(2 * grain)
		w.took(step{follower: 100, walk: walk, ended: now})
	}
}
