package root

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/window"
)

// roomy is a bound on what is unkept that no test reaches.
const roomy = 1 << 30

// queueOf returns a queue whose window of calls starts at size, and may grow to calls.
func queueOf(size int64, calls int, maxUnkept int64) *queue {
	q := newQueue(Config{Scheduler: Goroutines{}, Spec: &job.Spec{StorageCalls: calls}, MaxUnkept: maxUnkept})
	q.calls.Min = size
	return q
}

// take waits for a turn, and returns nil if ctx ends first.
func take(ctx context.Context, q *queue, u item.Urgency, key item.Key) *turn {
	t := &turn{key: key, urgency: u}
	if q.enter(ctx, "/", t) != nil {
		return nil
	}
	return t
}

func TestDemandGoesFirstAndThenTheOldest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := queueOf(1, 1, roomy)
		first := take(t.Context(), q, item.Idle, item.EntryOf("/f"))

		var served []int
		quitter, quit := context.WithCancel(t.Context())
		for i, u := range []item.Urgency{item.Idle, item.Ahead, item.Demand, item.Demand, item.Demand} {
			ctx := t.Context()
			if i == 3 {
				ctx = quitter
			}
			go func() {
				if turn := take(ctx, q, u, item.EntryOf("/f")); turn != nil {
					served = append(served, i)
					turn.leave()
				}
			}()
			synctest.Wait()
		}
		quit()
		synctest.Wait()
		first.leave()
		synctest.Wait()
		require.Equal(t, []int{2, 4, 1, 0}, served)
	})
}

// fill has 40 fetches enter q and stay, and returns how many were admitted.
func fill(t *testing.T, q *queue, u item.Urgency, l resource) int {
	const fetches = 40
	before := q.length()
	for range fetches {
		go take(t.Context(), q, u, map[resource]item.Key{operations: item.EntryOf("/f"), bandwidth: item.ChunkOf("/f", 0)}[l])
	}
	synctest.Wait()
	return fetches - (q.length() - before)
}

func TestFetchingAheadLeavesRoomForDemand(t *testing.T) {
	for size, want := range map[int64][2]int{8: {8, 7}, 32: {28, 4}} {
		synctest.Test(t, func(t *testing.T) {
			q := queueOf(size, 32, roomy)
			q.reads.Min = 32
			require.Equal(t, want[0], fill(t, q, item.Ahead, bandwidth))
			require.Zero(t, fill(t, q, item.Idle, operations))
			require.Equal(t, want[1], fill(t, q, item.Demand, operations))
		})
	}
}

// Busy cores make stats late too, and a saved stack has no lookups to protect.
func TestLateStatsHoldEarlyInputBackOnlyWhileRanksLookNamesUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := queueOf(12, 32, roomy)
		q.mount("/").spare = window.New(window.Config{Min: 1, Max: 1})
		take(t.Context(), q, item.Demand, item.EntryOf("/f")).leave()
		require.Equal(t, 1, fill(t, q, filler, bandwidth))
		waiting := q.length()
		time.Sleep(turnTimeout)
		require.Equal(t, 11, waiting-q.length())
	})
}

func TestSlowChunksDoNotKeepSmallItemsFromStorage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := queueOf(20, 32, roomy)
		require.Equal(t, 12, fill(t, q, item.Idle, bandwidth))
		require.Equal(t, 8, fill(t, q, item.Idle, operations))
	})
}

func TestTheRootYieldsToAQueueAtStorageButNotToOneOnItsOwnUplink(t *testing.T) {
	const late = 10 * time.Millisecond
	for uplink, want := range map[time.Duration]int{0: 1, late: 28} {
		synctest.Test(t, func(t *testing.T) {
			q := queueOf(1, 32, roomy)
			q.timedStat("/", time.Millisecond, 0)
			ctx, stop := context.WithCancel(t.Context())
			var readers sync.WaitGroup
			defer readers.Wait()
			defer stop()
			for range 40 {
				readers.Go(func() {
					for ctx.Err() == nil {
						if turn := take(ctx, q, item.Ahead, small); turn != nil {
							time.Sleep(late)
							q.timedStat("/", late, uplink)
							turn.leave()
						}
					}
				})
			}
			time.Sleep(time.Second + late/2)
			require.Equal(t, want, 40-q.length())
		})
	}
}

func TestCallsThatHangHoldOthersUpOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := queueOf(1, job.DefaultStorageCalls, roomy)
		take(t.Context(), q, item.Idle, small)
		for _, u := range []item.Urgency{item.Idle, item.Demand, item.Demand, item.Idle} {
			began := time.Now()
			take(t.Context(), q, u, small)
			require.Less(t, time.Since(began), 2*turnTimeout)
		}
		for _, u := range []item.Urgency{item.Idle, item.Demand, item.Demand} {
			fill(t, q, u, operations)
		}
		time.Sleep(time.Minute)
		require.Equal(t, 5+3*40-mostForced, q.length(), "an outage takes no more grants than that")
	})
}

func TestReadsOfOneFileAreAdmittedTogetherAndNoneIsPassedOverForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := queueOf(1, 1, roomy)
		first := take(t.Context(), q, item.Demand, item.EntryOf("/f"))
		served := ""
		for i := range uint32(2 * (batchSize + 2)) {
			name := "ab"[i%2 : i%2+1]
			go func() {
				defer take(t.Context(), q, item.Demand, item.ChunkOf("/"+name, i)).leave()
				served += name
			}()
			synctest.Wait()
		}
		first.leave()
		synctest.Wait()
		require.Equal(t, strings.Repeat("a", batchSize)+strings.Repeat("b", batchSize)+"aabb", served)
	})
}

// Each letter is a read of that file, and a capital is a demand.
func TestADemandLetsABatchEndUnlessStorageIsSlowOrItHasNoCompany(t *testing.T) {
	for _, c := range []struct {
		asked  string
		waited time.Duration
		want   string
	}{
		{"ababBA", 0, "BbbAaa"},
		{"ababBA", turnTimeout, "BAaabb"},
		{"bbBA", 0, "BAbb"},
		{"bbBaB", 0, "BBbba"},
	} {
		synctest.Test(t, func(t *testing.T) {
			q := queueOf(1, 1, roomy)
			first := take(t.Context(), q, item.Demand, item.EntryOf("/f"))
			served := ""
			for i, name := range strings.Split(c.asked, "") {
				file, u := strings.ToLower(name), item.Demand
				if file == name {
					u = item.Ahead
				}
				go func() {
					defer take(t.Context(), q, u, item.ChunkOf("/"+file, uint32(i))).leave()
					served += name
				}()
				synctest.Wait()
			}
			time.Sleep(c.waited)
			first.leave()
			synctest.Wait()
			require.Equal(t, c.want, served)
		})
	}
}

func TestChunksOfOneRequestAreAdmittedAsOneCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := queueOf(1, 1, roomy)
		first := take(t.Context(), q, item.Demand, small)
		admitted := make(chan *turn, 8)
		for _, i := range []uint32{0, 4, 5, 1, 7} {
			turn := &turn{key: item.ChunkOf("/f", i), urgency: item.Idle, request: request{"/f", i / 4, 4}}
			if i == 5 {
				turn.urgency = item.Demand
			}
			go func() {
				if q.enter(t.Context(), "/", turn) == nil {
					admitted <- turn
				}
			}()
			synctest.Wait()
		}
		first.leave()
		synctest.Wait()
		require.Len(t, admitted, 3)
		for range 3 {
			turn := <-admitted
			require.GreaterOrEqual(t, turn.key.Index, uint32(4))
			require.NotNil(t, turn.Part())
		}
	})
}

func TestOnlyAGuessWaitsForTheRestOfItsRequest(t *testing.T) {
	for u, want := range map[item.Urgency]time.Duration{item.Demand: 0, item.Ahead: mergeWait} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			require.NoError(t, queueOf(1, 1, roomy).enter(t.Context(), "/", &turn{key: chunk, urgency: u, request: request{chunk.Path, 0, 4}}))
			require.Equal(t, want, time.Since(began))
		})
	}
}

func TestNothingIsReadWhileTheRootIsTooFarAheadOfTheReplicas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := queueOf(32, 32, 16*item.ChunkSize)
		q.unkeptItem(14 * item.ChunkSize)
		require.Zero(t, fill(t, q, item.Ahead, bandwidth))
		more := q.unkeptItem(2 * item.ChunkSize)
		require.Zero(t, fill(t, q, item.Demand, operations))
		before := q.length()
		more()
		require.Equal(t, 32, before-q.length())
	})
}

func TestIdleChunksMayBeAsManyAsReplicasConfirmInASecond(t *testing.T) {
	for perSecond, want := range map[int]int{4: 8, 70: 70, 1000: 112} {
		synctest.Test(t, func(t *testing.T) {
			q := queueOf(1, 1, 128<<20)
			var unkept []func()
			for range 10 * perSecond {
				for q.replicasHaveRoom(&turn{urgency: item.Idle, fs: q.mount("/")}) {
					unkept = append(unkept, q.unkeptItem(item.ChunkSize))
				}
				time.Sleep(time.Second / time.Duration(perSecond))
				unkept[0]()
				unkept = unkept[1:]
			}
			require.InDelta(t, want, len(unkept), 1)
			require.True(t, q.replicasHaveRoom(&turn{urgency: item.Demand}))
		})
	}
}

func TestASmallCacheDoesNotKeepReadsFromSharingAStat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := queueOf(32, 32, item.MaxSealed)
		q.reads.Min = 32
		require.Equal(t, fewReads+1, fill(t, q, item.Ahead, bandwidth))
		require.Equal(t, 32-fewReads-1, fill(t, q, item.Demand, bandwidth))
	})
}

// One fetch at a time takes a millisecond, and its preparation takes 20.
func TestFetchesPrepareInTimeButNotFarAhead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fetches = 1000
		q := queueOf(1, 1, roomy)
		var (
			all                  sync.WaitGroup
			late, begun, longest atomic.Int64
		)
		for range fetches {
			all.Go(func() {
				var ready atomic.Bool
				turn := &turn{key: small, urgency: item.Demand, prepare: func() {
					begun.Add(1)
					time.Sleep(20 * time.Millisecond)
					ready.Store(true)
				}}
				_ = q.enter(t.Context(), "/", turn)
				defer turn.leave()
				if !ready.Load() {
					late.Add(1)
				}
				longest.Store(max(longest.Load(), begun.Add(-1)))
				time.Sleep(time.Millisecond)
			})
		}
		all.Wait()
		require.Less(t, late.Load(), int64(50))
		require.Less(t, longest.Load(), int64(50))
	})
}

// Any number of guesses hang, and a crowd of ranks keeps asking for one kind of item.
func TestADemandOfEitherKindIsServedInBoundedTime(t *testing.T) {
	for _, hung := range []int{0, 40, 100, 300} {
		for _, keys := range [][2]item.Key{{small, small}, {small, chunk}, {chunk, small}, {chunk, chunk}} {
			synctest.Test(t, func(t *testing.T) {
				q := queueOf(job.DefaultStorageCalls, job.DefaultStorageCalls, roomy)
				q.reads.Min = job.DefaultStorageCalls
				ctx, stop := context.WithTimeout(t.Context(), 10*time.Second)
				var others sync.WaitGroup
				defer others.Wait()
				defer stop()
				slow := take(ctx, q, item.Ahead, keys[0])
				for range hung {
					others.Go(func() { take(ctx, q, item.Ahead, keys[0]) })
				}
				synctest.Wait()
				q.change(func(now time.Time) { // the windows have shrunk since
					for _, w := range []*window.Window{slow.fs.calls, slow.fs.reads} {
						used := w.Used()
						w.Min = 1
						*w = *window.New(w.Config)
						w.Begin(used, now)
					}
				})
				for range 300 {
					others.Go(func() {
						for ctx.Err() == nil {
							if turn := take(ctx, q, item.Demand, keys[1]); turn != nil {
								time.Sleep(400 * time.Millisecond)
								turn.leave()
							}
						}
					})
				}
				time.Sleep(3 * time.Second)
				for _, key := range []item.Key{small, chunk} {
					require.NotNil(t, take(ctx, q, item.Demand, key), "%v, with %d of %v hung and a crowd for %v", key, hung, keys[0], keys[1])
				}
			})
		}
	}
}

func TestGuessesGoOnPastCallsThatHangWhileStorageAnswersOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := queueOf(40, 64, roomy)
		require.Equal(t, 40, fill(t, q, item.Ahead, operations))
		time.Sleep(hangTime)
		take(t.Context(), q, item.Demand, small).leave()
		require.Equal(t, 16, fill(t, q, item.Ahead, operations))
		require.Equal(t, 8, fill(t, q, item.Demand, operations))
	})
}

func TestAReadCountsTowardsTheMostCallsUntilItIsValidated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := queueOf(2, 2, roomy)
		take(t.Context(), q, item.Demand, chunk).ReadEnded()
		require.Equal(t, 1, fill(t, q, item.Demand, bandwidth))
	})
}
