package root

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"kestrel.example/treecache/internal/item"
)

// A race is a sliding window of 160 chunks, with one node that is surveyed.
type race struct {
	*slidingWindow
	now     time.Time
	fetches int
}

func chunkID(n int) item.ID { return item.Salt{}.ID(item.ChunkOf("/input", uint32(n))) }

// newRace has fetched 170 chunks.
func newRace() *race {
	r := &race{slidingWindow: newSlidingWindow(200*item.ChunkSize, 0)}
	for ; r.fetches < 170; r.fetches++ {
		r.fetched(chunkID(r.fetches), item.ChunkSize)
	}
	return r
}

// holds reports whether the node holds ranks back, if after a pause it has just read these chunks.
func (r *race) holds(pause time.Duration, chunks ...int) bool {
	var ids []item.ID
	for _, n := range chunks {
		ids = append(ids, chunkID(n))
	}
	r.now = r.now.Add(pause)
	r.update(map[int][]item.ID{1: ids}, r.now)
	return !r.admits(chunkID(r.fetches), item.Demand)
}

func TestTinyItemsTakeOnlySoManyStamps(t *testing.T) {
	r := newRace()
	r.mostStamps = 200
	for ; r.fetches < 10_000; r.fetches++ {
		r.fetched(chunkID(r.fetches), 0)
	}
	assert.LessOrEqual(t, len(r.stamps)+len(r.older), 400)
	assert.True(t, r.isFresh(chunkID(r.fetches-200)))
}

func TestGuessesStopBeforeRanksWaitAndTheSlowestNodeNeverDoes(t *testing.T) {
	r := newRace()
	assert.True(t, r.holds(0, 5))
	assert.True(t, r.admits(chunkID(6), item.Demand))
	assert.False(t, r.holds(0, 20))
	assert.False(t, r.admits(chunkID(170), item.Ahead))
}

func TestSlowRanksCountBesideFastOnesButScatteredReadsDoNot(t *testing.T) {
	assert.True(t, newRace().holds(0, 164, 4, 165, 166, 167, 168, 5))
	assert.False(t, newRace().holds(0, 164, 40, 165, 90, 167, 168, 5))
}

func TestANodeThatJumpsBackIsNotWaitedFor(t *testing.T) {
	r := newRace()
	assert.False(t, r.holds(0, 169))
	assert.False(t, r.holds(0, 5))
}

func TestANodeThatGetsNoFurtherIsNotWaitedForLong(t *testing.T) {
	r := newRace()
	assert.True(t, r.holds(0, 5))
	assert.True(t, r.holds(stuckAfter, 6))
	assert.True(t, r.holds(stuckAfter, 5))
	assert.False(t, r.holds(time.Second, 6), "it loops")

	r = newRace()
	assert.True(t, r.holds(0, 5, 170))
	assert.False(t, r.holds(2*blockedAfter, 5, 170), "it needs a fetch itself")
}
