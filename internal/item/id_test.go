package item

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

var testSalt = Salt{7, 7}

func TestEveryPartOfAnIDDependsOnAllOfTheSalt(t *testing.T) {
	key := ChunkOf("/data/file", 3)
	id := testSalt.ID(key)
	for _, other := range []Salt{{8, 7}, {7, 8}} {
		assert.NotEqual(t, id.Short(), other.ID(key).Short())
		assert.NotEqual(t, id.Place(), other.ID(key).Place())
	}
}

func TestQuestionsAboutOnePathDifferButTakeTurns(t *testing.T) {
	first := testSalt.ID(ChunkOf("/data/file", 0))
	seen := map[uint64]bool{}
	for kind := range kinds {
		for index := range uint32(1000) {
			id := testSalt.ID(Key{kind, "/data/file", index})
			assert.False(t, seen[id.Short()])
			assert.Equal(t, first.Place()+index, id.Place())
			seen[id.Short()] = true
		}
	}
}
