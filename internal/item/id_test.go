package item

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

var testSalt = Salt{7, 7}

// short returns the first 64 bits of id.
func short(id ID) uint64 { return le.Uint64(id[:]) }

func TestEveryPartOfAnIDDependsOnAllOfTheSalt(t *testing.T) {
	key := ChunkOf("/data/file", 3)
	id := testSalt.ID(key)
	for _, other := range []Salt{{8, 7}, {7, 8}} {
		assert.NotEqual(t, short(id), short(other.ID(key)))
		assert.NotEqual(t, id.Place(), other.ID(key).Place())
	}
}

func TestQuestionsAboutOnePathDifferButTakeTurns(t *testing.T) {
	first := testSalt.ID(ChunkOf("/data/file", 0))
	seen := map[uint64]bool{}
	for kind := range kinds {
		for index := range uint32(1000) {
			id := testSalt.ID(Key{kind, "/data/file", index})
			assert.False(t, seen[short(id)])
			assert.Equal(t, first.Place()+index, id.Place())
			seen[short(id)] = true
		}
	}
}
