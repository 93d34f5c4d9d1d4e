package sim

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
)

// Each node reads its part of every file, and on into the next node's part. One is done before the others begin.
func TestChunksWhereShardsMeetAreFetchedOnceThoughTheirReadersAreFarApart(t *testing.T) {
	t.Parallel()
	const nodes, files, part, beyond = 4, 8, 40, 3
	w := start(t, setup{nodes: nodes, cache: 192 * MiB})
	var shards [nodes][]item.Key
	for file := range files {
		chunks := w.files(fmt.Sprint("input", file), nodes*part+beyond, item.ChunkSize)
		for i := range shards {
			shards[i] = append(shards[i], chunks[i*part:][:part+beyond]...)
		}
	}
	w.all[1].read(shards[1], readPattern{ahead: 8})
	w.finish()
	for _, i := range []int{0, 2, 3} {
		w.all[i].read(shards[i], readPattern{ahead: 8})
	}
	w.finish()
	require.Empty(t, w.errors)
	require.True(t, w.leader.core.Keeper.Crowded)
	require.Zero(t, w.refetches())
}
