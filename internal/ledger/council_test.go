package ledger

import (
	"fmt"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/topology"
)

var silent = slog.New(slog.DiscardHandler)

func idOf(i int) item.ID { return item.ChunkOf("/file", uint32(i)).ID() }

// machines spreads nodes over hosts, perHost to each.
func machines(nodes, perHost int) (hosts []string) {
	for n := range nodes {
		hosts = append(hosts, fmt.Sprint("host", n/perHost))
	}
	return hosts
}

// A job is real councils, with real clocks and directories, in one process.
type job struct {
	t        testing.TB
	hosts    []string
	dirs     []string
	councils []atomic.Pointer[Council]
}

func startJob(t testing.TB, nodes int) *job {
	j := &job{t: t, hosts: machines(nodes, 1), councils: make([]atomic.Pointer[Council], nodes)}
	for n := range nodes {
		j.dirs = append(j.dirs, t.TempDir())
		j.start(n, 1)
	}
	return j
}

func (j *job) start(n int, incarnation uint64) *Council {
	c, err := Open(Config{
		Self: topology.Node(n), Incarnation: incarnation, Dir: j.dirs[n], Hosts: j.hosts, Log: silent,
		Send: func(to topology.Node, msg []byte) {
			if peer := j.councils[to].Load(); peer != nil {
				peer.Receive(topology.Node(n), msg)
			}
		},
	})
	require.NoError(j.t, err)
	j.t.Cleanup(func() { c.Close() })
	j.councils[n].Store(c)
	return c
}

func (j *job) root() (n int, c *Council) {
	require.Eventually(j.t, func() bool {
		for n = range j.councils {
			if c = j.councils[n].Load(); c.Leading() {
				return true
			}
		}
		return false
	}, time.Minute, time.Millisecond)
	return n, c
}

func TestLedgerOutlivesARestartOfEachProcess(t *testing.T) {
	for _, nodes := range []int{1, 2, 3, 5, 16} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			t.Parallel()
			j := startJob(t, nodes)
			_, root := j.root()
			require.NoError(t, root.Grant(t.Context(), idOf(0), 0))
			_, err := root.Publish(t.Context(), idOf(0), []byte("first"))
			require.NoError(t, err)
			for n := range min(nodes, 3) {
				require.NoError(t, j.councils[n].Load().Close())
				j.start(n, 1)
				_, root = j.root()
				require.Equal(t, 1, root.Fetches(idOf(0)))
				value, err := root.Publish(t.Context(), idOf(0), []byte("second"))
				require.NoError(t, err)
				require.Equal(t, "first", string(value))
			}
		})
	}
}
