package queue

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/storage"
	"kestrel.example/treecache/internal/window"
)

// roomy is a bound on what is unkept that no test reaches.
const roomy = 1 << 30

var small, chunk = item.EntryOf("/d/small"), item.ChunkOf("/d/large", 0)

// A world runs a queue on a clock of its own.
type world struct {
	*Queue
	now    time.Time
	events []event // in order of time
	timer  time.Time
	// onStart has what happens when a call is admitted, and started the calls that have been, in order.
	onStart map[*Call]func()
	started []*Call
	rounds  []Round
	// isDown says that probes fail. preparation is how long one takes, and prepared has the calls that are done with it.
	isDown      bool
	preparation time.Duration
	prepared    map[*Call]bool
}

type event struct {
	at time.Time
	do func()
}

// worldOf has a window of calls that starts at size, and may grow to calls.
func worldOf(size int64, calls int, maxUnkept int64) *world {
	w := &world{Queue: New(Config{Calls: calls, MaxUnkept: maxUnkept}), now: time.Unix(1e9, 0), onStart: map[*Call]func(){}, prepared: map[*Call]bool{}}
	w.calls.Min = size
	return w
}

func (w *world) after(d time.Duration, do func()) {
	at := w.now.Add(d)
	i, _ := slices.BinarySearchFunc(w.events, at.Add(1), func(e event, t time.Time) int { return e.at.Compare(t) })
	w.events = slices.Insert(w.events, i, event{at, do})
}

func (w *world) advance() {
	ready := w.Advance(w.now)
	w.rounds = append(w.rounds, ready.Rounds...)
	for _, c := range slices.Concat(ready.Start...) {
		w.started = append(w.started, c)
		if do := w.onStart[c]; do != nil {
			delete(w.onStart, c)
			w.after(0, do)
		}
	}
	for _, c := range ready.Prepare {
		w.prepared[c] = false
		w.after(w.preparation, func() { w.prepared[c] = true; c.Prepared() })
	}
	for _, point := range ready.Probe {
		w.after(0, func() { w.Probed(point, !w.isDown, w.now, w.now) })
	}
	if at := ready.WakeAt; !at.IsZero() && (!w.timer.After(w.now) || at.Before(w.timer)) {
		w.timer = at
		w.after(at.Sub(w.now), func() {})
	}
}

// pass lets d pass.
func (w *world) pass(d time.Duration) {
	end := w.now.Add(d)
	for w.advance(); len(w.events) > 0 && !w.events[0].at.After(end); w.advance() {
		e := w.events[0]
		w.events, w.now = w.events[1:], e.at
		e.do()
	}
	w.now = end
}

// add adds a call that stays.
func (w *world) add(u item.Urgency, key item.Key) *Call {
	return w.addCall(&Call{Key: key, Urgency: u})
}

func (w *world) addCall(c *Call) *Call {
	w.Add(c, w.now)
	w.advance()
	return c
}

// serve adds a call that storage answers in so long. It then leaves, and then is called.
func (w *world) serve(c *Call, takes time.Duration, then func()) *Call {
	w.onStart[c] = func() { w.after(takes, func() { w.Leave(c, w.now); then() }) }
	return w.addCall(c)
}

func (w *world) leave(c *Call) {
	w.Leave(c, w.now)
	w.pass(0)
}

// fill adds 40 calls that stay, and returns how many were admitted.
func (w *world) fill(u item.Urgency, key item.Key) int {
	before := len(w.started)
	for range 40 {
		w.add(u, key)
	}
	return len(w.started) - before
}

// waitFor passes time until c is admitted, and returns how long it has waited.
func (w *world) waitFor(t *testing.T, c *Call) time.Duration {
	for c.stage == waiting {
		require.Less(t, w.now.Sub(c.Joined), time.Minute)
		require.NotEmpty(t, w.events, "nothing will wake the queue")
		w.pass(w.events[0].at.Sub(w.now))
	}
	return c.Admitted.Sub(c.Joined)
}

func TestDemandGoesFirstAndThenTheOldest(t *testing.T) {
	w := worldOf(1, 1, roomy)
	first := w.add(item.Idle, small)
	var served []int
	var all []*Call
	for i, u := range []item.Urgency{item.Idle, item.Ahead, item.Demand, item.Demand, item.Demand, item.Idle} {
		all = append(all, w.serve(&Call{Key: small, Urgency: u}, 0, func() { served = append(served, i) }))
	}
	w.leave(all[3])
	all[5].Hurry(w.now)
	w.leave(first)
	require.Equal(t, []int{2, 4, 5, 1, 0}, served)
}

func TestFetchingAheadLeavesRoomForDemand(t *testing.T) {
	for size, want := range map[int64][2]int{8: {8, 7}, 32: {28, 4}} {
		w := worldOf(size, 32, roomy)
		w.reads.Min = 32
		require.Equal(t, want[0], w.fill(item.Ahead, chunk))
		require.Zero(t, w.fill(item.Idle, small))
		require.Equal(t, want[1], w.fill(item.Demand, small))
	}
}

// Busy cores make stats late too, and a saved stack has no lookups to protect.
func TestLateStatsHoldEarlyInputBackOnlyWhileRanksLookNamesUp(t *testing.T) {
	w := worldOf(12, 32, roomy)
	w.mount("").spare = window.New(window.Config{Min: 1, Max: 1})
	w.leave(w.add(item.Demand, small))
	require.Equal(t, 1, w.fill(Filler, chunk))
	waiting := w.Figures().Waiting
	w.pass(turnTimeout)
	require.Equal(t, 11, waiting-w.Figures().Waiting)
}

func TestSlowChunksDoNotKeepSmallItemsFromStorage(t *testing.T) {
	w := worldOf(20, 32, roomy)
	require.Equal(t, 12, w.fill(item.Idle, chunk))
	require.Equal(t, 8, w.fill(item.Idle, small))
}

func TestTheRootYieldsToAQueueAtStorageButNotToOneOnItsOwnUplink(t *testing.T) {
	const late = 10 * time.Millisecond
	for uplink, want := range map[time.Duration]int{0: 1, late: 28} {
		w := worldOf(1, 32, roomy)
		w.TimedStat("", time.Millisecond, 0, w.now)
		var ask func()
		ask = func() {
			c := &Call{Key: small, Urgency: item.Ahead}
			w.onStart[c] = func() {
				w.after(late, func() { w.TimedStat("", late, uplink, w.now); w.Leave(c, w.now); ask() })
			}
			w.addCall(c)
		}
		for range 40 {
			ask()
		}
		w.pass(time.Second + late/2)
		require.Equal(t, want, 40-w.Figures().Waiting)
	}
}

func TestARankPassesAFullWindowLaterWhereEveryAnswerIsSlow(t *testing.T) {
	for answer, want := range map[time.Duration]time.Duration{time.Millisecond: turnTimeout, 60 * time.Millisecond: 2 * turnTimeout, time.Second: longestTurnTimeout} {
		w := worldOf(1, 256, roomy)
		w.TimedStat("", answer, 0, w.now)
		w.add(item.Demand, small)
		assert.Equal(t, want, w.waitFor(t, w.add(item.Demand, small)))
	}
}

func TestCallsThatHangHoldOthersUpOnlyBriefly(t *testing.T) {
	w := worldOf(1, job.DefaultStorageCalls, roomy)
	w.isDown = true
	w.add(item.Idle, small)
	for _, u := range []item.Urgency{item.Idle, item.Demand, item.Demand, item.Idle} {
		require.Less(t, w.waitFor(t, w.add(u, small)), 2*turnTimeout)
	}
	for _, u := range []item.Urgency{item.Idle, item.Demand, item.Demand} {
		w.fill(u, small)
	}
	w.pass(time.Minute)
	require.Len(t, w.started, mostForced, "an outage takes no more grants than that")
}

func TestDemandsThatHangInOneDirectoryLeaveOthersTheirTurnHoweverManyTheyAre(t *testing.T) {
	w := worldOf(1, job.DefaultStorageCalls, roomy)
	for range 1000 {
		w.add(item.Demand, small)
	}
	healthy := w.add(item.Demand, item.EntryOf("/other/file"))
	assert.Less(t, w.waitFor(t, healthy), 5*hangTime)
	w.leave(healthy)
	w.pass(time.Minute)
	assert.Len(t, w.started, job.DefaultStorageCalls/16*15+1)
	assert.Zero(t, w.waitFor(t, w.add(item.Demand, item.EntryOf("/other/next"))))
}

func TestGuessesGoOnPastCallsThatHangWhileStorageAnswersOthers(t *testing.T) {
	w := worldOf(40, 64, roomy)
	require.Equal(t, 40, w.fill(item.Ahead, small))
	w.pass(hangTime)
	w.leave(w.add(item.Demand, small))
	require.Equal(t, 16, w.fill(item.Ahead, small))
	require.Equal(t, 8, w.fill(item.Demand, small))
}

func TestADirectorysStatsWaitForEachOtherUnlessARankWaits(t *testing.T) {
	w := worldOf(32, 32, roomy)
	stat := func(name string, u item.Urgency) *Call {
		return w.addCall(&Call{Key: item.StatOf(name), Urgency: u, Exclusive: true})
	}
	first, quitter, idle := stat("/a/1", item.Idle), stat("/a/2", item.Idle), stat("/a/3", item.Idle)
	other, ahead, demand := stat("/b/1", item.Idle), stat("/a/ahead", item.Ahead), stat("/a/demand", item.Demand)
	require.Equal(t, []*Call{first, other, demand}, w.started)
	for _, c := range []*Call{quitter, first, demand, other} {
		w.leave(c)
	}
	require.Equal(t, []*Call{ahead}, w.started[3:])
	w.leave(ahead)
	require.Equal(t, []*Call{ahead, idle}, w.started[3:])
	w.leave(idle)
	require.Empty(t, w.mount("").held)
}

func TestChecksLeaveRoomForContentAndGoByStoragesDistance(t *testing.T) {
	for _, c := range []struct {
		size      int64
		roundTrip time.Duration
		want      int
	}{{1, 0, 1}, {200, 0, 150}, {200, time.Millisecond / 4, 26}, {200, 20 * time.Millisecond, 150}} {
		for _, u := range []item.Urgency{item.Ahead, item.Demand} {
			w := worldOf(c.size, 256, roomy)
			w.RoundTrip = c.roundTrip
			for range 300 {
				w.addCall(&Call{Key: item.StatOf("/d/f"), Urgency: u, Check: true})
			}
			assert.Len(t, w.started, c.want, c)
		}
	}
}

// The large directory's checks take turns, and come first in one case and last in the other.
func TestChecksKeepStorageFullAndGoInOrderAroundALargeDirectory(t *testing.T) {
	const many, large, atOnce = 1000, 40, 24
	for _, from := range []int{0, many} {
		w := worldOf(32, 32, roomy)
		var ofLarge, others []*Call
		for i := range many + large {
			dir, list := fmt.Sprint("/", i), &others
			if from <= i && i < from+large {
				dir, list = "/large", &ofLarge
			}
			*list = append(*list, w.serve(&Call{Key: item.StatOf(dir + "/f"), Urgency: item.Ahead, Check: true, Exclusive: true}, time.Millisecond, func() {}))
		}
		began := w.now
		w.pass(time.Second)
		require.Len(t, w.started, many+large)
		assert.True(t, slices.IsSortedFunc(others, func(a, b *Call) int { return a.Admitted.Compare(b.Admitted) }))
		assert.LessOrEqual(t, others[many-1].Admitted.Sub(began), (many+large)/atOnce*time.Millisecond)
		for i := 1; i < large; i++ {
			assert.Equal(t, time.Millisecond, ofLarge[i].Admitted.Sub(ofLarge[i-1].Admitted))
		}
	}
}

func TestReadsOfOneFileAreAdmittedTogetherAndNoneIsPassedOverForLong(t *testing.T) {
	w := worldOf(1, 1, roomy)
	first, served := w.add(item.Demand, small), ""
	for i := range uint32(2 * (batchSize + 2)) {
		name := "ab"[i%2 : i%2+1]
		w.serve(&Call{Key: item.ChunkOf("/"+name, i)}, 0, func() { served += name })
	}
	w.leave(first)
	require.Equal(t, strings.Repeat("a", batchSize)+strings.Repeat("b", batchSize)+"aabb", served)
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
		w := worldOf(1, 1, roomy)
		first, served := w.add(item.Demand, small), ""
		for i, name := range strings.Split(c.asked, "") {
			file, u := strings.ToLower(name), item.Demand
			if file == name {
				u = item.Ahead
			}
			w.serve(&Call{Key: item.ChunkOf("/"+file, uint32(i)), Urgency: u}, 0, func() { served += name })
		}
		w.pass(c.waited)
		w.leave(first)
		require.Equal(t, c.want, served)
	}
}

func TestChunksOfOneRequestAreAdmittedAsOneCall(t *testing.T) {
	w := worldOf(1, 1, roomy)
	first, chunks := w.add(item.Demand, small), map[uint32]*Call{}
	for _, i := range []uint32{0, 4, 5, 1, 7} {
		chunks[i] = w.addCall(&Call{Key: item.ChunkOf("/f", i), Urgency: item.Idle, PerRequest: 4})
	}
	chunks[5].Hurry(w.now)
	w.Leave(first, w.now)
	start := w.Advance(w.now).Start
	require.Len(t, start, 1)
	require.ElementsMatch(t, []*Call{chunks[4], chunks[5], chunks[7]}, start[0])
}

func TestOnlyAGuessWaitsForTheRestOfItsRequest(t *testing.T) {
	for u, want := range map[item.Urgency]time.Duration{item.Demand: 0, item.Ahead: mergeWait} {
		w := worldOf(1, 1, roomy)
		require.Equal(t, want, w.waitFor(t, w.addCall(&Call{Key: chunk, Urgency: u, PerRequest: 4})))
	}
}

func TestNothingIsReadWhileTheRootIsTooFarAheadOfTheReplicas(t *testing.T) {
	w := worldOf(32, 32, 16*item.ChunkSize)
	w.Sent(14*item.ChunkSize, w.now)
	require.Zero(t, w.fill(item.Ahead, chunk))
	w.Sent(2*item.ChunkSize, w.now)
	require.Zero(t, w.fill(item.Demand, small))
	w.Kept(2*item.ChunkSize, w.now)
	w.advance()
	require.Len(t, w.started, 32)
}

func TestIdleChunksMayBeAsManyAsReplicasConfirmInASecond(t *testing.T) {
	for perSecond, want := range map[int]int{4: 8, 70: 70, 1000: 112} {
		w, unkept := worldOf(1, 1, 128<<20), 0
		for range 10 * perSecond {
			for ; w.replicasHaveRoom(&Call{Urgency: item.Idle, mount: w.mount("")}); unkept++ {
				w.Sent(item.ChunkSize, w.now)
			}
			w.pass(time.Second / time.Duration(perSecond))
			w.Kept(item.ChunkSize, w.now)
			unkept--
		}
		require.InDelta(t, want, unkept, 1)
		require.True(t, w.replicasHaveRoom(&Call{Urgency: item.Demand}))
	}
}

func TestASmallCacheDoesNotKeepReadsFromSharingAStat(t *testing.T) {
	w := worldOf(32, 32, item.MaxSealed)
	w.reads.Min = 32
	require.Equal(t, fewReads+1, w.fill(item.Ahead, chunk))
	require.Equal(t, 32-fewReads-1, w.fill(item.Demand, chunk))
}

// One fetch at a time takes a millisecond, and its preparation takes 20.
func TestFetchesPrepareInTimeButNotFarAhead(t *testing.T) {
	w := worldOf(1, 1, roomy)
	w.preparation = 20 * time.Millisecond
	late, longest := 0, 0
	for range 1000 {
		c := &Call{Key: small}
		w.onStart[c] = func() {
			if !w.prepared[c] {
				late++
			}
			longest = max(longest, len(w.prepared)-len(w.started))
			w.after(time.Millisecond, func() { w.Leave(c, w.now) })
		}
		w.addCall(c)
	}
	w.pass(2 * time.Second)
	require.Len(t, w.started, 1000)
	require.Less(t, late, 50)
	require.Less(t, longest, 50)
}

// Any number of guesses hang, and a crowd of ranks keeps asking for one kind of item.
func TestADemandOfEitherKindIsServedInBoundedTime(t *testing.T) {
	for _, hung := range []int{0, 40, 100, 300} {
		for _, keys := range [][2]item.Key{{small, small}, {small, chunk}, {chunk, small}, {chunk, chunk}} {
			w := worldOf(job.DefaultStorageCalls, job.DefaultStorageCalls, roomy)
			w.reads.Min = job.DefaultStorageCalls
			for range 1 + hung {
				w.add(item.Ahead, keys[0])
			}
			for _, shrunk := range []*window.Window{w.mount("").calls, w.mount("").reads} {
				used := shrunk.Used()
				shrunk.Min = 1
				*shrunk = *window.New(shrunk.Config)
				shrunk.Begin(used, w.now)
			}
			var ask func()
			ask = func() { w.serve(&Call{Key: keys[1]}, 400*time.Millisecond, ask) }
			for range 300 {
				ask()
			}
			w.pass(3 * time.Second)
			waited := w.waitFor(t, w.add(item.Demand, small)) + w.waitFor(t, w.add(item.Demand, chunk))
			require.Less(t, waited, 7*time.Second, "with %d of %v hung and a crowd for %v", hung, keys[0], keys[1])
		}
	}
}

func TestAReadCountsTowardsTheMostCallsUntilItIsValidated(t *testing.T) {
	w := worldOf(2, 2, roomy)
	w.add(item.Demand, chunk).Answered(w.now)
	require.Equal(t, 1, w.fill(item.Demand, chunk))
}

func TestAnAnswerThatWaitsForItsRoundHoldsNoPlaceAndNotItsDirectory(t *testing.T) {
	w := worldOf(1, 1, roomy)
	var stats []*Call
	for i := range 3 {
		stats = append(stats, w.addCall(&Call{Key: item.StatOf(fmt.Sprint("/d/", i)), Urgency: item.Idle, Exclusive: true}))
	}
	for i, c := range stats {
		require.Equal(t, stats[:i+1], w.started)
		require.Empty(t, w.rounds)
		require.True(t, w.Gather(c, storage.Way{}, 0, w.now))
		w.advance()
	}
	require.Len(t, w.rounds, 1)
	require.Equal(t, stats, w.rounds[0].Calls)
}

func TestThePiecesOfAChunkAreOneCall(t *testing.T) {
	w := worldOf(32, 32, roomy)
	piece := func(offset, length int64) *Call { return w.add(item.Demand, item.RangeOf("/f", offset, length)) }
	require.Zero(t, w.waitFor(t, piece(0, item.MinPiece)))
	long := &Call{Mount: "/", Key: item.RangeOf("/f", 128<<10, 128<<10), Urgency: item.Demand}
	short := &Call{Mount: "/", Key: item.RangeOf("/f", 124<<10, 4<<10), Urgency: item.Demand}
	w.Add(long, w.now)
	require.Empty(t, w.Advance(w.now).Start)
	w.Add(short, w.now)
	require.Equal(t, [][]*Call{{long, short}}, w.Advance(w.now.Add(mergeWait)).Start)
}

func TestAPageWaitsForOthersOnlyWhileTheyComeTogether(t *testing.T) {
	w := worldOf(32, 32, roomy)
	page := func(chunk, n int64) *Call {
		return w.add(item.Demand, item.RangeOf("/f", chunk*item.ChunkSize+n*item.MinPiece, item.MinPiece))
	}
	require.Zero(t, w.waitFor(t, page(0, 0)))
	require.Equal(t, mergeWait, w.waitFor(t, page(0, 1)))
	together := []*Call{page(1, 0), page(1, 1), page(1, 2)}
	require.Equal(t, [][]*Call{together}, w.Advance(w.now.Add(mergeWait)).Start)
	require.Equal(t, mergeWait, w.waitFor(t, page(2, 0)))
	require.Zero(t, w.waitFor(t, page(3, 0)), "as after a page fault")
}
