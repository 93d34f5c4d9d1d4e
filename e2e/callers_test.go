package e2e

import (
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/mount/fuse"
)

func TestALazyUnmountKillsRanksWithSoftwareAndFailsTheJob(t *testing.T) {
	t.Parallel()
	top := writeTree(t, map[string]int{"deep/data": 1})
	node := startLoneNode(t, "--software", top)
	rank := node.startRank(t, "sh", "-c", "exec 3<$TREECACHE_PREFIX$0/deep/data; echo ready; exec sleep 20", top)
	rank.awaitOutput(t, "ready", 1)
	require.NoError(t, fuse.Detach(node.prefix(0)))
	assert.Equal(t, -1, rank.wait(t).code)
	assertFailed(t, node.end(t), node.prefix(0))
}

func TestAFailedReadCountsInAStepWithItsOwnMountAndProcessIDs(t *testing.T) {
	needRoot(t)
	t.Parallel()
	for plain, want := range []int{1, 0} {
		top := writeTree(t, map[string]int{"deep/data": 40 << 20})
		node := startLoneNode(t)
		r := startProgram(t, "unshare", "--mount", "--pid", "--fork", "--mount-proc", "sh", "-c", `umount -l $0; exec env "$@"`, node.prefix(0),
			fmt.Sprint("TREECACHE_PLAIN_ERRORS=", plain), treecachePath, "exec", "--dir", node.state, "--", systemPython, "-c", `import os, sys
cached = os.open(os.environ["TREECACHE_PREFIX"] + sys.argv[1], os.O_RDONLY)
os.pwrite(os.open(sys.argv[1], os.O_WRONLY), b"y", 0)
os.pread(cached, 1, 30 << 20)`, top+"/deep/data").wait(t)
		require.Contains(t, r.stderr, "OSError")
		assert.Equal(t, want, node.end(t).code, &node.stderr)
	}
}

func TestADirectoryThatAProgramAddsToItsSearchPathIsNotPassedOver(t *testing.T) {
	t.Parallel()
	top := writeTree(t, map[string]int{"a/deep/src/model.py": 0, "b/deep/src/model.py": 0, "other/model.py": 0})
	c := startCluster(t, 1)
	for changed, added := range map[string]string{"/a/deep/src": "/a/deep/src", "/b/deep": "/b/deep/src"} {
		require.NoError(t, os.Chmod(top+changed, 0o775))
		r := c.inRank(t, c.prefix(0)+top, python(`import sys; sys.path += ['$D`+added+`', '`+top+`/other']; import model; print(model)`)+"; echo $?")
		assert.Equal(t, "137\n", r.stdout, r.stderr)
	}
}

func TestPlainErrorsFailNoJobThoughTheMountProcessIsPaused(t *testing.T) {
	t.Parallel()
	top := writeTree(t, map[string]int{"deep/data": 1})
	node := startLoneNode(t)
	require.NoError(t, os.WriteFile(top+"/deep/data", nil, 0o644))
	rank := node.startRank(t, "env", "TREECACHE_PLAIN_ERRORS=1", systemPython, "-c", `import os, sys, threading
def look():
    while True: os.path.exists(sys.argv[1])
for _ in range(4): threading.Thread(target=look, daemon=True).start()
print("ready", flush=True); sys.stdin.read()`, node.prefix(0)+top+"/deep/data")
	rank.awaitOutput(t, "ready", 1)
	mountProcess := node.child(t, 0, "front")
	for range 20 {
		time.Sleep(20 * time.Millisecond)
		require.NoError(t, syscall.Kill(mountProcess, syscall.SIGSTOP))
		time.Sleep(550 * time.Millisecond)
		require.NoError(t, syscall.Kill(mountProcess, syscall.SIGCONT))
	}
	rank.wait(t).ok(t)
	node.end(t).ok(t)
}
