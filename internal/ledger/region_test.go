package ledger

import (
	"bytes"
	"os"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// A fillable is a ledger's file in a file system that can run out of room.
type fillable struct {
	*os.File
	full bool
}

func newFillable(t *testing.T) *fillable {
	fd, err := unix.MemfdCreate("ledger", unix.MFD_CLOEXEC)
	require.NoError(t, err)
	f := &fillable{File: os.NewFile(uintptr(fd), "ledger")}
	t.Cleanup(func() { _ = f.Close() })
	require.NoError(t, Prepare(f.File, Voter))
	return f
}

// region is Map, for a new process.
func (f *fillable) region(t *testing.T) Region {
	region, err := Map(f.File)
	require.NoError(t, err)
	m := region.(*mapping)
	t.Cleanup(func() { _ = unix.Munmap(m.shared[:maxRegion]) })
	allocate := m.allocate
	m.allocate = func(from, to int) error {
		if f.full {
			return syscall.ENOSPC
		}
		return allocate(from, to)
	}
	return m
}

func TestALogThatOutgrowsAFullFileSystemIsNoVoterInTheNextProcessUnlessItHasMovedBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFillable(t)
		l, want := openLog(f.region(t)), []byte{}
		add := func(size int) {
			entries := valueEntries(idOf(len(want)), make([]byte, size))
			l.write(l.end(), entries)
			want = append(want, entries...)
		}
		l.store(wordTerm, 7)
		add(1000)

		f.full = true
		add(200_000)
		require.True(t, l.voter())
		require.True(t, bytes.Equal(want, l.bytes()))
		successor := openLog(f.region(t))
		require.False(t, successor.voter())
		require.Zero(t, successor.end())

		f.full = false
		time.Sleep(time.Second)
		l.reserve(0)
		successor = openLog(f.region(t))
		require.True(t, successor.voter())
		require.Equal(t, term(7), successor.term())
		require.True(t, bytes.Equal(want, successor.bytes()))
	})
}

// A listing is published after it has been read. A root that resigned for lack of room would leave the next to read it again.
func TestAFullFileSystemOnAnyNodesCostsNoFetchAndNoRoot(t *testing.T) {
	for _, full := range [][]int{{0}, {2, 4}, {0, 2, 4}, {1, 3, 5}, {0, 1, 2, 3, 4, 5, 6}} {
		s := planSim(t, 7, 1)
		for _, node := range full {
			f := newFillable(t)
			s.nodes[node].memory, f.full = f.region(t), true
		}
		leader := s.launch().awaitLeader(time.Second)
		for n := range 50 {
			require.NoError(t, s.fetch(leader, n), "%v", full)
			require.NoError(t, s.call(func(node, n int, done func(error)) {
				s.on(node, func(c *Core) { c.Publish(s.now, idOf(n), make([]byte, 10_000), done) })
			}, leader, n), "%v", full)
		}
		require.Less(t, s.now, 3*time.Second, "%v", full)
	}
}

// usedFile returns a voter's file with a term and some entries, and a log on it.
func usedFile(t *testing.T) (*fillable, *log) {
	f := newFillable(t)
	l := openLog(f.region(t))
	l.store(wordTerm, 7)
	l.write(0, slices.Concat(termEntry(entryTerm, 7, "token"), countEntry(counterOf(idOf(1)), 1), valueEntries(idOf(1), []byte("sample7.dat"))))
	return f, l
}

func TestANodeWhoseLedgerIsDamagedOrShortCountsAsRebooted(t *testing.T) {
	f, l := usedFile(t)
	whole := slices.Clone(l.memory[:headerSize+l.end()])
	reopen := func(content []byte) *log {
		require.NoError(t, f.Truncate(0))
		_, err := f.WriteAt(content, 0)
		require.NoError(t, err)
		return openLog(f.region(t))
	}
	rebooted := func(content []byte) bool {
		l := reopen(content)
		return l.standing() == Recovering && l.term() == 0 && l.end() == 0
	}
	for size := range len(whole) {
		require.True(t, rebooted(whole[:size]), "cut to %d", size)
	}
	for bit := range 8 * len(whole) {
		flipped := slices.Clone(whole)
		flipped[bit/8] ^= 1 << (bit % 8)
		require.True(t, rebooted(flipped), "bit %d", bit)
	}
	for _, w := range vouching {
		zeroed := slices.Clone(whole)
		clear(zeroed[w:][:8])
		require.True(t, rebooted(zeroed), "word %d", w)
	}
	l = reopen(whole)
	l.write(l.end(), valueEntries(idOf(2), make([]byte, 100_000)))
	require.True(t, openLog(f.region(t)).voter(), "it had lost only its spare room")
}

func TestARunningProcessUsesNothingThatHasBeenDamaged(t *testing.T) {
	_, l := usedFile(t)
	l.memory[bytes.Index(l.memory, []byte("7.dat"))] ^= 1
	require.PanicsWithValue(t, damaged, func() { l.value(0) })
	require.PanicsWithValue(t, damaged, func() { l.read(0, l.end()) })
	l.memory[wordTerm] ^= 1
	require.PanicsWithValue(t, damaged, func() { l.term() })
}
