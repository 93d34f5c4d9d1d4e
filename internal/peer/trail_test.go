package peer

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
)

const (
	stepSize = item.ChunkSize
	// reach is how many steps fit in the budget of a laidTrail.
	reach = 20
)

func stepAt(place int) item.Key { return item.EntryOf("/" + strconv.Itoa(place)) }

func stepsAt(from, to int) (keys []item.Key) {
	for place := from; place < to; place++ {
		keys = append(keys, stepAt(place))
	}
	return keys
}

// laidTrail returns a trail that other nodes have laid so far.
func laidTrail(steps int) *trail {
	t := newTrail(16 * reach * stepSize)
	t.lay(0, steps)
	return t
}

func (t *trail) lay(from, to int) (fetched []item.Key) {
	for _, key := range stepsAt(from, to) {
		fetched = append(fetched, t.extend(key, stepSize)...)
	}
	return fetched
}

func (t *trail) walk(from, to int) (fetched []item.Key) {
	for _, key := range stepsAt(from, to) {
		fetched = append(fetched, t.take(key.ID())...)
	}
	return fetched
}

func TestATrailIsFetchedOnceAndOnlyAsFarAheadAsTheBudget(t *testing.T) {
	tr := laidTrail(100)
	require.Empty(t, tr.walk(0, convincingSteps-1))
	require.Equal(t, stepsAt(convincingSteps, 50+reach), tr.walk(convincingSteps-1, 50))
}

func TestANodeCloseBehindFetchesEachStepAsItIsLaid(t *testing.T) {
	tr := laidTrail(recentSteps)
	tr.walk(0, recentSteps)
	require.Equal(t, stepsAt(recentSteps, recentSteps+reach), tr.lay(recentSteps, 1000), "and stops when its ranks do")
}

func TestRanksThatUseAQuarterOfATrailFetchLittleOfTheRest(t *testing.T) {
	const steps = maxSteps
	tr, random, fetched := laidTrail(steps), rand.New(rand.NewPCG(1, 2)), 0
	for place := range steps {
		if random.IntN(4) == 0 {
			fetched += len(tr.walk(place, place+1))
		}
	}
	require.Less(t, fetched, steps/100)
}

func TestReadingOneFileThroughFetchesNothingOfTheNext(t *testing.T) {
	const chunks = 100
	tr := laidTrail(0)
	for i := range uint32(chunks) {
		tr.extend(item.ChunkOf("/input", i), stepSize)
	}
	tr.lay(0, reach)
	for i := range uint32(chunks) {
		require.Empty(t, tr.take(item.ChunkOf("/input", i).ID()))
	}
}

func TestATrailForgetsItsOldestSteps(t *testing.T) {
	tr := laidTrail(2 * maxSteps)
	require.Len(t, tr.places, maxSteps)
	require.Empty(t, tr.walk(0, maxSteps))
	require.NotEmpty(t, tr.walk(maxSteps, maxSteps+recentSteps))
}
