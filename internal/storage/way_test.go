package storage

import (
	"errors"
	"fmt"
	"os"
	"path"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
)

// readWith reads a small file, and has check decide about its Way.
func (j *job) readWith(name string, check Checker) (string, error) {
	req := EntryRequest{Path: j.abs(name), Parent: j.stat(path.Dir(name)), Inline: true}
	var err error
	req.Listed, err = j.row(req.Path, req.Parent)
	require.NoError(j, err)
	a, err := j.Entry(WithChecker(j.Context(), check), req, nil)
	return string(a.Body), errors.Join(err, a.Err())
}

// roundFor reads files, and returns a round for their Ways.
func (j *job) roundFor(names ...string) Round {
	round := Round{AtOnce: 8, Patience: time.Hour}
	for _, name := range names {
		_, err := j.readWith(name, func(way Way, _ int) error { round.Ways = append(round.Ways, way); return nil })
		require.NoError(j, err)
	}
	return round
}

func TestASwapIsNotHiddenByAnotherAboveItDuringTheRound(t *testing.T) {
	t.Parallel()
	q := &quirks{} // whose server goes by paths
	s := onQuirks(t, q)
	s.write("env/lib/pkg/sub/a", "v1", "clone/lib/pkg/sub/a", "v2")
	j := s.start()
	round, pkg := j.roundFor("env/lib/pkg/sub/a"), j.stat("env/lib/pkg")
	s.rename("env/lib/pkg/sub", "env/lib/pkg/away")
	s.rename("env/lib/pkg/away", "env/lib/pkg/sub")

	// Only pkg and sub show that move, and the look at pkg is led into a clone.
	swap := sync.OnceFunc(func() {
		time.Sleep(100 * time.Millisecond) // in which a look further up, if one had begun, would end
		assert.NoError(t, errors.Join(os.Rename(s.at("env"), s.at("old")), os.Rename(s.at("clone"), s.at("env"))))
	})
	beforeStat := func(ino uint64) {
		if ino == pkg.Ino {
			swap()
		}
	}
	q.beforeStat.Store(&beforeStat)
	err := j.Check(t.Context(), round)(round.Ways[0])
	assertRefusal(t, unix.ESTALE, err)
	assert.ErrorContains(t, err, fmt.Sprintf("%q", j.abs("env")))
}

func TestARoundLooksOnceAtEveryOtherDirectoryAndRefusesOnlyWhatWasMoved(t *testing.T) {
	t.Parallel()
	s := onQuirks(t, &quirks{})
	var names []string
	for i := range 12 {
		names = append(names, fmt.Sprintf("env/lib/%d/%d/a", i%2, i))
		s.write(names[i], "v1")
	}
	j := s.start()
	round := j.roundFor(names...)
	before, _ := j.Counts()
	verdict := j.Check(t.Context(), round)
	after, _ := j.Counts()
	assert.EqualValues(t, 3, after-before, "env, lib/0 and lib/1")
	for _, way := range round.Ways {
		assert.NoError(t, verdict(way))
	}

	s.rename("env/lib/1", "env/lib/away")
	s.rename("env/lib/away", "env/lib/1")
	for _, round.Urgent = range []bool{false, true} {
		verdict = j.Check(t.Context(), round)
		for i, way := range round.Ways {
			if i%2 == 0 {
				assert.NoError(t, verdict(way))
			} else {
				assertRefusal(t, unix.ESTALE, verdict(way))
			}
		}
	}
}

func TestARoundDoesNotWaitForALookThatHangs(t *testing.T) {
	t.Parallel()
	q := &quirks{}
	s := onQuirks(t, q)
	s.write("env/sick/sub/a", "v1", "env/well/sub/a", "v1")
	j := s.start()
	round, sick, cured := j.roundFor("env/sick/sub/a", "env/well/sub/a"), j.stat("env/sick"), make(chan struct{})
	defer close(cured)
	beforeStat := func(ino uint64) {
		if ino == sick.Ino {
			<-cured
		}
	}
	q.beforeStat.Store(&beforeStat)
	round.Patience = 10 * time.Millisecond
	verdict := j.Check(t.Context(), round)
	for _, way := range round.Ways {
		require.ErrorIs(t, verdict(way), ErrUnchecked)
	}
	assert.NoError(t, j.Settle(t.Context(), round.Ways[1], ErrUnchecked))
}

func TestAnAnswerWhoseRoundFailsIsCheckedAloneAndNotReadAgain(t *testing.T) {
	t.Parallel()
	for _, failure := range []error{ErrUnchecked, unix.EIO} {
		q := &quirks{}
		s := onQuirks(t, q)
		s.write("env/lib/a", "v1", "env/lib/b", "v1")
		j := s.start()
		content, err := j.readWith("env/lib/a", func(Way, int) error { return failure })
		require.NoError(t, err)
		assert.Equal(t, "v1", content)
		assert.EqualValues(t, len(content), q.bytesRead.Load())

		var way Way
		_, err = j.readWith("env/lib/b", func(own Way, _ int) error {
			way = own
			s.rename("env", "old")
			s.rename("old", "env")
			return failure
		})
		assertRefusal(t, unix.ESTALE, err)
		assert.True(t, item.IsRefusal(j.Settle(t.Context(), way, failure)))
	}
}
