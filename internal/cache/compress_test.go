package cache

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
)

func TestTheNodeBelowTheRootCompressesWhatNoRankWaitsFor(t *testing.T) {
	j := startJob(t, 6, 1)
	root, text := j.root(), bytes.Repeat([]byte("text "), item.ChunkSize/5)
	leaf, _ := j.leaf()
	for name, c := range map[string]struct {
		answer     item.Answer
		urgency    item.Urgency
		compressed bool
	}{
		"software":    {item.Answer{Meta: []byte("meta"), Body: text, Compressible: true}, item.Ahead, true},
		"waited for":  {item.Answer{Body: text, Compressible: true}, item.Demand, false},
		"input":       {item.Answer{Body: text}, item.Ahead, false},
		"mere noise":  {item.Answer{Body: j.content, Compressible: true}, item.Idle, false},
		"when idling": {item.Answer{Body: text, Compressible: true}, item.Idle, true},
	} {
		key := item.ChunkOf("/"+name, 0)
		root.store.Put(j.id(key), root.salt.Seal(nil, j.id(key), c.answer))
		got, err := leaf.mountProcess.Whole(item.WithUrgency(t.Context(), c.urgency), key)
		require.NoError(t, err)
		assert.True(t, bytes.Equal(c.answer.Body, got.Body) && bytes.Equal(c.answer.Meta, got.Meta), name)
		assert.Equal(t, c.compressed, leaf.store.Size(j.id(key)) < len(text), name)
		got, ok := rootCache{leaf.node}.Read(key)
		assert.True(t, ok && bytes.Equal(c.answer.Body, got.Body), "a later root reads %s", name)
	}
}
