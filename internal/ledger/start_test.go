package ledger

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNodesThatStartOverSecondsCostNoNodeManyLinks(t *testing.T) {
	const spread = 5 * time.Second
	s := planSim(t, *largeJob, 1)
	s.start(0)
	for _, node := range s.except(0) {
		s.after(time.Duration(s.rng.Int64N(int64(spread))), func() { s.start(node) })
	}
	s.run(spread)
	require.True(t, s.nodes[0].Leading())
	links := make([]int, len(s.nodes))
	for link := range s.arrives {
		links[link[0]]++
		links[link[1]]++
	}
	require.Less(t, slices.Max(links), 6*fanOut)
}
