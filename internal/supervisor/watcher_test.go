package supervisor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"kestrel.example/treecache/internal/mount/awake"
)

// Only a suspension moves the deadlines of calls, so only that may give a silent mount process more time.
func TestAShortPauseDoesNotRestartAWatchersCount(t *testing.T) {
	for pause, restarts := range map[time.Duration]bool{3 * time.Second: false, 10 * time.Second: false, awake.Suspension: true} {
		w := &watcher{anchor: -1, silent: silentTicks - 1}
		assert.Equal(t, !restarts, w.tick(1, pause), pause)
	}
}
