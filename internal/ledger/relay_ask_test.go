package ledger

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"kestrel.example/treecache/internal/topology"
)

// An idle leader makes no round, which is what would show the node another way.
func TestANodeThatAsksForItsVoteDoesNotRelyOnOneRelay(t *testing.T) {
	hosts := make([]string, 2*fanOut)
	for i := range hosts {
		hosts[i] = fmt.Sprint("n", i)
	}
	nodes, asked := newTree(len(hosts), fanOut), map[topology.Node]bool{}
	c := NewCore(Config{
		Self: nodes.node(fanOut), Hosts: hosts, MaxFetches: 3, Region: NewHeap(Recovering), Log: slog.New(slog.DiscardHandler),
		Send: func(to topology.Node, _ []byte) { asked[to] = true },
	}, 0)
	c.Hear(View{Term: 1, Leader: nodes.node(5), Members: []topology.Node{nodes.node(5)}})
	for now := time.Duration(0); now < 3*time.Second; now += heartbeatEvery {
		c.Tick(now)
	}
	assert.Greater(t, len(asked), 2)
}
