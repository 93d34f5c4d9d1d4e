package e2e

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/image/format"
	"kestrel.example/treecache/internal/image/pack"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/testbed/standin"
)

// startRanks is startCluster, and also returns each node's "/" as its ranks see it.
func startRanks(t *testing.T, state string, nodes int, flags ...string) (c *cluster, roots []string) {
	c = &cluster{state: state}
	hold := t.TempDir() + "/hold" // the other ranks end with rank 0
	require.NoError(t, syscall.Mkfifo(hold, 0o600))
	c.process = startLocal(t, state, nodes, "echo $TREECACHE_NODE /proc/$$/root; [ $TREECACHE_RANK = 0 ] && exec cat 3<>"+hold+"; exec cat "+hold, flags...)
	c.awaitOutput(t, "/root\n", nodes)
	for _, line := range sortedLines(c.stdout.String()) {
		roots = append(roots, strings.Fields(line)[1])
	}
	return c, roots
}

// addTinyFiles gives p so many files of one byte.
func (p *packedTree) addTinyFiles(t *testing.T, count int) {
	for i := range count {
		p.write(t, fmt.Sprint("tiny", i), byte(i), 1)
	}
}

// An export of several volumes repeats inode numbers. The flag once had nodes copy the tree, and join such files.
func TestSavedFilesKeepTheirOwnBytesAndOwnersWhateverUnpackSays(t *testing.T) {
	t.Parallel()
	top, private := t.TempDir(), t.TempDir()
	require.NoError(t, errors.Join(os.Mkdir(top+"/tree", 0o755), os.Chmod(private, 0o700)))
	f, err := os.Create(top + "/tree.snap")
	require.NoError(t, err)
	defer f.Close()
	w := pack.NewWriter(f, format.Compress)
	defer w.Close()
	file := func(name, content string, ino uint64, mode uint32) format.Record {
		extents, err := w.Append(nil, pack.Main, pack.NewChunk([]byte(content)))
		require.NoError(t, err)
		return format.Record{Name: name, Extents: extents, Entry: item.Entry{Ino: ino, Nlink: 2, UID: 54321, Mode: unix.S_IFREG | mode, Size: int64(len(content))}}
	}
	require.NoError(t, w.Finish(top+"/tree", time.Now(), []format.Record{
		{Entry: item.Entry{Ino: 2, Mode: unix.S_IFDIR | 0o755}, Children: 4},
		file("a", "one\n", 3, 0o744), file("b", "another\n", 3, 0o744),
		{Name: "c", Entry: item.Entry{Ino: 4, Nlink: 2, Mode: unix.S_IFLNK | 0o777, Target: private, Size: int64(len(private))}},
		file("d", "open\n", 4, 0o777),
	}))
	r := runLocal(t, 1, "cd "+top+"/tree; cat a b d; [ ! -O a ] || echo mine", "--snapshot", f.Name())
	assert.Equal(t, result{"one\nanother\nopen\n", r.stderr, 0}, r)
	assert.EqualValues(t, 0o700, lstat(t, private).Mode&0o777)
}

// Ranks that take listdir(d)[rank::n] need every node to agree.
func TestADirectoryIsListedInOneOrderLiveOrSaved(t *testing.T) {
	t.Parallel()
	p := newPackedTree(t)
	p.addTinyFiles(t, 1200)
	require.NoError(t, errors.Join(os.Link(p.dir+"/small1", p.dir+"/a link"), os.Symlink("small1", p.dir+"/m"), os.Mkdir(p.dir+"/n", 0o755)))
	p.save(t)
	list := func(flags ...string) string {
		return runLocal(t, 1, "cd $TREECACHE_PREFIX"+p.dir+" && find", flags...).ok(t)
	}
	live := list()
	assert.Greater(t, strings.Count(live, "\n"), 1200)
	assert.Equal(t, live, list("--snapshot", p.file))
}

func TestATreeKeepsItsInodesAndLocksFromStartToEnd(t *testing.T) {
	t.Parallel()
	p := newPackedTree(t)
	p.addTinyFiles(t, 1000)
	p.save(t)
	script := `set -e; cd ` + p.dir + `; out=$(mktemp -d); trap 'rm -r $out' EXIT
		identify() { stat -c '%d %i %u %g' . small1 $PWD $PWD/small1; }
		before=$(identify); exec 3<.; flock 3
		cp -r $PWD $out/copy & for i in $(seq 20000); do test ! -e absent$i; done; wait $!
		test "$(identify)" = "$before"; flock -n $PWD true || echo excluded
		tar c . | tar x -C $out/copy; diff -r . $out/copy; stat -fc %T .`
	assert.Equal(t, "excluded\nfuseblk\n", runLocal(t, 1, script, "--snapshot", p.file).ok(t))
}

// An overlay of the mount would spare such ranks requests, but would grant the lock itself.
func TestManyRanksOnASnapshotOfPythonGetNoExclusiveLock(t *testing.T) {
	t.Parallel()
	p := newPackedTree(t)
	require.NoError(t, os.Mkdir(p.dir+"/__pycache__", 0o755))
	p.save(t)
	script := `[ $TREECACHE_RANK = 0 ] || exit 0; exec <` + p.dir + `/small1; flock -s 0 && echo shared; flock 0 2>&1 || true`
	assert.Equal(t, "shared\nflock: 0: Read-only file system\n", runLocal(t, 1, script, "--snapshot", p.file, "--in-place", p.dir, "--ranks", "9").ok(t))
}

func TestASnapshotThatTheCachesCannotKeepLeavesRanksTheirFetches(t *testing.T) {
	ownCores(t, 4)
	p := newPackedTree(t)
	p.write(t, "huge", 9, 96<<20)
	p.addTinyFiles(t, 1000)
	p.save(t)
	c, roots := startRanks(t, t.TempDir(), 4, "--snapshot", p.file, "--cache-size", "16MiB")
	assert.Less(t, c.status(t).Nodes[0].Storage.Bytes, int64(48<<20))
	requireFiles(t, roots[3]+p.dir, p.content)
}

func TestReadingASnapshotOutlastsFaultsAndCostsStorageOneRead(t *testing.T) {
	ownCores(t, 4)
	const nodes = 3
	p := newPackedTree(t)
	p.save(t)
	server := serveStandin(t, standin.Config{Dir: p.top, Ops: 20}) // so that reading takes a while
	midway := atRead(t, server, 10)
	c := &cluster{state: t.TempDir()}
	c.process = startLocal(t, c.state, nodes, "cd "+p.dir+"; sha256sum big; exec cat",
		"--snapshot", mountStandin(t, server, "root")+"/sw.snap")
	midway(func() { server.SetMode(standin.Stall) })
	defer server.SetMode(standin.Up)
	for _, n := range c.status(t).Nodes {
		if !n.Root {
			require.NoError(t, syscall.Kill(n.PID, syscall.SIGKILL))
		}
	}
	server.SetMode(standin.Up)
	c.awaitOutput(t, "big\n", nodes)
	assert.Equal(t, repeated([]string{fmt.Sprintf("%x  big\n", sha256.Sum256(p.content["big"]))}, nodes), sortedLines(c.stdout.String()))
	for _, n := range c.status(t).Nodes {
		assert.Zero(t, n.Storage.Refetches)
	}
}
