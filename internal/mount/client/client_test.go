package client

import (
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/cache/protocol"
	"kestrel.example/treecache/internal/cache/store"
	"kestrel.example/treecache/internal/cache/transport/link"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/view"
)

var key = item.ChunkOf("/file", 0)

// A fixture is a Client on a virtual clock. The test plays its cache process.
const patience = 25 * time.Second

type fixture struct {
	*Client
	t       *testing.T
	store   *store.Store
	process *link.Link
	wants   chan protocol.Want
}

func withClient(t *testing.T, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		local := job.Local{Spec: &job.Spec{}, Dir: job.Dir(t.TempDir()), CacheSize: store.MinSize}
		file, err := store.NewArena(store.MinSize, store.MinSize)
		require.NoError(t, err)
		defer file.Close()
		s, err := store.Open(local, file)
		require.NoError(t, err)
		f := &fixture{
			Client: &Client{cache: s.Reader, recent: newRecentReads(0), salt: local.Spec.Key.Salt(), patience: patience, waits: map[item.ID]*wait{}},
			t:      t, store: s, wants: make(chan protocol.Want, 2*maxWaits),
		}
		f.connect()
		test(t, f)
	})
}

func (f *fixture) connect() {
	near, far := net.Pipe()
	l, process := link.New(f.t.Context(), near), link.New(f.t.Context(), far)
	go func() { _ = l.Serve(f.handle) }()
	go func() {
		_ = process.Serve(func(_ *link.Link, m link.Message) error {
			if w, err := protocol.ReadWant(m.Body, 100); err == nil {
				f.wants <- w
			}
			return nil
		})
	}()
	f.process = process
	f.replay(l)
}

// asked returns the wants that have come since it was last called.
func (f *fixture) asked() (wants []protocol.Want) {
	synctest.Wait()
	for len(f.wants) > 0 {
		wants = append(wants, <-f.wants)
	}
	return wants
}

func (f *fixture) deliver() {
	f.store.Put(f.salt.ID(key), f.salt.Seal(nil, f.salt.ID(key), item.Answer{Body: []byte("x")}))
	f.process.Send(protocol.OpReady, protocol.EncodeID(f.salt.ID(key)))
}

// rank starts a read, and returns once it has ended or waits.
func (f *fixture) rank() <-chan error {
	outcome := make(chan error, 1)
	go func() { outcome <- f.ReadAt(f.t.Context(), key, make([]byte, 1), 0) }()
	synctest.Wait()
	return outcome
}

var demand = protocol.Want{Key: key, Need: protocol.Demand}

func TestRanksShareOneRequestAndThenNeedNone(t *testing.T) {
	withClient(t, func(t *testing.T, f *fixture) {
		first, second := f.rank(), f.rank()
		require.Equal(t, []protocol.Want{demand}, f.asked())
		f.deliver()
		require.NoError(t, errors.Join(<-first, <-second, <-f.rank()))
		require.Empty(t, f.asked())
	})
}

func TestARankIsNotFailedWithTheGuessThatItHasJoined(t *testing.T) {
	withClient(t, func(t *testing.T, f *fixture) {
		f.Prefetch(key)
		outcome := f.rank()
		require.Len(t, f.asked(), 2)
		f.process.Send(protocol.OpFail, (&protocol.Fail{ID: f.salt.ID(key), Scope: protocol.Unwanted}).Encode())
		require.Equal(t, []protocol.Want{{Key: key, Need: protocol.Demand | protocol.Ahead}}, f.asked())
		f.deliver()
		require.NoError(t, <-outcome)
	})
}

func TestTheDeadlineRunsFromTheFirstWaiterAndThenReadsFailAtOnce(t *testing.T) {
	withClient(t, func(t *testing.T, f *fixture) {
		f.Prefetch(key)
		time.Sleep(time.Minute) // no rank is waiting yet
		began := time.Now()
		first := f.rank()
		time.Sleep(patience / 2)
		require.ErrorContains(t, <-f.rank(), "did not arrive in time")
		require.Equal(t, patience, time.Since(began))
		require.Error(t, <-first)
		require.Error(t, <-f.rank())
		require.Equal(t, patience, time.Since(began))

		f.deliver()
		require.NoError(t, <-f.rank())
	})
}

func TestACallThatComesAfterTheFirstWaitersDeadlineHasItsOwn(t *testing.T) {
	withClient(t, func(t *testing.T, f *fixture) {
		require.Error(t, <-f.rank())
		time.Sleep(patience / 6)
		began := time.Now()
		require.Error(t, <-f.rank())
		require.Zero(t, time.Since(began), "it may be the same call")

		time.Sleep(patience / 6)
		later := f.rank()
		f.deliver()
		require.NoError(t, <-later)
	})
}

func TestAFailureIsRememberedOnlyForAMoment(t *testing.T) {
	withClient(t, func(t *testing.T, f *fixture) {
		first := f.rank()
		f.process.Send(protocol.OpFail, (&protocol.Fail{ID: f.salt.ID(key), Reason: "storage is away"}).Encode())
		require.EqualError(t, <-first, "storage is away")
		require.EqualError(t, <-f.rank(), "storage is away")
		require.Len(t, f.asked(), 1)

		time.Sleep(2 * rememberFailure)
		later := f.rank()
		require.Len(t, f.asked(), 1)
		f.deliver()
		require.NoError(t, <-later)
	})
}

func TestARestartedCacheProcessIsAskedAgain(t *testing.T) {
	withClient(t, func(t *testing.T, f *fixture) {
		waiting := f.rank()
		require.Len(t, f.asked(), 1)
		f.process.Close(errors.New("killed"))
		f.connect()
		require.Equal(t, []protocol.Want{demand}, f.asked())
		f.deliver()
		require.NoError(t, <-waiting)
	})
}

func TestAnItemThatIsEvictedBeforeItIsReadIsAskedForAgain(t *testing.T) {
	withClient(t, func(t *testing.T, f *fixture) {
		waiting := f.rank()
		f.process.Send(protocol.OpReady, protocol.EncodeID(f.salt.ID(key)))
		require.Equal(t, []protocol.Want{demand, demand}, f.asked())
		f.deliver()
		require.NoError(t, <-waiting)
	})
}

func TestPrefetchesAreBoundedAndARankHurriesOne(t *testing.T) {
	withClient(t, func(t *testing.T, f *fixture) {
		for i := range uint32(2 * maxWaits) {
			f.Prefetch(item.ChunkOf(key.Path, i))
		}
		require.Len(t, f.asked(), maxWaits)
		f.rank()
		require.Equal(t, []protocol.Want{{Key: key, Need: protocol.Demand | protocol.Ahead, Repeat: true}}, f.asked())
	})
}

func TestALateItemIsBlamedOnALostRootOnlyWhileItIsLost(t *testing.T) {
	withClient(t, func(t *testing.T, f *fixture) {
		waiting := f.rank()
		time.Sleep(patience - time.Second)
		f.process.Send(protocol.OpStranded, protocol.Stranded{Node: 7}.Encode())
		err := <-waiting
		require.ErrorContains(t, err, "node 7 can find no root")
		require.NotContains(t, err.Error(), "storage")
		time.Sleep(protocol.StrandedLasts)
		require.ErrorContains(t, <-f.rank(), "storage is stalled")
	})
}

func TestANodeWhoseStartWasRefusedDoesNotWaitForANewRoot(t *testing.T) {
	withClient(t, func(t *testing.T, f *fixture) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		for _, at := range []time.Duration{time.Minute, 3 * time.Minute} {
			time.AfterFunc(at, func() { f.process.Send(protocol.OpStranded, protocol.Stranded{}.Encode()) })
		}
		time.AfterFunc(2*time.Minute, func() {
			f.process.Send(protocol.OpFail, (&protocol.Fail{ID: f.salt.ID(item.Open), Reason: "plan a new job"}).Encode())
		})
		_, err := f.AwaitOpen(ctx)
		require.ErrorContains(t, err, "plan a new job")
	})
}

func TestOnlyAReaderWithNoOtherSourceWaitsForAnItemThatIsOutOfReach(t *testing.T) {
	withClient(t, func(t *testing.T, f *fixture) {
		refuse := func() {
			for range f.asked() {
				f.process.Send(protocol.OpFail, (&protocol.Fail{ID: f.salt.ID(key), Reason: item.ErrOutOfReach.Error()}).Encode())
			}
			time.Sleep(100 * time.Millisecond)
		}
		outcome, began := f.rank(), time.Now()
		refuse()
		require.ErrorIs(t, f.ReadAt(context.WithValue(t.Context(), view.OtherSourceKey{}, true), key, nil, 0), item.ErrOutOfReach)
		require.Less(t, time.Since(began), time.Second)
		for len(outcome) == 0 {
			refuse()
		}
		require.Error(t, <-outcome)
		require.InDelta(t, patience, time.Since(began), float64(time.Second))

		refuse()
		time.Sleep(2 * rememberFailure)
		outcome = f.rank()
		refuse()
		time.Sleep(2 * rememberFailure)
		f.deliver()
		require.NoError(t, <-outcome)
	})
}

func TestAReadOfWhatIsAtHandAsksForNothing(t *testing.T) {
	withClient(t, func(t *testing.T, f *fixture) {
		atHand := context.WithValue(t.Context(), view.AtHandKey{}, true)
		require.Error(t, f.ReadAt(atHand, key, nil, 0))
		require.Empty(t, f.asked())
		f.deliver()
		require.NoError(t, f.ReadAt(atHand, key, nil, 0))
	})
}
