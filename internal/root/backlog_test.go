package root

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"kestrel.example/treecache/internal/item"
)

func TestIdleChunksMayBeAsManyAsKeepersConfirmInASecond(t *testing.T) {
	for perSecond, want := range map[int]int{4: 12, 70: 78, 1000: 112} {
		b, now := backlog{most: 128 << 20}, time.Now()
		for range 10 * perSecond {
			for b.hasRoom(item.Idle, 0) {
				b.add(item.ChunkSize)
			}
			now = now.Add(time.Second / time.Duration(perSecond))
			b.confirm(item.ChunkSize, now)
		}
		assert.InDelta(t, want, b.unkept/item.ChunkSize, 1)
		assert.True(t, b.hasRoom(item.Demand, 0))
	}
}
