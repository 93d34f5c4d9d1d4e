package e2e

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/job"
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

func TestANodeThatTheMajorityNeedsIsRestartedInGoodOrder(t *testing.T) {
	restartBeside(t, func(string) {})
}

func TestANodeIsRestartedInGoodOrderBesideAFrozenOne(t *testing.T) {
	restartBeside(t, func(address string) { // a frozen node is an open port with nothing behind it
		l, err := net.Listen("tcp", address)
		require.NoError(t, err)
		t.Cleanup(func() { _ = l.Close() })
	})
}

func (c *cluster) endInGoodOrder(t *testing.T) {
	require.NoError(t, c.cmd.Process.Signal(syscall.SIGTERM))
	c.wait(t).ok(t)
}

// restartBeside restarts one of three nodes, once another has been lost.
func restartBeside(t *testing.T, lost func(address string)) {
	t.Parallel()
	storage := mountStandin(t, serveStandin(t, standin.Config{Dir: filesNamed(t, "a", "b")}), "all")
	plan, file, addresses := planOnLoopback(t, 3)
	treecache(t, plan...).ok(t)
	nodes := startNodes(t, file, 3)
	for _, c := range nodes {
		c.awaitOutput(t, "ready", 1)
	}
	nodes[2].endInGoodOrder(t)
	lost(addresses[2])
	assert.Equal(t, "a", cat(t, nodes[1].prefix(0)+storage+"/a").ok(t))
	nodes[0].endInGoodOrder(t)
	startNodes(t, file, 1)[0].awaitOutput(t, "ready", 1)
	assert.Equal(t, "b", cat(t, nodes[1].prefix(0)+storage+"/b").ok(t))
}

// A node that reads its job from a pipe has nowhere but its own machine to note its start, and may come back without that.
func TestANodeThatCannotTellItHasRunDoesNotVote(t *testing.T) {
	ownCores(t, 4)
	storage := mountStandin(t, serveStandin(t, standin.Config{Dir: filesNamed(t, "a", "b")}), "all")
	plan, file, _ := planOnLoopback(t, 5)
	treecache(t, append(plan, "--max-fetches", "1", "--deadline", "8s")...).ok(t)
	spec, err := job.Load(file)
	require.NoError(t, err)
	nodes := make([]*cluster, 5)
	start := func(i int) {
		nodes[i] = &cluster{state: t.TempDir()}
		nodes[i].process = startProgram(t, "bash", "-c", `exec "$@" < <(cat "$0")`, file,
			treecachePath, "node", "--job", "-", "--dir", nodes[i].state, "--host", fmt.Sprint("127.0.0.", i+1), "--cache-size", "64MiB")
	}
	kill := func(which ...int) { // their ledgers stay in memory
		for _, i := range which {
			require.NoError(t, nodes[i].cmd.Process.Kill())
			nodes[i].wait(t)
			_ = startProgram(t, "fusermount3", "-uz", nodes[i].prefix(0)).wait(t)
		}
	}
	wipe := func(i int) { // as a reboot with an empty disk does
		for _, dir := range []string{"/dev/shm", "/var/tmp"} {
			traces, _ := filepath.Glob(fmt.Sprintf("%s/treecache-%d-nodes/*%016x-%d.*", dir, os.Geteuid(), spec.Key.Number("name"), i))
			require.Len(t, traces, 1)
			require.NoError(t, os.Remove(traces[0]))
		}
	}
	for i := range nodes {
		start(i)
	}
	for _, c := range nodes {
		c.awaitOutput(t, "ready", 1)
	}
	kill(3, 4)
	assert.Equal(t, "a", cat(t, nodes[2].prefix(0)+storage+"/a").ok(t))

	kill(0, 1, 2)
	wipe(2)
	for _, i := range []int{2, 3, 4} {
		start(i)
	}
	assert.Never(t, func() bool { return strings.Contains(nodes[2].stdout.String(), "ready") }, 6*time.Second, 100*time.Millisecond)

	start(0) // the only one within reach that knows of the fetch
	nodes[2].awaitOutput(t, "ready", 1)
	assert.Contains(t, cat(t, nodes[2].prefix(0)+storage+"/a").stderr, "Input/output error")
	assert.Equal(t, "b", cat(t, nodes[2].prefix(0)+storage+"/b").ok(t))

	// Once every machine has lost all traces, only the first root's note beside the job file is left.
	kill(0, 2, 3, 4)
	for i := range nodes {
		wipe(i)
		start(i)
	}
	r := nodes[0].wait(t)
	assert.Equal(t, 1, r.code)
	assert.Contains(t, r.stderr, "plan a new job")
}
