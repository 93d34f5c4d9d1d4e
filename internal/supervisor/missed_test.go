package supervisor

import (
	"net"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/job"
)

func TestHalfOfAJobLeavesNoLedgersBehind(t *testing.T) {
	other, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer other.Close()
	own := &Node{ledgerPath: "ledger"}
	own.Spec = &job.Spec{Nodes: []job.Address{{Host: "127.0.0.1", Port: 1}, {Host: "127.0.0.1", Port: other.Addr().(*net.TCPAddr).Port}}}
	assert.False(t, (&Host{Nodes: []*Node{own}}).isMissed())
}
