package e2e

import (
	"fmt"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/testbed/standin"
)

// laggingHost starts a job of three hosts on storage that has the file f, and whose writers stamp their own changes. It returns the last host.
// One machine has one clock. So that host's writes are stamped lag too early, and its copy of the job's instant is as much later.
func laggingHost(t *testing.T, lag time.Duration) (last *cluster, storage, disk string) {
	if _, err := exec.LookPath("bindfs"); err != nil {
		t.Skip("needs bindfs")
	}
	t.Parallel()
	storage, disk = t.TempDir(), filesNamed(t, "f")
	below := mountStandin(t, serveStandin(t, standin.Config{Dir: disk, Age: lag}), "all")
	server := startProgram(t, "bindfs", "-f", "--no-allow-other", "-o", "subtype=ceph-fuse", below, storage)
	require.Eventually(t, func() bool { return len(mountsUnder(t, storage)) > 0 }, patience, 10*time.Millisecond)
	t.Cleanup(func() {
		shell(t, "/", "fusermount3 -uz "+storage)
		_ = server.cmd.Process.Kill() // another test's namespace may keep a copy of its mount, and it would then keep the one below busy
		server.wait(t)
	})
	plan, file, _ := planOnLoopback(t, 3)
	treecache(t, plan...).ok(t)
	spec, err := job.Load(file)
	require.NoError(t, err)
	require.True(t, spec.WritersStamp, "a host may not have mounted that storage yet")
	spec.Instant = spec.Instant.Add(lag)
	require.NoError(t, job.Save(file+"-late", spec))
	for i, file := range []string{file, file, file + "-late"} {
		c := &cluster{state: t.TempDir()}
		c.process = startProgram(t, treecachePath, "node", "--job", file, "--dir", c.state, "--host", fmt.Sprint("127.0.0.", i+1))
		t.Cleanup(func() {
			_ = c.cmd.Process.Signal(syscall.SIGTERM) // it may have ended
			c.wait(t)
		})
		last = c
	}
	return last, storage, disk
}

func TestWhatAHostWithALaggingClockWritesIsNotTakenForOld(t *testing.T) {
	c, storage, disk := laggingHost(t, 10*time.Second)
	c.awaitOutput(t, "ready 2", 1)
	r := treecache(t, "exec", "--dir", c.state, "--", "sh", "-c", `echo new >"$1/f"; cat "$TREECACHE_PREFIX$0/f"`, storage, disk)
	assert.Empty(t, r.stdout)
	assert.NotZero(t, r.code)
}

func TestAHostWhoseClockLagsFarDoesNotStart(t *testing.T) {
	c, _, _ := laggingHost(t, time.Hour)
	r := c.wait(t)
	assert.Equal(t, 1, r.code)
	assert.Contains(t, r.stderr, "clock is at least")
}
