package kept

import (
	"bytes"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
)

// A job is a store on a machine that may be too busy for the usual patience.
type job struct {
	*testing.T
	*Store
}

func newJob(t *testing.T, parent string, size int64) job {
	j := job{t, New(parent, size)}
	j.patience = time.Minute
	return j
}

func packID(index int) ID { return IDOf(item.ChunkOf("/image", uint32(index)), item.Entry{Ino: 1}) }

func content(index int) []byte { return bytes.Repeat([]byte{byte(index), byte(index >> 8)}, 500) }

// get checks a pack's bytes, and calls during if it has to fetch them.
func (j job) get(index int, during ...func()) (had bool) {
	got := make([]byte, len(content(index)))
	had = j.Get(packID(index), got, func() {}, func() bool {
		for _, f := range during {
			f()
		}
		copy(got, content(index))
		return true
	})
	assert.Equal(j, content(index), got)
	return had
}

func TestJobsThatRunAtOnceFetchEachPackOnce(t *testing.T) {
	parent := t.TempDir()
	var fetches atomic.Int32
	var jobs sync.WaitGroup
	for range 8 {
		jobs.Go(func() {
			j := newJob(t, parent, DefaultSize)
			for i := range 20 {
				j.get(i, func() { fetches.Add(1); time.Sleep(time.Millisecond) })
			}
		})
	}
	jobs.Wait()
	assert.EqualValues(t, 20, fetches.Load())
	size, err := Survey(parent, true)
	require.NoError(t, err)
	assert.EqualValues(t, 20*(1000+sumSize), size)
	assert.False(t, newJob(t, parent, DefaultSize).get(0))
}

func TestADamagedPackIsFetchedAgainAndMended(t *testing.T) {
	parent := t.TempDir()
	j, file, other := newJob(t, parent, DefaultSize), Dir(parent)+"/"+packID(1).name, Dir(parent)+"/"+packID(2).name
	j.get(1)
	j.get(2)
	sound, err := os.ReadFile(file)
	require.NoError(t, err)
	for _, damage := range []func() error{
		func() error { return os.WriteFile(file, append([]byte{9}, sound[1:]...), 0) },
		func() error { return os.Truncate(file, int64(len(sound)-1)) },
		func() error { return os.Rename(other, file) },
	} {
		require.NoError(t, damage())
		assert.False(t, j.get(1))
		assert.True(t, j.get(1))
	}
	require.NoError(t, os.RemoveAll(parent))
	assert.False(t, j.get(1))
}

func TestAFailedFetchIsNotKept(t *testing.T) {
	j := newJob(t, t.TempDir(), DefaultSize)
	assert.False(t, j.Get(packID(1), make([]byte, 1000), func() {}, func() bool { return false }))
	assert.False(t, j.get(1))
}

func TestTheLeastRecentlyUsedPacksMakeRoom(t *testing.T) {
	parent := t.TempDir()
	j := newJob(t, parent, 2*sets*PackSize)
	had := func(round int) (n int) {
		for i := range sets {
			if j.get(round*sets + i) {
				n++
			}
		}
		time.Sleep(20 * time.Millisecond) // for a later stamp
		return n
	}
	assert.Equal(t, []int{0, 0, sets, 0, sets, sets, 0}, []int{had(0), had(1), had(0), had(2), had(0), had(2), had(1)})
	for round, packs := range []int64{5, 0} {
		j = newJob(t, parent, packs*PackSize)
		had(3 + round)
		size, err := Survey(parent, false)
		require.NoError(t, err)
		assert.Equal(t, packs*(1000+sumSize), size)
	}
}

func TestPacksLeaveAFullDiskAlone(t *testing.T) {
	j := newJob(t, t.TempDir(), DefaultSize)
	for i := range 4 {
		j.get(i * sets)
	}
	dir, err := j.dir()
	require.NoError(t, err)
	j.makeRoom(dir, packID(4*sets), 0)
	left, err := list(dir, packID(0).set)
	require.NoError(t, err)
	assert.Len(t, left, 1)
}

func TestASuspendedJobHoldsNoOtherUp(t *testing.T) {
	parent := t.TempDir()
	newJob(t, parent, DefaultSize).get(1, func() {
		other := newJob(t, parent, DefaultSize)
		other.patience = 20 * time.Millisecond
		assert.False(t, other.get(1))
	})
}

func TestNoPackIsKeptOrTakenWhereOthersHaveAccess(t *testing.T) {
	parent := t.TempDir()
	newJob(t, parent, DefaultSize).get(1)
	info, err := os.Stat(Dir(parent))
	require.NoError(t, err)
	assert.EqualValues(t, 0o700, info.Mode().Perm())

	require.NoError(t, os.Chmod(Dir(parent), 0o777))
	j := newJob(t, parent, DefaultSize)
	assert.False(t, j.get(1))
	j.get(2)
	assert.NoFileExists(t, Dir(parent)+"/"+packID(2).name)
}

func TestANewDirectoryIsAsOpenToOtherUsersAsTmpIs(t *testing.T) {
	const likeTmp = os.ModeSticky | os.ModePerm
	for above, want := range map[os.FileMode]os.FileMode{likeTmp: likeTmp, 0o755: 0o700} {
		top := t.TempDir()
		require.NoError(t, os.Chmod(top, above))
		j := newJob(t, top+"/site/packs", DefaultSize)
		assert.Equal(t, []bool{false, true}, []bool{j.get(1), j.get(1)})
		for _, dir := range []string{"/site", "/site/packs"} {
			info, err := os.Stat(top + dir)
			require.NoError(t, err)
			assert.Equal(t, want, info.Mode()&likeTmp, dir)
		}
	}
}

func TestNoPackIsKeptInRAM(t *testing.T) {
	parent, err := os.MkdirTemp("/dev/shm", "packs") //nolint:usetesting // it must be a tmpfs
	require.NoError(t, err)
	defer os.RemoveAll(parent)
	j := newJob(t, parent, DefaultSize)
	assert.Equal(t, []bool{false, false}, []bool{j.get(1), j.get(1)})
	assert.NoDirExists(t, Dir(parent))
}
