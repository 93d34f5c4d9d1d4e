package ledger

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// usedDisk returns a job of one node whose log has been compacted and has grown since.
func usedDisk(t *testing.T) *sim {
	s := runningSim(t, 0, machines(1, 1))
	s.fetch(s.root, idOf(0), false)
	s.publish(s.root, idOf(0), 20)
	require.NoError(t, s.root.core.seat.checkpoint())
	s.fetch(s.root, idOf(1), false)
	s.publish(s.root, idOf(1), 20)
	return s
}

// resumes reports whether a process started on d takes up the identity of s's root.
func (s *sim) resumes(d *memDisk, incarnation uint64) bool {
	c := newCore(0, incarnation, s.layout, d, rand.New(rand.NewPCG(1, 1)), silent)
	if c.id != s.root.core.id {
		return false
	}
	for id, want := range s.published {
		got, _ := c.published(id)
		require.Equal(s.t, want, got)
		require.Equal(s.t, 1, c.fetches(id))
	}
	return true
}

func TestASeatIsResumedOnlyUnderItsIncarnation(t *testing.T) {
	s := usedDisk(t)
	require.True(t, s.resumes(s.root.disk.clone(), 0))
	require.False(t, s.resumes(s.root.disk.clone(), 1))
}

func TestASeatIsNotResumedFromFilesWithAnyByteChangedOrCut(t *testing.T) {
	s := usedDisk(t)
	for name, f := range s.root.disk.files {
		for at := range f.data {
			changed, cut := s.root.disk.clone(), s.root.disk.clone()
			changed.files[name].data[at] ^= 1
			cut.files[name].data = cut.files[name].data[:at]
			require.False(t, s.resumes(changed, 0), "%s changed at %d", name, at)
			require.False(t, s.resumes(cut, 0), "%s cut at %d", name, at)
		}
		missing := s.root.disk.clone()
		delete(missing.files, name)
		require.False(t, s.resumes(missing, 0), "%s missing", name)
	}
}

func TestASeatIsResumedAfterAWriteThatAKillTore(t *testing.T) {
	s := usedDisk(t)
	before := s.root.disk.clone()
	s.fetch(s.root, idOf(2), false)
	require.NoError(t, s.root.core.seat.book.flush())
	for name, f := range s.root.disk.files {
		old := len(before.files[name].data)
		require.Greater(t, len(f.data), old)
		for end := old; end <= len(f.data); end++ {
			torn := before.clone()
			torn.files[name].data = append(torn.files[name].data, f.data[old:end]...)
			require.True(t, s.resumes(torn, 0), "%s torn at %d", name, end)
		}
	}
}

func TestTheLogStaysSmallHoweverLongTheJob(t *testing.T) {
	s := runningSim(t, 0, machines(1, 1))
	for i := range 50_000 {
		s.fetch(s.root, idOf(i), false)
	}
	s.run(time.Second)
	first, err := s.root.core.seat.FirstIndex()
	require.NoError(t, err)
	require.Less(t, s.root.core.seat.lastIndex()-first, uint64(2*compactEvery/entryWeight))
	require.Less(t, len(s.root.disk.files[walFile].data), compactEvery)
}
