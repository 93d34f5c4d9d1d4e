package cache

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/topology"
)

func TestNodesThatAreRebootedInTurnAsSoonAsEachIsReadyKeepTheirRoot(t *testing.T) {
	j := startJob(t, 3, 2)
	root := j.root()
	for _, n := range j.nodes {
		if n != root {
			n.kill()
			j.boot(n)
			_, err := n.mountProcess.AwaitOpen(t.Context())
			require.NoError(t, err)
			require.True(t, n.ledger.Voting())
		}
	}
	require.NoError(t, j.read(root, 1))
}

// Rounds of the ledger come only over links that others dial.
func TestANodeThatCannotBeDialledHearsOfANewRoot(t *testing.T) {
	j := planJob(t, 5, 2)
	deaf := j.nodes[4]
	l, nowhere := listen(t)
	go refuse(l)
	j.spec.Nodes[4] = nowhere
	j.start()
	for _, n := range j.nodes[:4] {
		deaf.do(func() { deaf.core.Health.Probe(n.self) })
		j.eventually("a link that is open already", func() (open bool) {
			deaf.do(func() { open = deaf.dialled[n.self] != nil && deaf.dialled[n.self].link != nil })
			return open
		})
	}
	old := j.root()
	j.lose(old.self)
	others := slices.DeleteFunc(slices.Clone(j.nodes[:4]), func(n *testNode) bool { return n == old })
	require.NoError(t, j.read(others[0], 0))
	j.eventually("news of the root", func() bool {
		view, _ := deaf.ledger.View()
		return view.Leader != old.self && view.Leader != topology.None
	})
	require.NoError(t, j.read(deaf, 1))
}
