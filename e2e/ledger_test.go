package e2e

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/testbed/standin"
)

// startNodes starts the nodes of a job that planOnLoopback made, each with an empty directory.
func startNodes(t *testing.T, file string, count int) (nodes []*cluster) {
	for i := range count {
		c := &cluster{state: t.TempDir()}
		c.process = startProgram(t, treecachePath, "node", "--job", file, "--dir", c.state, "--host", fmt.Sprint("127.0.0.", i+1), "--cache-size", "64MiB")
		nodes = append(nodes, c)
	}
	return nodes
}

func TestNoSecondLedgerCountsFromZero(t *testing.T) {
	t.Parallel()
	storage := mountStandin(t, serveStandin(t, standin.Config{Dir: filesNamed(t, "a", "b")}), "all")
	plan, file, _ := planOnLoopback(t, 3)
	treecache(t, append(plan, "--max-fetches", "2")...).ok(t)

	// A killed node's ledger outlives it, though its cache does not.
	for life := range 3 {
		nodes := startNodes(t, file, 3)
		for _, c := range nodes {
			c.awaitOutput(t, "ready", 1)
		}
		r, signal := cat(t, nodes[1].prefix(0)+storage+"/a"), syscall.SIGKILL
		if life < 2 {
			assert.Equal(t, "a", r.ok(t))
		} else {
			assert.Contains(t, r.stderr, "Input/output error")
			assert.Eventually(t, func() bool { return strings.Contains(nodes[1].stderr.String(), "--max-fetches") }, patience, time.Millisecond)
			assert.Equal(t, "b", cat(t, nodes[1].prefix(0)+storage+"/b").ok(t))
			signal = syscall.SIGTERM
		}
		for _, c := range nodes {
			require.NoError(t, c.cmd.Process.Signal(signal))
		}
		for _, c := range nodes {
			c.wait(t)
			_ = startProgram(t, "fusermount3", "-uz", c.prefix(0)).wait(t)
		}
	}

	// Nodes that ended in good order have given their memory back.
	nodes := startNodes(t, file, 3)
	r := nodes[0].wait(t)
	assert.Equal(t, 1, r.code)
	assert.Contains(t, r.stderr, "plan a new job")
	for _, c := range nodes[1:] {
		_ = c.cmd.Process.Signal(os.Interrupt)
		c.wait(t)
	}

	treecache(t, plan...).ok(t)
	marks, err := os.ReadDir(file + ".started")
	require.NoError(t, err)
	assert.Empty(t, marks)
}
