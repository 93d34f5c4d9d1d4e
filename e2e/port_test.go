package e2e

import (
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The cache process of a node that has just been killed holds the port until its memory is freed.
func TestANodeWaitsForAPortThatIsAboutToBeFree(t *testing.T) {
	t.Parallel()
	plan, job, addresses := planOnLoopback(t, 1)
	dying, err := net.Listen("tcp", addresses[0])
	require.NoError(t, err)
	defer dying.Close()
	treecache(t, plan...).ok(t)
	c := &cluster{state: t.TempDir()}
	c.process = startProgram(t, treecachePath, "node", "--host", "127.0.0.1", "--job", job, "--dir", c.state, "--cache-size", "64MiB")
	require.Eventually(t, func() bool {
		_, err := os.Stat(c.state + "/0")
		return err == nil
	}, patience, time.Millisecond)
	require.NoError(t, dying.Close())
	c.awaitOutput(t, "ready", 1)
	conn, err := net.Dial("tcp", addresses[0])
	require.NoError(t, err)
	require.NoError(t, conn.Close())
	c.end(t).ok(t)
}

// A job that is described before a host has answered expects it at the usual port, which another job may have there.
func TestALateHostWhosePortIsTakenServesItsRanks(t *testing.T) {
	ownCores(t, 4)
	c := inCentre(t, `on n2 python3 -c '
import signal, socket
held = socket.create_server(("", 12000))
open("held", "w")
signal.pause()' &
await test -e held
as-user salloc -Q -N4 sh -c 'touch granted; until [ -e go ]; do sleep 0.05; done
	treecache run --port 12000 --in-place /shared/storage/env -- srun sh -c "touch started; /shared/storage/env/show"' &
await test -e granted
kill -STOP $(cat /run/cluster/n2.slurmd.pid)
touch go
await test -e started
kill -CONT $(cat /run/cluster/n2.slurmd.pid)
wait $!`)
	assert.Equal(t, everyNode, c.lines())
	assert.Equal(t, 1, c.counts(t).Files["env/data"])
}
