package ledger

import (
	"bytes"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/item/wire"
	"kestrel.example/treecache/internal/peer/topology"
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
	links    [][]func([]byte) // by sender and receiver
}

func startJob(t testing.TB, nodes int) *job {
	return startJobOver(t, nodes, func(_ testing.TB, receive func([]byte)) func([]byte) { return receive })
}

func startJobOver(t testing.TB, nodes int, link func(testing.TB, func([]byte)) func([]byte)) *job {
	j := &job{t: t, hosts: machines(nodes, 1), councils: make([]atomic.Pointer[Council], nodes)}
	j.links = make([][]func([]byte), nodes)
	for from := range nodes {
		for to := range nodes {
			j.links[from] = append(j.links[from], link(t, func(msg []byte) {
				if peer := j.councils[to].Load(); peer != nil {
					peer.Receive(topology.Node(from), msg)
				}
			}))
		}
	}
	for n := range nodes {
		j.dirs = append(j.dirs, t.TempDir())
		j.start(n, 1)
	}
	return j
}

func (j *job) start(n int, incarnation uint64) *Council {
	c, err := Open(Config{
		Self: topology.Node(n), Incarnation: incarnation, Dir: j.dirs[n], Hosts: j.hosts, Log: silent,
		Send: func(to topology.Node, msg []byte) { j.links[n][to](msg) },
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

func TestAnItemIsGrantedThreeTimesAtMost(t *testing.T) {
	_, root := startJob(t, 1).root()
	ctx, id := t.Context(), idOf(0)
	for seen := range MaxFetches {
		require.ErrorIs(t, root.Grant(ctx, id, seen+1), ErrConflict)
		require.NoError(t, root.Grant(ctx, id, seen))
		require.Equal(t, seen+1, root.Fetches(id))
	}
	require.ErrorIs(t, root.Grant(ctx, id, MaxFetches), ErrSpent)
	require.ErrorIs(t, root.Grant(ctx, id, -1), ErrConflict)
}

func TestOneOfManyRivalCallsIsGranted(t *testing.T) {
	_, root := startJob(t, 1).root()
	var granted atomic.Int32
	var calls sync.WaitGroup
	for i := range 1000 {
		calls.Go(func() {
			if root.Grant(t.Context(), idOf(i%10), 0) == nil {
				granted.Add(1)
			}
		})
	}
	calls.Wait()
	require.EqualValues(t, 10, granted.Load())
}

func TestARefundCountsOnceAndOnlyForThisRootsGrant(t *testing.T) {
	j := startJob(t, 1)
	_, root := j.root()
	ctx, id := t.Context(), idOf(0)
	require.NoError(t, root.Grant(ctx, id, 0))
	require.NoError(t, root.Grant(ctx, id, 1))
	root.Refund(id)
	root.Refund(id)
	require.NoError(t, root.Grant(ctx, id, 1))
	require.NoError(t, root.Close())
	root = j.start(0, 1)
	root.Refund(id)
	require.NoError(t, root.Grant(ctx, id, 2))
}

func TestOnlyTheRootGrantsAndPublishes(t *testing.T) {
	j := startJob(t, 3)
	n, root := j.root()
	other := j.councils[(n+1)%3].Load()
	require.ErrorIs(t, other.Grant(t.Context(), idOf(0), 0), ErrNotRoot)
	_, err := other.Publish(t.Context(), idOf(0), nil)
	require.ErrorIs(t, err, ErrNotRoot)

	require.NoError(t, other.Close())
	require.NoError(t, j.councils[(n+2)%3].Load().Close())
	_, changed := root.News()
	require.ErrorIs(t, root.Grant(t.Context(), idOf(0), 0), ErrNotRoot, "a root with no majority gives up")
	<-changed
}

func TestValuesOfEverySizeUpToTheLimitArePublished(t *testing.T) {
	_, root := startJob(t, 1).root()
	for i, size := range []int{0, 1, batchSize, MaxValue} {
		value := bytes.Repeat([]byte{byte(i)}, size)
		got, err := root.Publish(t.Context(), idOf(i), value)
		require.NoError(t, err)
		require.True(t, bytes.Equal(value, got))
	}
	_, err := root.Publish(t.Context(), idOf(9), make([]byte, MaxValue+1))
	require.ErrorContains(t, err, "over the limit")
	_, ok := root.Published(idOf(9))
	require.False(t, ok)
}

func TestNewsTravelsAndOlderNewsIsIgnored(t *testing.T) {
	j := startJob(t, 16)
	n, root := j.root()
	listener := j.councils[15].Load()
	before, changed := listener.News()
	news, _ := root.News()
	r := wire.NewReader(news.Append(nil))
	listener.Hear(ReadNews(r, 16))
	require.NoError(t, r.Close())
	if before.Term == 0 {
		<-changed
	}
	listener.Hear(before)
	heard, _ := listener.News()
	require.EqualValues(t, n, heard.Root)
	require.Equal(t, news.Term, heard.Term)
}

func TestOpenRefusesANodeOutsideTheJob(t *testing.T) {
	_, err := Open(Config{Self: 3, Hosts: machines(3, 1), Dir: t.TempDir(), Log: silent})
	require.ErrorContains(t, err, "no node 3 in a job of 3 nodes")
}
