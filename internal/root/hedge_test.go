package root

import (
	"context"
	"errors"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/ledger"
	"kestrel.example/treecache/internal/root/queue"
)

func TestAHedgeIsCountedAndItsReadIsHandedIn(t *testing.T) {
	withRoot(t, []item.Key{large}, func(f *fake) {
		f.lose(chunk, 1)
		granted, err := f.root.GrantHedge(f.Context(), chunk, 3*time.Second)
		require.NoError(f, err)
		late, _, err := f.root.Hedge(f.Context(), chunk, granted)
		require.NoError(f, err)
		assert.False(f, f.Has(chunk))
		require.NoError(f, f.root.HandIn(f.Context(), *late))
		require.NoError(f, f.demand(chunk))
		f.hasDone("grant", "read")
	})
}

func TestAHedgeWithNoGrantReadsNoContent(t *testing.T) {
	withRoot(t, []item.Key{small}, func(f *fake) {
		granted, err := f.root.GrantHedge(f.Context(), small, 3*time.Second)
		require.NoError(f, err)
		late, _, err := f.root.Hedge(f.Context(), small, granted)
		require.NoError(f, err)
		assert.Nil(f, late)
		f.hasDone("probe")
	})
}

func TestAHedgeStakesALastFetchOnlyLateAndOnlyForContent(t *testing.T) {
	withRoot(t, []item.Key{large, item.EntryOf("/d/sub")}, func(f *fake) {
		for key, may := range map[item.Key]bool{chunk: true, small: true, item.ListingOf("/d/sub", 0): false, item.EntryOf("/d/sub/absent"): false} {
			f.lose(key, 2)
			_, err := f.root.GrantHedge(f.Context(), key, 16*time.Second)
			require.ErrorIs(f, err, ErrUnwanted, "storage itself may be failing")
			_, err = f.root.GrantHedge(f.Context(), key, 18*time.Second)
			assert.Equal(f, may, err == nil, key)
		}
		_, err := f.root.GrantHedge(f.Context(), piece, time.Hour)
		assert.ErrorIs(f, err, ErrUnwanted, "its chunk has had all three")
	})
}

func TestARootWhoseReadsFailLeavesAHedgeTimeForTheLastFetch(t *testing.T) {
	withRoot(t, []item.Key{large}, func(f *fake) {
		f.root.Spec.Nodes[1].Host = "another"
		f.lose(chunk, 2)
		began := time.Now()
		time.Sleep(5 * time.Second)
		require.NoError(f, f.root.fetch(f.Context(), &fetch{key: chunk, urgency: item.Demand, failedSince: began}))
		assert.Equal(f, 20*time.Second, time.Since(began).Round(time.Second))
	})
}

func TestLastFetchesThatArePutOffHoldUpNoOther(t *testing.T) {
	withRoot(t, []item.Key{large}, func(f *fake) {
		f.root.Spec.Nodes[1].Host = "another"
		failed := time.Now()
		var putOff sync.WaitGroup
		defer putOff.Wait()
		for i := range 2 * f.root.Spec.StorageCalls {
			key := item.ChunkOf(large.Path, uint32(i))
			f.lose(key, 2)
			putOff.Go(func() {
				assert.NoError(f, f.root.fetch(f.Context(), &fetch{key: key, urgency: item.Demand, failedSince: failed}))
				assert.GreaterOrEqual(f, time.Since(failed), f.root.lastFetchWait())
			})
		}
		time.Sleep(time.Second)
		began := time.Now()
		require.NoError(f, f.demand(item.ChunkOf(large.Path, largeChunks-1)))
		assert.Less(f, time.Since(began), time.Second)
	})
}

// deposedAt is a ledger that leads until then.
type deposedAt struct {
	*fake
	at time.Time
}

func (l deposedAt) Leading() bool { return time.Now().Before(l.at) }

func TestAFormerRootsLateReadIsNotThrownAway(t *testing.T) {
	withRoot(t, []item.Key{large}, func(f *fake) {
		f.hang, f.root.Ledger = 9*time.Second, deposedAt{f, time.Now().Add(4 * time.Second)}
		err := f.demand(chunk)
		require.ErrorIs(f, err, ledger.ErrNotLeader)
		late, _ := errors.AsType[*LateRead](err)
		assert.Equal(f, chunk, late.Key)
		assert.Len(f, late.Answer.Body, item.ChunkSize)
	})
}

func TestWhatIsHandedInMustMatchTheFirstFetch(t *testing.T) {
	withRoot(t, []item.Key{large}, func(f *fake) {
		f.root.Spec.Instant = time.Now()
		fresh := item.Entry{Mode: syscall.S_IFREG, Size: 1, Inline: true}
		fresh.Ctime.Sec = time.Now().Unix()
		for _, body := range []string{"a", "b"} {
			require.NoError(f, f.root.HandIn(f.Context(), LateRead{small, answer{Meta: fresh.Append(nil), Body: []byte(body)}}))
		}
		got, _ := f.Read(small)
		assert.Equal(f, syscall.ESTALE, got.Errno)
	})
}

func TestTheLastFetchOfAFailedGuessIsOfferedToAnotherNode(t *testing.T) {
	for _, pause := range []time.Duration{2 * time.Second, time.Minute} {
		withRoot(t, []item.Key{large}, func(f *fake) {
			f.root.Spec.Nodes[1].Host = "another"
			f.lose(chunk, 2)
			guess := &fetch{key: chunk, urgency: item.Ahead, turn: &turn{Call: queue.Call{Admitted: time.Now()}}}
			require.ErrorIs(f, f.root.awaitNextFetch(guess), ErrUnwanted)
			time.Sleep(pause)
			var rank sync.WaitGroup
			defer rank.Wait()
			rank.Go(func() { assert.NoError(f, f.demand(chunk)) })
			const waited = 4 * time.Second
			time.Sleep(waited)
			assert.Equal(f, []item.Key{chunk}, f.root.PutOff())
			assert.True(f, f.root.MayHedge(chunk, waited))
		})
	}
}

// overwritten is storage whose files have changed.
type overwritten struct{ *fake }

func (overwritten) Validate(context.Context, item.Key, item.Entry) (item.Answer, error) {
	return stale, nil
}

func TestAChangeShowsThoughAHedgeHasTakenTheLastFetch(t *testing.T) {
	withRoot(t, []item.Key{large}, func(f *fake) {
		f.lose(chunk, 3)
		f.root.Storage = overwritten{f}
		require.NoError(f, f.demand(chunk))
		got, _ := f.Read(chunk)
		assert.Equal(f, syscall.ESTALE, got.Errno)
	})
}
