package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
)

// The last pass leaves every item with no fetch, and so no replica with reserves.
func TestADeadNodeCostsNoPassOverAnInputThatOutgrowsTheCaches(t *testing.T) {
	t.Parallel()
	w, input := filled(t, 8, 140, 0)
	w.all[5].kill()
	w.wait(3 * time.Second)
	for range maxFetches {
		w.readAgain(input)
	}
	require.Empty(t, w.errors)
}

// An item's replicas are neighbours, and each takes a wait of its own to be found silent.
func TestASilentRackDoesNotStopTheRootFromFetching(t *testing.T) {
	t.Parallel()
	const nodes, each = 400, 5
	w := start(t, setup{nodes: nodes, cache: 64 * MiB})
	input := w.files("input", nodes*each, item.ChunkSize)
	for _, n := range w.all[200:240] {
		n.pause()
	}
	w.wait(5 * time.Second)
	for i, key := range input {
		if n := w.all[i%nodes]; !n.paused {
			n.read([]item.Key{key}, readPattern{})
		}
	}
	t.Log(w.finish())
	require.Empty(t, w.errors)
}
