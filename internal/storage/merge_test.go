package storage

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/testbed/standin"
)

type mergedTurn struct {
	alone
	part *Part
}

func (t mergedTurn) Part() *Part { return t.part }

// readMerged reads chunks of "large" as one merge, from which one more part is withdrawn.
func (j *job) readMerged(beforeRetry func(bool) error, chunks ...uint32) ([]string, []error) {
	parts, bodies, errs := Merge(len(chunks)+1), make([]string, len(chunks)), make([]error, len(chunks))
	var all sync.WaitGroup
	for i, index := range chunks {
		all.Go(func() {
			ctx := BeforeRetry(WithTurn(j.Context(), mergedTurn{part: parts[i]}), beforeRetry)
			a, err := j.Chunk(ctx, j.abs("large"), j.stat("large"), index, NewBuffer())
			bodies[i], errs[i] = string(a.Body), errors.Join(err, a.Err())
		})
	}
	parts[len(chunks)].Withdraw()
	all.Wait()
	return bodies, errs
}

func withLargeRequests(t *testing.T) *job {
	t.Parallel()
	s := standIn(t, standin.Config{Dir: t.TempDir(), RequestSize: 4 << 20, Latency: time.Millisecond})
	s.write("large", large)
	j := s.start()
	j.stat("large")
	return j
}

func TestAdjacentChunksAreOneRequestAndNoOthersAreRead(t *testing.T) {
	j := withLargeRequests(t)
	assert.EqualValues(t, 4, j.ChunksPerRequest(j.abs("large")))
	for requests, chunks := range map[int64][]uint32{1: {2, 0, 1}, 2: {0, 2}} {
		j.server.Reset()
		stats := int64(0) // which are made one at a time
		j.config.Timed = func(string, time.Duration) { stats++ }
		before, _ := j.Counts()
		bodies, errs := j.readMerged(func(bool) error { return nil }, chunks...)
		require.NoError(t, errors.Join(errs...))
		bytes := 0
		for i, index := range chunks {
			want := large[index*item.ChunkSize:]
			assert.True(t, want[:min(len(want), item.ChunkSize)] == bodies[i], "chunk %d", index) //nolint:testifylint // too long to print
			bytes += len(bodies[i])
		}
		calls, _ := j.Counts()
		assert.Equal(t, requests, calls-before-stats)
		assert.EqualValues(t, bytes, j.server.Counts().Ops.Bytes)
	}
}

func TestAMergedReadThatFailsCountsForEachOfItsChunks(t *testing.T) {
	j := withLargeRequests(t)
	j.server.SetMode(standin.FailReads)
	_, errs := j.readMerged(func(bool) error { return errors.ErrUnsupported }, 0, 1, 2)
	for _, err := range errs {
		assert.ErrorIs(t, err, ErrUnanswered)
	}
}

func TestEachChunkOfAMergedReadIsValidated(t *testing.T) {
	j := withLargeRequests(t)
	j.write("large", "x"+large[1:])
	_, errs := j.readMerged(func(bool) error { return nil }, 0, 1, 2)
	for _, err := range errs {
		assertRefusal(t, unix.ESTALE, err)
	}
}

// oneByOne is the turn of a read that nobody waits for, and that is let through when the one before it has ended.
type oneByOne struct {
	alone
	next func()
}

func (oneByOne) IsUrgent() bool     { return false }
func (oneByOne) OthersFollow() bool { return true }
func (t oneByOne) ReadEnded()       { t.next() }

func TestReadsThatBusyStorageGivesOneByOneStillShareStats(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var (
			g     groupStat
			all   sync.WaitGroup
			read  func(left int)
			stats int
		)
		call := func() { time.Sleep(5 * time.Millisecond) }
		read = func(left int) {
			if left > 0 {
				turn := oneByOne{next: func() { all.Go(func() { read(left - 1) }) }}
				_, _ = g.validate(turn, call, func() (stat, error) { stats++; call(); return stat{}, nil })
			}
		}
		read(160)
		all.Wait()
		assert.LessOrEqual(t, stats, 12)
	})
}

// onBusyStorage is the turn of a read that a rank waits for, among others that wait for storage.
type onBusyStorage struct{ oneByOne }

func (onBusyStorage) IsUrgent() bool { return true }
func (onBusyStorage) IsBusy() bool   { return true }

func TestEvenUrgentReadsFillLargeGroupsWhileStorageIsBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var (
			g     groupStat
			all   sync.WaitGroup
			read  func(left int)
			stats int
		)
		call := func() { time.Sleep(time.Second / 2000) }
		read = func(left int) {
			if left > 0 {
				turn := onBusyStorage{oneByOne{next: func() { all.Go(func() { read(left - 1) }) }}}
				_, _ = g.validate(turn, call, func() (stat, error) { stats++; call(); return stat{}, nil })
			}
		}
		read(1000)
		all.Wait()
		assert.LessOrEqual(t, stats, 25)
	})
}

// unhurried is the turn of a read that nobody waits for.
type unhurried struct{ alone }

func (unhurried) IsUrgent() bool { return false }

func TestTheFirstReadOfAFileWaitsForTheOthersUnlessARankWantsIt(t *testing.T) {
	for turn, want := range map[Turn]int64{unhurried{}: 1, alone{}: 2} {
		synctest.Test(t, func(t *testing.T) {
			var (
				g     groupStat
				all   sync.WaitGroup
				stats atomic.Int64
			)
			for _, took := range []time.Duration{time.Millisecond, 2 * time.Millisecond} {
				all.Go(func() {
					_, _ = g.validate(turn, func() { time.Sleep(took) }, func() (stat, error) { stats.Add(1); return stat{}, nil })
				})
			}
			all.Wait()
			assert.Equal(t, want, stats.Load())
		})
	}
}
