package peer

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/peer/topology"
	"kestrel.example/treecache/internal/root/ledger"
)

func TestALastFetchReachesMembersThatTheTreeWouldNotBringItTo(t *testing.T) {
	const nodes, chunks = 24, 8
	j := planJob(t, nodes, chunks)
	j.spec.FanOut = nodes // so that few nodes are on the way to any other
	j.start()
	top := j.root()
	news, _ := top.council.News()
	bystanders := 0
	for index := range chunks {
		key := j.chunk(index)
		for seen := range ledger.MaxFetches - 1 {
			require.NoError(t, top.council.Grant(t.Context(), key.ID(), seen))
		}
		require.NoError(t, j.read(top, index))

		onTheWay := []topology.Node{top.self}
		for _, keeper := range top.topology.Keepers(key.ID()) {
			onTheWay = append(onTheWay, top.topology.Path(keeper, top.topology.StripeOf(key))...)
		}
		for _, member := range news.Members {
			if !slices.Contains(onTheWay, member) {
				bystanders++
				j.eventually("a copy on each member", func() bool { return j.nodes[member].verify(key.ID()) == nil })
			}
		}
	}
	require.NotZero(t, bystanders)
}
