package root

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/root/queue"
	"kestrel.example/treecache/internal/storage"
)

// byPaths is a data set of one directory, whose files' answers need a round.
type byPaths struct {
	dataSet
	// round makes one, and returns its verdict.
	round func(context.Context) error
	// waiting counts the answers that wait for a round, and alone those that have looked for themselves.
	rounds, waiting, alone atomic.Int64
}

const (
	byPathsFiles = 3000
	// gatheringAhead is the longest that an answer waits for its round while storage has room.
	gatheringAhead = 50 * time.Millisecond
)

func goByPaths(f *fake, size int64, round func(context.Context) error) *byPaths {
	s := &byPaths{dataSet: dataSet{f, []int{byPathsFiles}, size}, round: round}
	f.perOp, f.root.Storage = 500*time.Microsecond, s
	require.NoError(f, f.demand(item.ListingOf("/d", 0)))
	return s
}

func fileOf(i int) item.Key { return item.EntryOf(fmt.Sprintf("/d/%06d", i)) }

func (*byPaths) ChecksWays(string) bool { return true }

func (s *byPaths) Check(ctx context.Context, _ storage.Round) func(storage.Way) error {
	s.rounds.Add(1)
	verdict := s.round(ctx)
	return func(storage.Way) error { return verdict }
}

func (s *byPaths) Entry(ctx context.Context, req storage.EntryRequest, buf []byte) (answer, error) {
	a, err := s.dataSet.Entry(ctx, req, buf)
	if len(a.Body) == 0 {
		return a, err
	}
	err = storage.ErrUnchecked
	if check := storage.CheckerOf(ctx); check != nil {
		s.waiting.Add(1)
		err = check(storage.Way{}, len(a.Body))
		s.waiting.Add(-1)
	}
	if refusal, ok := errors.AsType[*item.Refusal](err); ok {
		return refusal.Answer(), nil
	}
	if errors.Is(err, storage.ErrUnchecked) {
		s.alone.Add(1)
		s.spend(1)
		return a, nil
	}
	return a, err
}

// fetchAll asks for every file at once, and returns a wait for them.
func (s *byPaths) fetchAll(urgency item.Urgency) (wait func()) {
	var fetching sync.WaitGroup
	for i := range byPathsFiles {
		fetching.Go(func() { assert.NoError(s, s.Await(s.Context(), fileOf(i), urgency)) })
	}
	return fetching.Wait
}

func holds(context.Context) error { return nil }

func TestAnswersThatNobodyWaitsForShareFewRoundsAndKeepStorageBusy(t *testing.T) {
	withRoot(t, nil, func(f *fake) {
		s, began := goByPaths(f, 100, func(context.Context) error { time.Sleep(time.Second / 10); return nil }), time.Now()
		s.fetchAll(item.Idle)()
		assert.Less(t, s.rounds.Load(), int64(byPathsFiles/100))
		assert.Zero(t, s.alone.Load())
		assert.Less(t, time.Since(began), 3*byPathsFiles*f.perOp+time.Second/4)
	})
}

func TestNoAnswerIsCachedBeforeItsRoundAndOnlySoManyWait(t *testing.T) {
	withRoot(t, nil, func(f *fake) {
		const size = 256 << 10
		moved := make(chan struct{})
		s := goByPaths(f, size, func(context.Context) error { <-moved; return &item.Refusal{Errno: syscall.ESTALE} })
		wait := s.fetchAll(item.Ahead)
		time.Sleep(time.Minute)
		waiting := s.waiting.Load()
		assert.Equal(t, f.root.MaxUnkept/2/size, waiting)
		assert.Equal(t, byPathsFiles-waiting, s.alone.Load(), "those that wait hold no place")
		close(moved)
		wait()
		var refused int64
		for i := range byPathsFiles {
			if a, _ := f.Read(fileOf(i)); a.Errno == syscall.ESTALE {
				refused++
			}
		}
		assert.Equal(t, waiting, refused)
	})
}

func TestARankDoesNotWaitForTheRoundOfOtherAnswers(t *testing.T) {
	withRoot(t, nil, func(f *fake) {
		s := goByPaths(f, 100, holds)
		ctx, hurry := context.WithCancel(f.Context())
		defer hurry()
		stopped := make(chan struct{}) // keeps one fetch at storage, for which a round would wait
		f.root.Storage = stalling{s, fileOf(0).Path, stopped}
		defer close(stopped)
		go func() { _ = f.Await(f.Context(), fileOf(0), item.Ahead) }()
		time.Sleep(time.Second / 4)
		go func() { assert.NoError(t, f.root.Fetch(ctx, fileOf(1), item.Idle)) }()
		time.Sleep(gatheringAhead / 2)
		require.EqualValues(t, 1, s.waiting.Load())

		hurry()
		synctest.Wait()
		assert.True(t, f.Has(fileOf(1)))

		go func() { assert.NoError(t, f.Await(f.Context(), fileOf(2), item.Idle)) }()
		time.Sleep(gatheringAhead + 10*time.Millisecond)
		assert.True(t, f.Has(fileOf(2)), "nor does any answer wait long")
	})
}

// stalling holds up the lookup of one path until stopped is closed.
type stalling struct {
	*byPaths
	path    string
	stopped chan struct{}
}

func (s stalling) Entry(ctx context.Context, req storage.EntryRequest, buf []byte) (answer, error) {
	if req.Path == s.path {
		<-s.stopped
	}
	return s.byPaths.Entry(ctx, req, buf)
}

func TestAnswersWhoseRoundGivesUpTakeTheirTurnsAgain(t *testing.T) {
	withRoot(t, nil, func(f *fake) {
		s := goByPaths(f, 100, func(context.Context) error { return storage.ErrUnchecked })
		s.fetchAll(item.Ahead)()
		assert.EqualValues(t, byPathsFiles, s.alone.Load())
		f.root.changeQueue(func(now time.Time) {
			q, c := f.root.queue.Queue, &queue.Call{Key: small, Urgency: item.Idle}
			q.Add(c, now)
			assert.Len(t, q.Advance(now).Start, 1)
			assert.True(t, q.Gather(c, storage.Way{}, int(q.MaxUnkept/2), now), "no weight is left behind")
			assert.Len(t, q.Advance(now).Rounds, 1, "nor any call at storage")
			q.Leave(c, now)
		})
	})
}

func TestAnAnswerWithNoFetchToSpareWaitsForNoRound(t *testing.T) {
	withRoot(t, nil, func(f *fake) {
		s := goByPaths(f, 100, holds)
		f.lose(fileOf(0), 1)
		require.NoError(t, f.demand(fileOf(0)))
		assert.Zero(t, s.rounds.Load())
		require.NoError(t, f.demand(fileOf(1)))
		assert.EqualValues(t, 1, s.rounds.Load())
	})
}

func TestACheckDoesNotGoToStorageIfARankHasAskedWhileItWaited(t *testing.T) {
	withRoot(t, nil, func(f *fake) {
		stopped, first, second := make(chan struct{}), item.StatOf(fileOf(0).Path), item.StatOf(fileOf(1).Path)
		s := goByPaths(f, 100, holds)
		f.root.Storage = stalling{s, first.Path, stopped}
		go func() { _ = f.Await(f.Context(), first, item.Ahead) }() // it holds the directory
		time.Sleep(time.Second / 10)
		checked := make(chan error, 1)
		go func() {
			checked <- f.root.fetch(f.Context(), &fetch{key: second, urgency: item.Ahead, check: &check{run: new(run)}})
		}()
		time.Sleep(time.Second / 10)
		require.Equal(t, 1, f.root.queueFigures().Waiting)

		require.NoError(t, f.demand(second))
		close(stopped)
		assert.NoError(t, <-checked) // its run is empty, and would panic at an answer
	})
}
