package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
)

func TestASweepOfManyCopiesIsSpreadOverBeats(t *testing.T) {
	const count = 2*sweptPerBeat + 10
	k := &Replica{room: room{copies: map[item.ID]*kept{}}}
	idOf := func(i uint32) item.ID { return item.Salt{}.ID(item.ChunkOf("/f", i)) }
	for i := range uint32(count) {
		c := &kept{id: idOf(i)}
		k.room.copies[c.id] = c
		k.room.queues[sole].Push(c.id, c)
	}
	visited := 0
	k.sweep(sole, func(*kept) { visited++ })
	require.Equal(t, sweptPerBeat, visited)
	delete(k.room.copies, idOf(count-1))
	for _, want := range []int{2 * sweptPerBeat, count - 1} {
		k.mending.swept = 0
		k.sweepMore()
		require.Equal(t, want, visited)
	}
	require.Empty(t, k.mending.sweeps)
}
