package root

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// settle returns the depth at which a window ends up, on a path with the given
// latency that takes perChunk to carry each chunk.
func settle(latency, perChunk time.Duration) float64 {
	i := newDepth(12, 32)
	i.note(latency + perChunk)
	for range 1000 {
		i.note(latency + time.Duration(i.size)*perChunk)
	}
	return i.size
}

func TestFewerChunksAreReadAtOnceOnlyWhereTheyWouldQueue(t *testing.T) {
	assert.InDelta(t, 12, settle(time.Millisecond, 9*time.Millisecond), 1, "a slow link")
	assert.InDelta(t, 32, settle(time.Millisecond, time.Millisecond/2), 1, "fast storage")
	assert.InDelta(t, 32, settle(time.Second, time.Millisecond), 1, "storage that is far away")
}
