package storage

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
)

// awaitLaterStamps returns once no clock or stamp can mistake what follows for what came before.
func (j *job) awaitLaterStamps(q *quirks) {
	pause := 3*jiffy + j.pinned.lags[j.top]
	if q.wholeSeconds {
		pause += 2 * time.Second
	}
	require.NoError(j, AwaitClock(j.Context(), time.Now().Add(pause)))
}

// swapAtNextOpen puts the directory "new" in the place of "data" just while the server opens a file.
func (s site) swapAtNextOpen(q *quirks) {
	swapped := func(open func()) {
		assert.NoError(s, errors.Join(os.Rename(s.at("data"), s.at("old")), os.Rename(s.at("new"), s.at("data"))))
		open()
		assert.NoError(s, errors.Join(os.Rename(s.at("data"), s.at("new")), os.Rename(s.at("old"), s.at("data"))))
	}
	q.aroundNextOpen.Store(&swapped)
}

func TestWhatIsReadDuringASwapIsFetchedAgainThoughTheDirectoryHasGainedAName(t *testing.T) {
	t.Parallel()
	for name, q := range map[string]*quirks{"fine stamps": {}, "whole seconds": {wholeSeconds: true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := onQuirks(t, q)
			s.write("data/tables/a", "v1", "new/tables/a", "v2")
			j := s.start("data")
			j.stat("data/tables")
			s.write("data/log", "")
			j.awaitLaterStamps(q)
			s.swapAtNextOpen(q)
			_, err := j.read("data/tables/a")
			require.ErrorIs(t, err, ErrUnvalidated)
			j.gives("data/tables/a", "v1")
		})
	}
}

func TestAFileThatWasOpenedDuringASwapIsOpenedAgain(t *testing.T) {
	t.Parallel()
	for _, opener := range []string{"entry", "chunk"} {
		t.Run(opener, func(t *testing.T) {
			t.Parallel()
			q := &quirks{}
			s := onQuirks(t, q)
			s.write("data/tables/a", large, "new/tables/b", "")
			require.NoError(t, os.Link(s.at("data/tables/a"), s.at("new/tables/a"))) // so that its stamps show nothing
			j := s.start("data")
			j.stat("data/tables")
			if opener == "chunk" {
				j.stat("data/tables/a")
				j.changeRoot()
			}
			s.write("data/log", "")
			j.awaitLaterStamps(q)
			s.swapAtNextOpen(q)
			_, err := j.read("data/tables/a")
			require.ErrorIs(t, err, ErrUnvalidated)

			plainly := func(open func()) { open() }
			q.aroundNextOpen.Store(&plainly)
			j.gives("data/tables/a", large)
			assert.Nil(t, q.aroundNextOpen.Load(), "the server has had another open")
		})
	}
}

func TestARoundDoubtsOnlyTheAnswersFromBeforeASwap(t *testing.T) {
	t.Parallel()
	q := &quirks{}
	s := onQuirks(t, q)
	s.write("data/tables/a", "v1", "other/tables/a", "v1")
	j := s.start("data")
	before := time.Now()
	round := j.roundFor("data/tables/a", "other/tables/a")
	s.write("data/log", "")
	j.awaitLaterStamps(q)
	s.rename("data", "old")
	s.rename("old", "data")
	j.awaitLaterStamps(q)
	after := time.Now()
	require.NoError(t, j.Check(t.Context(), round)(round.Ways[0]))
	assert.True(t, j.MayHaveMoved(round.Ways[0], before))
	assert.False(t, j.MayHaveMoved(round.Ways[0], after))
	assert.False(t, j.MayHaveMoved(round.Ways[1], before))
}

func TestOutputDuringAReadCostsNoSecondFetch(t *testing.T) {
	t.Parallel()
	for name, output := range map[string]func(site) error{
		"names in a directory and its parent": func(s site) error {
			return errors.Join(os.Mkdir(s.at("me/out"), 0o755), os.Mkdir(s.at("me/run/out"), 0o755))
		},
		"a directory's times": func(s site) error {
			return os.Chtimes(s.at("me/run"), time.Time{}, time.Now().Add(time.Hour))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			q := &quirks{}
			s := onQuirks(t, q)
			s.write("me/run/in/a", large)
			j := s.start("me/run/in")
			s.write("me/log", "", "me/run/log", "")
			j.awaitLaterStamps(q)
			during := func(open func()) {
				open()
				assert.NoError(t, output(s))
			}
			q.aroundNextOpen.Store(&during)
			j.gives("me/run/in/a", large)
		})
	}
}

func TestAListingEmitsNoRunAfterADirectoryAboveItMayHaveMoved(t *testing.T) {
	t.Parallel()
	q := &quirks{}
	s := onQuirks(t, q)
	for i := range 1500 {
		s.write(fmt.Sprint("data/tables/", i), "")
	}
	j := s.start("data")
	dir := j.stat("data/tables")
	s.write("data/log", "")
	j.awaitLaterStamps(q)
	runs := 0
	_, err := j.ListingInRuns(t.Context(), j.abs("data/tables"), dir, Runs{Emit: func(item.Dirents, Bookmark) error {
		if runs++; runs == 1 {
			s.rename("data", "old")
			s.rename("old", "data")
		}
		return nil
	}})
	require.ErrorIs(t, err, ErrUnvalidated)
	assert.Equal(t, 1, runs)
}
