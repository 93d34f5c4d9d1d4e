package storage

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
)

const endless = 1 << 30

// hastyPlanner asks again after a second.
func hastyPlanner(s site) *Planner {
	p := NewPlanner(Config{})
	s.Cleanup(p.Close)
	p.reader.patience = time.Second
	return p
}

func (s site) take(p *Planner, name string) *job {
	j := &job{site: s}
	instant, pinned := p.Take([]string{j.abs(name)})
	j.useReader(Config{Instant: instant, Pinned: pinned})
	return j
}

func TestThePlannerCountsLostRepliesAndLeavesTheLastFetch(t *testing.T) {
	t.Parallel()
	q := &quirks{}
	s := onQuirks(t, q)
	s.write("d/small", "a")
	q.lostReads.Store(endless)
	p := hastyPlanner(s)
	f, err := p.Open(s.top + "/d/small")
	if !assert.ErrorIs(t, err, errLeftToRoot) && err == nil {
		require.NoError(t, f.Close()) // this process serves it, and so could not close it at its exit
	}
	j := s.take(p, "d")
	assert.EqualValues(t, 2, endless-q.lostReads.Load())
	assert.Equal(t, 2, j.Spent(item.EntryOf(j.abs("d/small"))))

	q.lostReads.Store(0)
	j.gives("d/small", "a")
}

func TestThePlannerCountsLostPagesOfNames(t *testing.T) {
	t.Parallel()
	q := &quirks{}
	s := onQuirks(t, q)
	for i := range 200 {
		s.write(fmt.Sprint("d/", i), "")
	}
	p := hastyPlanner(s)
	require.Len(t, p.List(s.top), 1)
	q.laterPageFailures.Store(endless)
	assert.Empty(t, p.List(s.top+"/d"))
	assert.EqualValues(t, 2, endless-q.laterPageFailures.Load())

	q.laterPageFailures.Store(0)
	j := s.take(p, "d")
	assert.Equal(t, 2, j.Spent(item.ListingOf(j.abs("d"), 0)))
	assert.Zero(t, j.Spent(item.EntryOf(j.abs("d"))))
}

func TestThePlannerRidesOutOneLostReply(t *testing.T) {
	t.Parallel()
	q := &quirks{}
	s := onQuirks(t, q)
	s.write("d/small", "a")
	q.lostReads.Store(1)
	p := hastyPlanner(s)
	f, err := p.Open(s.top + "/d/small")
	require.NoError(t, err)
	defer f.Close()
	content := make([]byte, 1)
	_, err = f.ReadAt(content, 0)
	require.NoError(t, err)
	assert.Equal(t, "a", string(content))
	assert.EqualValues(t, 2, q.bytesRead.Load())
}

func TestThePlannerLeavesTheLastOfTwoFetches(t *testing.T) {
	t.Parallel()
	q := &quirks{}
	s := onQuirks(t, q)
	s.write("d/small", "a")
	p := NewPlanner(Config{MaxFetches: 2})
	t.Cleanup(p.Close)
	p.reader.patience = time.Second
	q.lostReads.Store(endless)
	_, err := p.Open(s.top + "/d/small")
	require.ErrorIs(t, err, errLeftToRoot)
	j := s.take(p, "d")
	assert.EqualValues(t, 1, endless-q.lostReads.Load())
	assert.Equal(t, 1, j.Spent(item.EntryOf(j.abs("d/small"))))

	q.lostReads.Store(0)
	j.gives("d/small", "a")
}
