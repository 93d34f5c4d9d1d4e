package e2e

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/testbed/account"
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

// search misses so many new names in dir, as a long search path does.
func search(t *testing.T, dir string, names int) {
	for i := range names {
		_, err := os.Lstat(fmt.Sprint(dir, "/absent", time.Now().UnixNano(), i))
		require.ErrorIs(t, err, syscall.ENOENT)
	}
}

// searchUntilUnpacked returns when a node shows the snapshot of dir unpacked.
func (c *cluster) searchUntilUnpacked(t *testing.T, node int, dir string) {
	for end := time.Now().Add(patience); c.status(t).Nodes[node].Front.UnpackedBytes == 0; search(t, dir, 2000) {
		require.True(t, time.Now().Before(end), "not unpacked: %s", &c.stderr)
	}
}

func TestAnUnpackedSnapshotBehavesAsOnPlainDisk(t *testing.T) {
	t.Parallel()
	dir, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	disk := dir + "/tree"
	writeOddTree(t, disk)
	require.NoError(t, os.Chmod(disk+"/hard", 0o555))
	defer os.Chmod(disk+"/hard", 0o755) //nolint:errcheck // the directory's removal would say so
	treecache(t, "snapshot", "save", disk, "--out", disk+".snap").ok(t)
	c, roots := startRanks(t, t.TempDir(), 1, "--snapshot", disk+".snap")

	top := roots[0] + disk
	c.searchUntilUnpacked(t, 0, top)
	before := c.status(t).Nodes[0].Front
	for _, name := range slices.Sorted(maps.Keys(posixChecks)) {
		var want []string
		t.Run(name+" on disk", func(t *testing.T) { want = posixChecks[name](t, disk) })
		t.Run(name, func(t *testing.T) {
			seen := posixChecks[name](t, top)
			for i := range seen {
				seen[i] = strings.TrimPrefix(seen[i], disk) // a working directory does not show the way through /proc
			}
			assert.Equal(t, want, seen)
		})
	}
	for name, err := range tryWrites(top) {
		assert.ErrorIs(t, err, unix.EROFS, name)
	}
	search(t, roots[0]+c.prefix(0)+disk, 100)
	assert.ErrorIs(t, tryWrites(roots[0] + c.prefix(0) + disk)["create"], unix.EROFS)
	after := c.status(t).Nodes[0].Front
	assert.Equal(t, before.Reads, after.Reads)
	assert.Less(t, after.Misses-before.Misses, int64(10), "the kernel answers, by prefix too")
	c.wait(t).ok(t)
	assertNothingIsLeft(t, c.state)
}

func TestASparseLaunchUnpacksNothing(t *testing.T) {
	t.Parallel()
	p := newPackedTree(t)
	p.save(t)
	c, roots := startRanks(t, t.TempDir(), 1, "--snapshot", p.file)
	requireFiles(t, roots[0]+p.dir, map[string][]byte{"small7": p.content["small7"]})
	search(t, roots[0]+p.dir, 500)
	time.Sleep(time.Second)
	now := c.status(t).Nodes[0]
	assert.Zero(t, now.Front.UnpackedBytes)
	assert.Less(t, now.Storage.Bytes, int64(12<<20))
}

func TestASnapshotThatTheCachesCannotKeepLeavesRanksTheirFetches(t *testing.T) {
	t.Parallel()
	p := newPackedTree(t)
	p.write(t, "huge", 9, 96<<20)
	p.save(t)
	c, roots := startRanks(t, t.TempDir(), 4, "--snapshot", p.file, "--cache-size", "16MiB")
	for _, root := range roots[:3] { // one after another, so that they share no fetch
		search(t, root+p.dir, 12000)
		time.Sleep(time.Second)
	}
	assert.Less(t, c.status(t).Nodes[0].Storage.Bytes, int64(48<<20))
	requireFiles(t, roots[3]+p.dir, p.content)
}

const helloLibrary = `int puts(const char *); __attribute__((constructor)) void hello(void) { puts("loaded"); }`

func TestALibraryIsNotLoadedTwiceAcrossUnpacking(t *testing.T) {
	t.Parallel()
	p := newPackedTree(t)
	require.NoError(t, os.WriteFile(p.top+"/hello.c", []byte(helloLibrary), 0o644))
	require.NoError(t, exec.Command("cc", "-shared", "-fPIC", "-o", p.dir+"/hello.so", p.top+"/hello.c").Run())
	p.save(t)
	const script = `import ctypes, itertools, os, sys
top = sys.argv[1]
ctypes.CDLL(top + "/hello.so")
device = os.stat(top).st_dev
for i in itertools.takewhile(lambda _: os.stat(top).st_dev == device, itertools.count()):
    assert not os.path.exists(f"{top}/absent{i}")
ctypes.CDLL(top + "/./hello.so")`
	assert.Equal(t, "loaded\n", runLocal(t, 1, fmt.Sprintf("%s -c '%s' %s", systemPython, script, p.dir), "--snapshot", p.file).ok(t))
}

func TestUnpackingOutlastsFaultsAndCostsStorageOneRead(t *testing.T) {
	t.Parallel()
	const nodes = 3
	p := newPackedTree(t)
	server := serveStandin(t, standin.Config{Dir: p.top})
	shared := mountStandin(t, server, "root")
	treecache(t, "snapshot", "save", shared+"/sw", "--out", p.file).ok(t)
	c, roots := startRanks(t, t.TempDir(), nodes, "--snapshot", shared+"/sw.snap")

	server.SetMode(standin.Stall)
	defer server.SetMode(standin.Up)
	for _, root := range roots {
		search(t, root+shared+"/sw", 3000) // each node now waits for the snapshot, and no rank does
	}
	for _, n := range c.status(t).Nodes {
		if assert.Zero(t, n.Front.UnpackedBytes); !n.Root {
			require.NoError(t, syscall.Kill(n.PID, syscall.SIGKILL))
		}
	}
	server.SetMode(standin.Up)
	for node, root := range roots {
		c.searchUntilUnpacked(t, node, root+shared+"/sw")
		requireFiles(t, root+shared+"/sw", p.content)
	}
	for _, n := range c.status(t).Nodes {
		assert.Zero(t, n.Storage.Refetches)
	}
}

func TestADamagedSnapshotIsNotShownUnpacked(t *testing.T) {
	t.Parallel()
	p := newPackedTree(t)
	p.save(t)
	f, err := os.OpenFile(p.file, os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = f.WriteAt([]byte("damage"), 12<<20)
	require.NoError(t, err)
	require.NoError(t, f.Close())
	time.Sleep(100 * time.Millisecond) // past the clocks' skew
	c, roots := startRanks(t, t.TempDir(), 1, "--snapshot", p.file)
	search(t, roots[0]+p.dir, 3000)
	require.Eventually(t, func() bool { return strings.Contains(c.stderr.String(), "is not unpacked") }, patience, 10*time.Millisecond)
	_, err = os.ReadFile(roots[0] + p.dir + "/big")
	assert.ErrorIs(t, err, syscall.EIO)
	left, _ := filepath.Glob(c.state + "/0/unpacked/*")
	assert.Empty(t, left)
}

func TestAKilledJobLeavesNothingUnpacked(t *testing.T) {
	t.Parallel()
	p := newPackedTree(t)
	p.save(t)
	c, roots := startRanks(t, t.TempDir(), 1, "--snapshot", p.file)
	c.searchUntilUnpacked(t, 0, roots[0]+p.dir)
	require.NoError(t, c.cmd.Process.Kill())
	c.wait(t)
	require.Eventually(t, func() bool { return len(processesMentioning(c.state)) == 0 }, patience, 10*time.Millisecond)
	left, _ := filepath.Glob(c.state + "/0/unpacked/*")
	assert.Empty(t, left, "the tmpfs has gone with its namespace")
	startLocal(t, c.state, 1, "true").wait(t).ok(t)
	assertNothingIsLeft(t, c.state)
}

func TestWhatTheSaverCouldNotReadStaysClosedWhenUnpacked(t *testing.T) {
	t.Parallel()
	if os.Geteuid() == 0 {
		t.Skip("root reads everything")
	}
	p := newPackedTree(t)
	require.NoError(t, os.Chmod(p.dir+"/small1", 0o044))
	require.NoError(t, os.MkdirAll(p.dir+"/unlisted/known", 0o755))
	require.NoError(t, os.Chmod(p.dir+"/unlisted", 0o111))
	defer os.Chmod(p.dir+"/unlisted", 0o755) //nolint:errcheck // the directory's removal would say so
	p.save(t)
	c, roots := startRanks(t, t.TempDir(), 1, "--snapshot", p.file)
	top := roots[0] + p.dir
	c.searchUntilUnpacked(t, 0, top)
	_, err := os.ReadFile(top + "/small1")
	assert.ErrorIs(t, err, syscall.EACCES)
	assert.EqualValues(t, 0o044, lstat(t, top+"/small1").Mode&0o777)
	assert.DirExists(t, top+"/unlisted/known")
}

func TestRanksInPlaceAskTheFrontNothingTwice(t *testing.T) {
	t.Parallel()
	p := newPackedTree(t)
	p.save(t)
	c, roots := startRanks(t, t.TempDir(), 1, "--snapshot", p.file)
	front := c.child(t, 0, "front")
	fd, before := openFD(t, roots[0]+p.dir+"/small1"), writeCalls(t, front)
	for range 2000 {
		_, err := unix.IoctlGetTermios(fd, unix.TCGETS)
		require.ErrorIs(t, err, unix.ENOTTY)
	}
	assert.Less(t, writeCalls(t, front)-before, 200)
	for _, name := range []string{p.dir, p.dir + "/small1"} {
		outside, inside := lstat(t, c.prefix(0)+name), lstat(t, roots[0]+name)
		outside.Dev = inside.Dev
		assert.Equal(t, outside, inside)
	}
}

// The test is root so that it can say how much memory is free.
func TestAnUnpackedTreeGivesItsMemoryBack(t *testing.T) {
	needRoot(t)
	t.Parallel()
	user, err := account.Get()
	require.NoError(t, err)
	top := openDir(t)
	p := &packedTree{top: top, dir: top + "/sw", file: top + "/sw.snap", content: map[string][]byte{}}
	require.NoError(t, os.Mkdir(p.dir, 0o755))
	p.write(t, "big", 1, 24<<20)
	require.NoError(t, os.WriteFile(top+"/hello.c", []byte(helloLibrary), 0o644))
	require.NoError(t, exec.Command("cc", "-shared", "-fPIC", "-o", p.dir+"/hello.so", top+"/hello.c").Run())
	require.NoError(t, os.WriteFile(top+"/meminfo", []byte("MemTotal: 9000000 kB\nMemAvailable: 0090000 kB\n"), 0o644))
	require.NoError(t, user.Own(top, top+"/meminfo"))
	asUser(t, treecachePath, "snapshot", "save", p.dir, "--out", p.file).wait(t).ok(t)

	const script = `import ctypes, hashlib, itertools, os, sys, time
top, meminfo = sys.argv[1:]
fuse = os.stat(top).st_dev
for i in itertools.takewhile(lambda _: os.stat(top).st_dev == fuse, itertools.count()):
    assert not os.path.exists(f"{top}/absent{i}")
os.chdir(top)
ctypes.CDLL(top + "/hello.so")
used = lambda: (lambda s: (s.f_blocks - s.f_bfree) * s.f_frsize)(os.statvfs("."))
assert used() > 24 << 20
with open(meminfo, "r+") as f:
    f.write("MemTotal: 9000000 kB\nMemAvailable: 0001000 kB")
while used() > 1 << 20:
    time.sleep(0.01)
assert os.stat(top).st_dev == os.lstat(top + "/big").st_dev == fuse
ctypes.CDLL(top + "/./hello.so")
for name in "big", top + "/big":
    print(hashlib.sha256(open(name, "rb").read()).hexdigest())`
	job := userArgv(t, treecachePath, "local", "--nodes", "1", "--cache-size", "64MiB", "--snapshot", p.file, "--", systemPython, "-c", script, p.dir, top+"/meminfo")
	pretend := []string{"--mount", "sh", "-c", `mount --bind "$0" /proc/meminfo && cd / && exec "$@"`, top + "/meminfo"}
	out := startProgram(t, "unshare", append(pretend, job...)...).wait(t).ok(t)
	sum := fmt.Sprintf("%x\n", sha256.Sum256(p.content["big"]))
	assert.ElementsMatch(t, []string{"loaded\n", sum, sum}, sortedLines(out))
}
