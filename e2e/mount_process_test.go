package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/testbed/standin"
)

// The kernel retries a failed page for each rank in turn, and a saved file that
// cannot be had from its snapshot is then tried on live storage.
func TestRanksQueuedForAStalledPageAllGetTheirErrorInTime(t *testing.T) {
	ownCores(t, 4)
	p := newPackedTree(t)
	p.write(t, "middle", 200, 8<<20)
	p.write(t, "zone", 201, 8<<20) // keeps the former away from the manifest's range
	server := serveStandin(t, standin.Config{Dir: p.top})
	shared := mountStandin(t, server, "root")
	treecache(t, "snapshot", "save", shared+"/sw", "--out", p.file).ok(t)
	prefix := startCluster(t, 1, "--snapshot", shared+"/sw.snap").prefix(0)

	server.SetMode(standin.Stall)
	defer server.SetMode(standin.Up)
	// Each rank waits to open this, so they read together, however long they take to start.
	gate := filepath.Join(t.TempDir(), "gate")
	require.NoError(t, syscall.Mkfifo(gate, 0o600))
	var ranks []*process
	for i := range 400 { // two for each page
		ranks = append(ranks, startProgram(t, "env", "LC_ALL=C", "dd", "if="+prefix+shared+"/sw/middle", "of="+gate, "bs=4096", fmt.Sprint("skip=", 600+i/2*4), "count=1"))
	}
	start := time.Now()
	open, err := os.OpenFile(gate, os.O_RDWR, 0)
	require.NoError(t, err)
	defer open.Close()
	for _, rank := range ranks {
		assert.Contains(t, rank.wait(t).stderr, "Input/output error")
	}
	assert.Less(t, time.Since(start), 30*time.Second)
}

func TestRefusedWritesAreCounted(t *testing.T) {
	t.Parallel()
	if scope, _ := os.ReadFile("/proc/sys/kernel/yama/ptrace_scope"); len(scope) > 0 && scope[0] != '0' && os.Geteuid() != 0 {
		t.Skip("Yama hides the ranks' system calls")
	}
	top := t.TempDir()
	c := startCluster(t, 1)
	cached := c.prefix(0) + top
	require.NoFileExists(t, cached+"/absent")
	// A thread's call is hidden until it sleeps, so each kind of write is tried a few times.
	for i := range 4 {
		require.ErrorIs(t, os.WriteFile(fmt.Sprint(cached, "/lock", i), nil, 0o644), syscall.EROFS)
		require.ErrorIs(t, os.Mkdir(fmt.Sprint(cached, "/build", i), 0o755), syscall.EROFS)
	}
	mountProcess := c.status(t).Nodes[0].Mount
	assert.Len(t, mountProcess.Written, int(mountProcess.RefusedWrites))
	assert.Regexp(t, top+"/lock", mountProcess.Written)
	assert.Regexp(t, top+"/build", mountProcess.Written)
	assert.NotContains(t, mountProcess.Written, top+"/absent")
}
