package storage

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
)

func TestAGuessedDirectoryWhoseLookupHangsHoldsUpNoneOfItsNeighbours(t *testing.T) {
	t.Parallel()
	q := new(quirks)
	s := onQuirks(t, q)
	s.write("d/archive/x", "", "d/input/a", "healthy", "d/params", "healthy")
	j := s.start()
	ask := func(name string, guessed bool) error {
		row, err := j.row(j.abs(name), j.stat("d"))
		if err == nil {
			_, err = j.Entry(t.Context(), EntryRequest{Path: j.abs(name), Parent: j.stat("d"), Listed: row, GuessedDir: guessed}, nil)
		}
		return err
	}
	j.list("d")
	hangs, mended := make(chan struct{}), make(chan struct{})
	var asking sync.WaitGroup
	defer asking.Wait()
	defer close(mended)
	q.beforeLookup.Store(new(func(name string) {
		if name == "archive" {
			close(hangs)
			<-mended
		}
	}))
	asking.Go(func() { assert.NoError(t, ask("d/archive", true)) })
	<-hangs

	for _, name := range []string{"d/input", "d/params"} {
		answered := make(chan error, 1)
		asking.Go(func() { answered <- ask(name, false) })
		select {
		case err := <-answered:
			assert.NoError(t, err)
		case <-time.After(time.Minute):
			require.Fail(t, "it waits for the name that hangs", name)
		}
	}
}

func TestOnlyALongListingThatIsSlowInComingCountsAsHuge(t *testing.T) {
	t.Parallel()
	s := onDisk(t)
	for i := range slowNames {
		s.write(fmt.Sprint("long/", i), "")
	}
	s.write("short/a", "")
	j := s.start()
	isMarked := func(dir string, every time.Duration) (marked bool) {
		emit := func(item.Dirents, Bookmark) error { marked = true; return nil }
		_, err := j.ListingInRuns(t.Context(), j.abs(dir), j.stat(dir), Runs{Emit: emit, Every: every, OnlyIfMany: true})
		require.NoError(t, err)
		return marked
	}
	assert.True(t, isMarked("long", time.Nanosecond))
	assert.False(t, isMarked("long", time.Hour))
	assert.False(t, isMarked("short", time.Nanosecond))
}
