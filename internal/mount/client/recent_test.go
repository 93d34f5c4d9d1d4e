package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"kestrel.example/treecache/internal/item"
)

func TestOnlyTheLatestReadsOfRanksThatGoOnAreReported(t *testing.T) {
	recent, now := newRecentReads(3*8*item.ChunkSize), time.Now()
	for i, id := range []item.ID{{1}, {2}, {3}, {2}, {4}} {
		recent.add(id, now.Add(time.Duration(i)*time.Second))
	}
	assert.Equal(t, []item.ID{{3}, {2}, {4}}, recent.list(now.Add(4*time.Second)))
	assert.Empty(t, recent.list(now.Add(4*time.Second+stoppedAfter)))
}
