package e2e

import (
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestACallEndsThoughTheJobsStandardErrorHasStalled(t *testing.T) {
	t.Parallel()
	top, fifo := writeTree(t, map[string]int{"deep/data": 1}), t.TempDir()+"/log"
	require.NoError(t, unix.Mkfifo(fifo, 0o600))
	fd, err := unix.Open(fifo, unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	require.NoError(t, err)
	log := os.NewFile(uintptr(fd), fifo)
	defer log.Close()
	plan, job, _ := planOnLoopback(t, 1)
	treecache(t, plan...).ok(t)
	c := &cluster{state: t.TempDir()}
	c.process = startProgram(t, "sh", "-c", `exec "$@" 2>"$0"`, fifo, treecachePath, "node", "--host", "127.0.0.1", "--job", job, "--dir", c.state, "--cache-size", "64MiB")
	c.awaitOutput(t, "ready", 1)
	for err == nil {
		_, err = unix.Write(fd, []byte{'\n'})
	}
	require.ErrorIs(t, err, unix.EAGAIN)

	r := c.startRank(t, "sh", "-c", `echo >>$0/deep/data; cat $TREECACHE_PREFIX$0/deep/data`, top).wait(t)
	go func() { _, _ = io.Copy(io.Discard, log) }()
	require.Contains(t, r.stderr, "Stale file handle")
	require.Equal(t, 1, c.end(t).code)
}
