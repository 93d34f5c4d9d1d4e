package e2e

import (
	"fmt"
	"os"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/prefetch/cores"
)

func TestCoresAreKeptAwakeOnAPlannedHostButNeverByLocal(t *testing.T) {
	t.Parallel()
	if runtime.NumCPU() < 2 {
		t.Skip("it takes two cores")
	}
	// The rank searches on two cores until its input ends.
	search := []string{"python3", "-c", `
import itertools, os, select, sys
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-2:])
for i in itertools.count():
    assert not os.path.exists('%s%s/lib%d.so' % (os.environ['TREECACHE_PREFIX'], sys.argv[1], i))
    if i == 2000: print('searching', flush=True)
    if select.select([0], [], [], 0)[0]: break`, filesNamed(t, "a")}
	spins := func(c *cluster) bool {
		return len(processesMentioning(fmt.Sprint(cores.Command, " -- ", c.prefix(0)))) > 0
	}
	plan, file, _ := planOnLoopback(t, 1)
	treecache(t, plan...).ok(t)
	planned := &cluster{state: t.TempDir()}
	planned.process = startProgram(t, treecachePath, "node", "--job", file, "--dir", planned.state, "--host", "127.0.0.1")
	planned.awaitOutput(t, "ready", 1)

	for c, own := range map[*cluster]bool{startCluster(t, 1): false, planned: !job.HasCPUQuota(os.DirFS("/"))} {
		rank := c.startRank(t, search...)
		if rank.awaitOutput(t, "searching", 1); own {
			assert.Eventually(t, func() bool { return spins(c) }, patience, 10*time.Millisecond)
		}
		rank.wait(t).ok(t)
		assert.Equal(t, own, spins(c))
	}
	require.NoError(t, planned.cmd.Process.Signal(syscall.SIGTERM))
	planned.wait(t).ok(t)
	assert.Eventually(t, func() bool { return !spins(planned) }, patience, 10*time.Millisecond)
}
