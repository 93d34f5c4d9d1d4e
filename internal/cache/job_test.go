package cache

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/cache/protocol"
	"kestrel.example/treecache/internal/cache/store"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/ledger"
	"kestrel.example/treecache/internal/mount/client"
	"kestrel.example/treecache/internal/status"
	"kestrel.example/treecache/internal/storage"
	"kestrel.example/treecache/internal/topology"
)

// A testJob is a job of one tree in this process, on loopback sockets. Its
// storage is a directory with one file, whose chunks the tests ask for.
type testJob struct {
	*testing.T
	spec    *job.Spec
	file    string
	names   []string // of file, which its chunks are read through in turn
	content []byte
	nodes   []*testNode
	lives   []*node // every cache process that there has been
}

// A testNode is what a supervisor holds of a node.
type testNode struct {
	*node
	local        job.Local
	port, cache  *os.File
	mountProcess *client.Client
	kill         func()
	// memory is as much of its cache as is not on a disk, if it has one.
	memory int64
}

const testCacheSize = 2 * store.MinSize

// planJob returns a job that has yet to start. Each of links is the suffix of another name for its file.
func planJob(t *testing.T, nodes, chunks int, links ...string) *testJob {
	t.Parallel()
	j := &testJob{T: t, file: filepath.Join(t.TempDir(), "input"), content: make([]byte, chunks*item.ChunkSize)}
	_, _ = rand.NewChaCha8([32]byte{}).Read(j.content)
	require.NoError(t, os.WriteFile(j.file, j.content, 0o600))
	j.names = []string{j.file}
	for _, suffix := range links {
		require.NoError(t, os.Link(j.file, j.file+suffix))
		j.names = append(j.names, j.file+suffix)
	}
	pins := []string{filepath.Dir(j.file)}
	instant, pinned := storage.Take(pins, storage.Config{Skew: job.DefaultSkew})
	j.spec = &job.Spec{
		Key: job.NewKey(), Instant: instant, Pinned: pinned, Skew: job.DefaultSkew, Pins: pins,
		FanOut: 2, MostTrees: 1, StorageCalls: job.DefaultStorageCalls, MaxFetches: job.DefaultMaxFetches,
	}
	for i := range nodes {
		l, address := listen(t)
		port, err := l.File()
		require.NoError(t, err)
		require.NoError(t, l.Close())
		t.Cleanup(func() { _ = port.Close() })
		j.spec.Nodes = append(j.spec.Nodes, address)
		j.nodes = append(j.nodes, &testNode{port: port, local: job.Local{Spec: j.spec, Node: i, CacheSize: testCacheSize}})
	}
	return j
}

func listen(t *testing.T) (*net.TCPListener, job.Address) {
	l, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	t.Cleanup(func() { _ = l.Close() })
	return l, job.Address{Host: "127.0.0.1", Port: l.Addr().(*net.TCPAddr).Port}
}

// refuse closes each connection that comes to l, as a dead node's machine would.
func refuse(l net.Listener) {
	for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
		_ = conn.Close()
	}
}

func startJob(t *testing.T, nodes, chunks int) *testJob { return planJob(t, nodes, chunks).start() }

// start returns when ranks may start on every node, and the file's entry is cached.
func (j *testJob) start() *testJob {
	for _, n := range j.nodes {
		j.boot(n)
	}
	for _, n := range j.nodes {
		err := n.mountProcess.AwaitStart(j.Context())
		require.NoError(j, err)
	}
	_, err := j.root().mountProcess.Entry(j.Context(), j.file)
	require.NoError(j, err)
	return j
}

// boot starts n under a new supervisor, with an empty disk.
func (j *testJob) boot(n *testNode) {
	n.local.Dir = job.Dir(j.TempDir())
	n.local.Incarnation++
	memory, err := os.Create(filepath.Join(j.TempDir(), "ledger"))
	require.NoError(j, err)
	j.Cleanup(func() { _ = memory.Close() })
	standing := ledger.Recovering
	if n.local.Incarnation == 1 {
		standing = ledger.Voter
	}
	require.NoError(j, ledger.Prepare(memory, standing))
	n.local.Ledger = memory
	cache, err := store.NewArena(n.local.CacheSize, cmp.Or(n.memory, n.local.CacheSize))
	require.NoError(j, err)
	j.Cleanup(func() { _ = cache.Close() })
	n.cache = cache
	n.mountProcess, err = client.New(n.local, cache, func(*status.Mount) {}, func() {})
	require.NoError(j, err)
	j.spawn(n)
}

// spawn starts n's cache process.
func (j *testJob) spawn(n *testNode) {
	l, err := net.FileListener(n.port)
	require.NoError(j, err)
	ctx, cancel := context.WithCancel(j.Context())
	life, err := open(ctx, n.local, n.cache)
	ended := make(chan struct{})
	n.node, n.kill = life, func() { cancel(); <-ended }
	require.NoError(j, err)
	j.lives = append(j.lives, life)
	control, err := protocol.Listen(n.local.Dir)
	require.NoError(j, err)
	go func() {
		defer close(ended)
		assert.NoError(j, life.run(control, l))
	}()
	j.Cleanup(n.kill)
}

// lose ends nodes. If heal is called they come back as they were.
func (j *testJob) lose(nodes ...topology.Node) (heal func()) {
	var refusing []net.Listener
	for _, n := range nodes {
		j.nodes[n].kill()
		l, err := net.FileListener(j.nodes[n].port)
		require.NoError(j, err)
		j.Cleanup(func() { _ = l.Close() })
		go refuse(l)
		refusing = append(refusing, l)
	}
	return func() {
		for i, n := range nodes {
			require.NoError(j, refusing[i].Close())
			j.spawn(j.nodes[n])
		}
	}
}

func (j *testJob) eventually(what string, done func() bool) {
	j.Helper()
	require.Eventually(j, done, time.Minute, 5*time.Millisecond, what)
}

func (j *testJob) root() (root *testNode) {
	j.eventually("a root", func() bool {
		at := slices.IndexFunc(j.nodes, func(n *testNode) bool { return n.ledger.Leading() })
		root = j.nodes[max(at, 0)]
		return at >= 0
	})
	return root
}

func (j *testJob) chunk(index int) item.Key {
	return item.ChunkOf(j.names[index%len(j.names)], uint32(index))
}

// read reads a chunk as a rank of n would, and checks its bytes.
func (j *testJob) read(n *testNode, index int) error {
	got := make([]byte, item.ChunkSize)
	if err := n.mountProcess.ReadAt(j.Context(), j.chunk(index), got, 0); err != nil {
		return err
	}
	if !bytes.Equal(got, j.content[index*item.ChunkSize:][:item.ChunkSize]) {
		return fmt.Errorf("chunk %d has wrong bytes", index)
	}
	return nil
}

// readLater is read on a goroutine of its own.
func (j *testJob) readLater(n *testNode, index int) <-chan error {
	outcome := make(chan error, 1)
	go func() { outcome <- j.read(n, index) }()
	return outcome
}

// bytesFetched returns how much content all roots have read from storage.
func (j *testJob) bytesFetched() (total int) {
	for _, n := range j.lives {
		if n.hasRoot.Load() {
			total += int(n.root().Status().Bytes)
		}
	}
	return total
}

// keeps reports whether n has the first chunk in the given class or a higher one.
func (j *testJob) keeps(n topology.Node) bool {
	return j.nodes[n].store.Class(j.id(j.chunk(0))) == store.Last
}

// twoCopies waits until two replicas other than those lost have the first chunk, and returns them.
// They need not be its first two, since one that is slow to answer is passed over.
func (j *testJob) twoCopies(lost ...topology.Node) (holders []topology.Node) {
	j.Helper()
	j.eventually("two copies", func() bool {
		holders = slices.DeleteFunc(j.nodes[0].topology.Replicas(j.id(j.chunk(0))), func(n topology.Node) bool {
			return slices.Contains(lost, n) || !j.keeps(n)
		})
		return len(holders) >= 2
	})
	return holders
}

// leaf returns the last node of the tree but node 0, and its parent.
func (j *testJob) leaf() (leaf, parent *testNode) {
	leaf = j.nodes[len(j.nodes)-1]
	return leaf, j.nodes[leaf.topology.Parent(leaf.self, 0)]
}

func (j *testJob) id(key item.Key) item.ID { return j.spec.Key.Salt().ID(key) }
