package storage

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/testbed/standin"
)

// faultyJob has asked for just enough to put one question of each kind.
func faultyJob(s site) *job {
	s.write("d/small", "a", "d/large", large, "d/sub/a", "a")
	j := s.start()
	j.stat("d/large")
	j.stat("d/sub")
	return j
}

func (j *job) everythingFailsInPassing() {
	j.Helper()
	_, entryErr := j.read("d/small")
	_, chunkErr := j.read("d/large")
	_, listErr := j.names("d/sub")
	for _, err := range []error{entryErr, chunkErr, listErr, j.alone("d/absent")} {
		assertPassing(j, err)
		assert.ErrorIs(j, err, ErrNothingRead)
	}
}

func (j *job) everythingWorks() {
	j.Helper()
	j.patience = defaultPatience
	j.gives("d/small", "a")
	j.gives("d/large", large)
	j.gives("d/sub/a", "a")
	assertRefusal(j, unix.ENOENT, j.alone("d/absent"))
}

func TestFailingStorageGivesNoLastingAnswerAndServiceResumes(t *testing.T) {
	t.Parallel()
	for _, mode := range []standin.Mode{standin.Fail, standin.Away} {
		t.Run(string(mode), func(t *testing.T) {
			t.Parallel()
			j := faultyJob(onStandIn(t))
			j.impatient()
			j.server.SetMode(mode)
			j.everythingFailsInPassing()
			j.server.SetMode(standin.Up)
			j.everythingWorks()
			assert.Equal(t, 1, j.server.Counts().MostFetches)
		})
	}
}

func TestShortOutageIsRiddenOut(t *testing.T) {
	t.Parallel()
	j := faultyJob(onStandIn(t))
	j.server.SetMode(standin.Fail)
	go func() {
		for j.server.Counts().Refused < 3 {
			time.Sleep(time.Millisecond)
		}
		j.server.SetMode(standin.Up)
	}()
	j.everythingWorks()
}

func TestUnmountedStorageIsNotAnEmptyDirectory(t *testing.T) {
	t.Parallel()
	needRoot(t)
	j := faultyJob(onStandIn(t))
	j.impatient()
	require.NoError(t, unix.Unmount(j.top, unix.MNT_FORCE|unix.MNT_DETACH))
	j.everythingFailsInPassing()
	assertPassing(t, j.alone("."))

	witness := j.Reader
	j.changeRoot() // one that never saw the mount
	j.impatient()
	j.everythingFailsInPassing()

	j.mountStandIn()
	j.everythingWorks()
	j.Reader = witness
	j.everythingWorks()
}

func TestStorageMountedAgainUnderOpenDescriptorsIsUsed(t *testing.T) {
	t.Parallel()
	needRoot(t)
	j := faultyJob(onStandIn(t))
	require.NoError(t, unix.Unmount(j.top, unix.MNT_FORCE|unix.MNT_DETACH))
	j.mountStandIn()
	j.everythingWorks()
}

func TestServerThatLosesEverythingGivesNoMisses(t *testing.T) {
	t.Parallel()
	j := faultyJob(onQuirks(t, &quirks{}))
	j.impatient()
	assertRefusal(t, unix.ENOENT, j.alone("d/early")) // waits until names have settled
	require.NoError(t, os.Rename(j.disk, j.disk+".away"))
	_, entryErr := j.read("d/small")
	_, chunkErr := j.read("d/large")
	_, listErr := j.names("d/sub")
	for _, err := range []error{entryErr, chunkErr, listErr, j.alone("d/absent")} {
		assertPassing(t, err)
	}
	require.NoError(t, os.Rename(j.disk+".away", j.disk))
	j.everythingWorks()
}

func TestFailedValidationDoesNotFetchAgain(t *testing.T) {
	t.Parallel()
	q := &quirks{}
	j := faultyJob(onQuirks(t, q))
	q.statFailuresAfterRead.Store(3)
	j.gives("d/small", "a")
	j.gives("d/large", large)
	assert.EqualValues(t, 1+len(large), q.bytesRead.Load())
}

func TestFetchThatCannotBeValidatedCountsAsOne(t *testing.T) {
	t.Parallel()
	q := &quirks{}
	j := faultyJob(onQuirks(t, q))
	j.impatient()
	q.statFailuresAfterRead.Store(1 << 30)
	_, err := j.read("d/small")
	assertPassing(t, err)
	assert.NotErrorIs(t, err, ErrNothingRead)
}

func TestListingResumesAtThePageThatFailed(t *testing.T) {
	t.Parallel()
	q := &quirks{}
	s := onQuirks(t, q)
	for i := range 2000 {
		s.write(fmt.Sprint("d/", i), "")
	}
	j := s.start()
	j.stat("d")
	q.firstPages.Store(0)
	q.laterPageFailures.Store(3)
	names, err := j.names("d")
	require.NoError(t, err)
	assert.Len(t, names, 2000)
	assert.EqualValues(t, 1, q.firstPages.Load())

	j.impatient()
	q.laterPageFailures.Store(1 << 30)
	_, err = j.Listing(t.Context(), j.abs("d"), j.stat("d"))
	assertPassing(t, err)
	assert.NotErrorIs(t, err, ErrNothingRead)
}

func TestAListingNeedsLeaveOnlyAsOftenAsOnePageIsRepeated(t *testing.T) {
	t.Parallel()
	q := &quirks{}
	s := onQuirks(t, q)
	for i := range 2000 {
		s.write(fmt.Sprintf("d/%0200d", i), "")
	}
	j := s.start()
	dir, asked := j.stat("d"), 0
	q.laterPages.Store(0)
	for _, request := range []int64{1, 3, 5, 6, 8} {
		q.failingPages.Store(request, true)
	}
	names, err := j.Listing(BeforeRetry(t.Context(), func(bool) error { asked++; return nil }), j.abs("d"), dir)
	require.NoError(t, err)
	assert.Len(t, names, 2000)
	assert.Equal(t, 2, asked)
}

func TestARequestWhoseReplyMayHaveBeenLostIsMadeAgainOnlyWithLeave(t *testing.T) {
	t.Parallel()
	q := &quirks{}
	j := faultyJob(onQuirks(t, q))
	file, asked := j.stat("d/large"), 0
	q.lostReads.Store(1 << 30)
	ctx := BeforeRetry(t.Context(), func(mayHaveServed bool) error {
		assert.True(t, mayHaveServed)
		if asked++; asked == 3 {
			return errors.New("no more")
		}
		return nil
	})
	_, err := j.Chunk(ctx, j.abs("d/large"), file, 0, NewBuffer())
	assert.ErrorIs(t, err, ErrUnanswered)
	assert.EqualValues(t, 3, 1<<30-q.lostReads.Load())
}

func TestBadRequestsFailAtOnce(t *testing.T) {
	j := faultyJob(onDisk(t))
	_, err := j.chunkOf("d/large", 3)
	assert.ErrorContains(t, err, "no such chunk")
	_, err = j.Chunk(t.Context(), j.abs("d/large"), j.stat("d/large"), 0, make([]byte, 10))
	assert.ErrorContains(t, err, "buffer is too small")
	for _, name := range []string{"", "relative", "/a/../b"} {
		_, err = j.Entry(t.Context(), EntryRequest{Path: name}, nil)
		assert.ErrorContains(t, err, "not an absolute, clean path")
	}
}

func TestNothingIsReadBeforeTheInstant(t *testing.T) {
	r := NewReader(Config{Instant: time.Now().Add(-time.Minute), Skew: time.Hour})
	defer r.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	_, entryErr := r.Entry(ctx, EntryRequest{Path: "/"}, nil)
	_, listErr := r.Listing(ctx, "/", item.Entry{Mode: unix.S_IFDIR})
	_, chunkErr := r.Chunk(ctx, "/f", item.Entry{Mode: unix.S_IFREG, Size: 1}, 0, NewBuffer())
	for _, err := range []error{entryErr, listErr, chunkErr} {
		assert.ErrorIs(t, err, context.DeadlineExceeded)
		assert.ErrorIs(t, err, ErrNothingRead)
	}
	calls, _ := r.Counts()
	assert.Zero(t, calls)
}

// Its parent is on the machine's own disk, so no probe would hold the next try back.
func TestAMountPointThatFailsCostsNoFetch(t *testing.T) {
	t.Parallel()
	q := &quirks{}
	s := onQuirks(t, q)
	j := s.start()
	parent := j.stat(path.Dir(s.top))
	j.impatient()
	q.statFailures.Store(1 << 30)
	_, err := j.Entry(t.Context(), EntryRequest{Path: s.top, Parent: parent}, nil)
	assert.ErrorIs(t, err, ErrNothingRead)
	assert.NotErrorIs(t, err, ErrUnanswered)
}
