package root

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"kestrel.example/treecache/internal/item"
)

func TestContentIsGuessedOnlyInStepWithTheLargeFilesThatRanksRead(t *testing.T) {
	g := newGuesses()
	g.guesser.begun, g.guesser.finished = convincing, convincing
	for _, name := range numbered(100) {
		g.noteUsed(item.ChunkOf("/"+name, 0))
	}
	assert.False(t, g.wantsChunks(2), "only headers were read")

	g.noteUsed(item.ChunkOf("/large", 1))
	assert.True(t, g.wantsChunks(chunkLead))
	g.noteFetched(item.ChunkOf("/guessed", 0), item.ChunkSize)
	assert.False(t, g.wantsChunks(chunkLead))
	g.noteUsed(item.ChunkOf("/guessed", 0))
	assert.True(t, g.wantsChunks(chunkLead))
}
