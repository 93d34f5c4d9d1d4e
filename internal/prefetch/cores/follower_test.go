package cores

import (
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == Command {
		_ = Spin()
		return
	}
	m.Run()
}

func TestTheReaderPollsOnlyWhileOneThreadSearches(t *testing.T) {
	e := Follower{MayPoll: true}
	const nobody = 1 << 30
	polls := func(lookups int, by func(i int) uint32, found bool) (n int) {
		for i := range lookups {
			e.Note(by(i), false, true)
			polled := false
			if e.Await(new(Seat), func() bool { polled = true; return found }); polled {
				n++
			}
		}
		return n
	}
	one := func(int) uint32 { return nobody }
	assert.Zero(t, polls(100, func(i int) uint32 { return uint32(nobody + i%2) }, true))
	assert.Equal(t, 100, polls(searchLength-1+100, one, true))
	polls(longestSearch, one, false)
	assert.Equal(t, 10, polls(10*searchLength, one, false), "its misses are far apart")
	for range 100 {
		e.Note(nobody, false, true)
		e.Note(nobody, false, false)
	}
	assert.Less(t, e.lead, searchLength, "it finds as many as it misses")
	e.MayPoll = false
	assert.Zero(t, polls(100, one, true))
}

// rankOn starts a process that may run on so many of this one's cores.
func rankOn(t *testing.T, count int) (thread uint32, cores unix.CPUSet) {
	if ownCores.Count() < count {
		t.Skipf("it takes %d cores", count)
	}
	for _, core := range slices.Collect(each(ownCores))[:count] {
		cores.Set(core)
	}
	var seat Seat
	seat.take(&cores)
	defer seat.Leave()
	rank := exec.CommandContext(t.Context(), "sleep", "600")
	require.NoError(t, rank.Start())
	t.Cleanup(func() { _ = rank.Wait() })
	return uint32(rank.Process.Pid), cores
}

func miss(e *Follower, reader *Seat, thread uint32, times int) {
	for range times {
		e.Note(thread, false, true)
		e.Await(reader, func() bool { return true })
	}
}

func TestTheReaderSitsBesideABoundSearcherAndMovesNobodyElse(t *testing.T) {
	rank, bound := rankOn(t, 1)
	var e Follower
	var reader Seat
	miss(&e, &reader, rank, searchLength)
	assert.Equal(t, bound, coresOf(0))
	thread := unix.Gettid()
	miss(&e, &reader, uint32(thread), 1)
	assert.Equal(t, ownCores, coresOf(thread))
	assert.Equal(t, bound, coresOf(int(rank)))
}

func (b *board) awakeCores() (cores unix.CPUSet) {
	for core := range b.awake {
		if b.awake[core].Load() == 1 {
			cores.Set(core)
		}
	}
	return cores
}

func TestAnUnboundSearchersOtherCoreIsKeptAwakeOnlyWhileItSearches(t *testing.T) {
	rank, cores := rankOn(t, 2)
	e := Follower{Spinners: NewSpinners("/", func() int { return 1 })}
	b, err := e.Spinners.board()
	require.NoError(t, err)
	var reader Seat
	defer reader.Leave()
	for began, both := time.Now(), (unix.CPUSet{}); both != cores; {
		require.Less(t, time.Since(began), time.Minute)
		miss(&e, &reader, rank, 1)
		both = b.awakeCores()
		for core := range each(coresOf(0)) {
			both.Set(core)
		}
		if !reader.taken {
			both.Zero()
		}
	}
	assert.Equal(t, cores, coresOf(int(rank)))
	// Only a spinner clears its word, as it goes to sleep.
	require.Eventually(t, func() bool { return e.Spinners.thread.Load() == 0 && b.awakeCores() == unix.CPUSet{} }, time.Minute, time.Millisecond)
	e.Await(&reader, nil)
	assert.False(t, reader.taken)
}

func TestNoMoreCoresAreKeptAwakeThanThereAreRanks(t *testing.T) {
	rank, cores := rankOn(t, 3)
	for ranks, awake := range []int{0, 0, 2, 2} {
		b, s := new(board), NewSpinners("/", func() int { return ranks })
		s.board = func() (*board, error) { return b, nil }
		s.keepAwake(rank, cores)
		assert.Equal(t, awake, new(b.awakeCores()).Count(), "%d ranks", ranks)
	}
}
