package e2e

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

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

// unpacked reports whether ranks see dir, which a snapshot covers, on a tmpfs.
func unpacked(t *testing.T, dir string) bool {
	var fs unix.Statfs_t
	require.NoError(t, unix.Statfs(dir, &fs))
	return fs.Type == unix.TMPFS_MAGIC
}

// addTinyFiles gives p so many files of one byte, which is enough for unpacking to pay.
func (p *packedTree) addTinyFiles(t *testing.T, count int) {
	for i := range count {
		p.write(t, fmt.Sprint("tiny", i), byte(i), 1)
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
	c, roots := startRanks(t, t.TempDir(), 1, "--snapshot", disk+".snap", "--unpack", "yes")

	top := roots[0] + disk
	require.True(t, unpacked(t, top))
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

// Ranks that take listdir(d)[rank::n] need every node to agree.
func TestADirectoryIsListedInOneOrderWhetherOrNotItIsUnpacked(t *testing.T) {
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
	assert.Equal(t, live, list("--snapshot", p.file, "--unpack", "no"))
	assert.Equal(t, live, list("--snapshot", p.file, "--unpack", "yes"))
}

func TestATreeIsUnpackedIfTheLastLaunchUsedMostOfIt(t *testing.T) {
	t.Parallel()
	// With nothing to go by, an environment is taken to be used sparsely, and any other tree densely.
	for marker, firstGuess := range map[string]bool{"pyvenv.cfg": false, "README": true} {
		p := newPackedTree(t)
		p.addTinyFiles(t, 1000)
		p.write(t, marker, 0, 0)
		p.save(t)
		launch := func(use map[string][]byte) (wasUnpacked bool, fetched int64) {
			c, roots := startRanks(t, t.TempDir(), 1, "--snapshot", p.file)
			defer c.wait(t)
			requireFiles(t, roots[0]+p.dir, use)
			search(t, roots[0]+p.dir, 3000)
			return unpacked(t, roots[0]+p.dir), c.status(t).Nodes[0].Storage.Bytes
		}
		little := map[string][]byte{"small7": p.content["small7"]}
		was, fetched := launch(little)
		assert.Equal(t, firstGuess, was, marker)
		assert.Equal(t, firstGuess, fetched > 12<<20, marker)
		was, _ = launch(p.content)
		assert.False(t, was, "the last launch used little")
		was, _ = launch(p.content)
		assert.True(t, was, "the last launch used most, through FUSE")
		was, _ = launch(little)
		assert.True(t, was, "the last launch used most, unpacked")
	}
}

// In each of these ways a job used to notice that its tree was being unpacked under it.
func TestATreeKeepsItsInodesAndLocksFromStartToEnd(t *testing.T) {
	t.Parallel()
	p := newPackedTree(t)
	p.addTinyFiles(t, 1000)
	p.save(t)
	script := `set -e; cd ` + p.dir + `; out=$(mktemp -d); trap 'rm -r $out' EXIT
		identify() { stat -c '%d %i %u %g' . small1 $PWD $PWD/small1; }
		before=$(identify); exec 3<small1; flock 3
		cp -r $PWD $out/copy & for i in $(seq 20000); do test ! -e absent$i; done; wait $!
		test "$(identify)" = "$before"; flock -n $PWD/small1 true || echo excluded
		tar c . | tar x -C $out/copy; diff -r . $out/copy; stat -fc %T .`
	for mode, fs := range map[string]string{"auto": "tmpfs", "yes": "tmpfs", "no": "fuseblk"} {
		assert.Equal(t, "excluded\n"+fs+"\n", runLocal(t, 1, script, "--snapshot", p.file, "--unpack", mode).ok(t), mode)
	}
}

// An overlay saves Python a request for each file that it opens, and makes every miss dearer.
func TestOnlyManyRanksOnASnapshotWithPythonInItGetAnOverlay(t *testing.T) {
	t.Parallel()
	p := newPackedTree(t)
	filesystem := func(ranks string) string {
		p.save(t)
		return runLocal(t, 1, "[ $TREECACHE_RANK != 0 ] || stat -fc %T "+p.dir, "--snapshot", p.file, "--unpack", "no", "--ranks", ranks).ok(t)
	}
	assert.Equal(t, "fuseblk\n", filesystem("9"))
	require.NoError(t, os.MkdirAll(p.dir+"/lib/package/__pycache__", 0o755))
	assert.Equal(t, "overlayfs\n", filesystem("9"))
	assert.Equal(t, "fuseblk\n", filesystem("8"))
}

func TestABadChoiceOfUnpackingIsRefused(t *testing.T) {
	t.Parallel()
	r := runLocal(t, 1, "echo ran", "--unpack", "always")
	assert.Equal(t, result{"", r.stderr, 1}, r)
	assert.Contains(t, r.stderr, `"always" for "--unpack" flag: expected auto, yes or no`)
	r = startProgram(t, "env", "TREECACHE_UNPACK=1", treecachePath, "run", "--", "echo", "ran").wait(t)
	assert.Equal(t, result{"", "treecache: TREECACHE_UNPACK=\"1\" is no value for --unpack: expected auto, yes or no\n", 1}, r)
}

func TestASnapshotThatTheCachesCannotKeepLeavesRanksTheirFetches(t *testing.T) {
	t.Parallel()
	p := newPackedTree(t)
	p.write(t, "huge", 9, 96<<20)
	p.addTinyFiles(t, 1000)
	p.save(t)
	r := runLocal(t, 4, "echo ran", "--snapshot", p.file, "--cache-size", "16MiB", "--unpack", "yes")
	assert.Equal(t, result{"", r.stderr, 1}, r)
	assert.Contains(t, r.stderr, "raise --cache-size")

	c, roots := startRanks(t, t.TempDir(), 4, "--snapshot", p.file, "--cache-size", "16MiB")
	assert.Less(t, c.status(t).Nodes[0].Storage.Bytes, int64(48<<20))
	requireFiles(t, roots[3]+p.dir, p.content)
}

func TestUnpackingOutlastsFaultsAndCostsStorageOneRead(t *testing.T) {
	t.Parallel()
	const nodes = 3
	p := newPackedTree(t)
	p.save(t)
	server := serveStandin(t, standin.Config{Dir: p.top, Ops: 20}) // so that unpacking takes a while
	c := &cluster{state: t.TempDir()}
	c.process = startLocal(t, c.state, nodes, "cd "+p.dir+"; stat -fc %T .; sha256sum big; exec cat",
		"--snapshot", mountStandin(t, server, "root")+"/sw.snap", "--unpack", "yes")
	require.Eventually(t, func() bool { return server.Counts().Ops.Reads > 8 }, patience, time.Millisecond)

	server.SetMode(standin.Stall)
	defer server.SetMode(standin.Up)
	for _, n := range c.status(t).Nodes {
		if assert.Zero(t, n.Front.UnpackedBytes); !n.Root {
			require.NoError(t, syscall.Kill(n.PID, syscall.SIGKILL))
		}
	}
	assert.Empty(t, c.stdout.String(), "no rank starts before its tree is whole")
	server.SetMode(standin.Up)
	c.awaitOutput(t, "big\n", nodes)
	assert.Equal(t, repeated([]string{fmt.Sprintf("%x  big\n", sha256.Sum256(p.content["big"])), "tmpfs\n"}, nodes), sortedLines(c.stdout.String()))
	for _, n := range c.status(t).Nodes {
		assert.Zero(t, n.Storage.Refetches)
	}
}

func TestADamagedSnapshotIsNotShownUnpacked(t *testing.T) {
	t.Parallel()
	p := newPackedTree(t)
	p.addTinyFiles(t, 1000)
	p.save(t)
	f, err := os.OpenFile(p.file, os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = f.WriteAt([]byte("damage"), 12<<20)
	require.NoError(t, err)
	require.NoError(t, f.Close())
	time.Sleep(100 * time.Millisecond) // past the clocks' skew
	c, roots := startRanks(t, t.TempDir(), 1, "--snapshot", p.file)
	assert.Contains(t, c.stderr.String(), "is not unpacked")
	assert.Contains(t, startProgram(t, "sh", "-c", `cat "$0" 2>&1 >/dev/null || echo failed`, roots[0]+p.dir+"/big").wait(t).ok(t), "failed")
	left, _ := filepath.Glob(roots[0] + c.state + "/0/entrance/unpacked/*")
	assert.Empty(t, left)

	r := runLocal(t, 1, "echo ran", "--snapshot", p.file, "--unpack", "yes")
	assert.Equal(t, result{"", r.stderr, 1}, r)
	assert.Regexp(t, "cannot be unpacked: .*damaged", r.stderr)
}

func TestAKilledJobLeavesNothingUnpacked(t *testing.T) {
	t.Parallel()
	p := newPackedTree(t)
	p.save(t)
	c, roots := startRanks(t, t.TempDir(), 1, "--snapshot", p.file, "--unpack", "yes")
	require.True(t, unpacked(t, roots[0]+p.dir))
	require.NoError(t, c.cmd.Process.Kill())
	c.wait(t)
	require.Eventually(t, func() bool { return len(processesMentioning(c.state)) == 0 }, patience, 10*time.Millisecond)
	left, _ := filepath.Glob(c.state + "/0/entrance/unpacked/*")
	assert.Empty(t, left, "the tmpfs has gone with its namespace")
	startLocal(t, c.state, 1, "true").wait(t).ok(t)
	assertNothingIsLeft(t, c.state)
}

func TestWhatTheSaverCouldNotReadStaysClosedAndIsNotUnpacked(t *testing.T) {
	t.Parallel()
	if os.Geteuid() == 0 {
		t.Skip("root reads everything")
	}
	p := newPackedTree(t)
	p.addTinyFiles(t, 1000)
	require.NoError(t, os.Chmod(p.dir+"/small1", 0o044))
	require.NoError(t, os.MkdirAll(p.dir+"/unlisted/known", 0o755))
	require.NoError(t, os.Chmod(p.dir+"/unlisted", 0o111))
	defer os.Chmod(p.dir+"/unlisted", 0o755) //nolint:errcheck // the directory's removal would say so
	p.save(t)
	assert.Contains(t, runLocal(t, 1, "true", "--snapshot", p.file, "--unpack", "yes").stderr, `"small1", which the user who saved it could not read`)
	_, roots := startRanks(t, t.TempDir(), 1, "--snapshot", p.file)
	top := roots[0] + p.dir
	_, err := os.ReadFile(top + "/small1")
	assert.ErrorIs(t, err, syscall.EACCES)
	assert.EqualValues(t, 0o044, lstat(t, top+"/small1").Mode&0o777)
	assert.DirExists(t, top+"/unlisted/known")
}

func TestRanksInPlaceAskTheFrontNothingTwice(t *testing.T) {
	t.Parallel()
	p := newPackedTree(t)
	require.NoError(t, os.Mkdir(p.dir+"/__pycache__", 0o755)) // it is Python that makes these calls
	p.save(t)
	c, roots := startRanks(t, t.TempDir(), 1, "--snapshot", p.file, "--ranks", "9")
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
func TestUnpackingKeepsToItsShareOfMemoryInodesIncluded(t *testing.T) {
	needRoot(t)
	t.Parallel()
	top := openDir(t)
	p := &packedTree{top: top, dir: top + "/sw", file: top + "/sw.snap", content: map[string][]byte{}}
	require.NoError(t, os.Mkdir(p.dir, 0o755))
	p.addTinyFiles(t, 4000) // 4 kB of content, in 16 MiB of pages and 6 MiB of inodes
	asUser(t, treecachePath, "snapshot", "save", p.dir, "--out", p.file).wait(t).ok(t)
	launch := func(totalMiB, freeMiB int, mode string) result {
		require.NoError(t, os.WriteFile(top+"/meminfo", fmt.Appendf(nil, "MemTotal: %d kB\nMemAvailable: %d kB\n", totalMiB<<10, freeMiB<<10), 0o644))
		job := userArgv(t, treecachePath, "local", "--nodes", "1", "--cache-size", "64MiB", "--no-remember", "--snapshot", p.file, "--unpack", mode,
			"--", "stat", "-fc", "%T", p.dir)
		pretend := []string{"--mount", "sh", "-c", `mount --bind "$0" /proc/meminfo && cd / && exec "$@"`, top + "/meminfo"}
		return startProgram(t, "unshare", append(pretend, job...)...).wait(t)
	}
	r := launch(16*23, 300, "auto")
	assert.Equal(t, "tmpfs\n", r.ok(t))
	assert.Regexp(t, `unpacked +21 MiB`, r.stderr)
	assert.Equal(t, "fuseblk\n", launch(16*20, 300, "auto").ok(t))
	assert.Equal(t, "tmpfs\n", launch(16*20, 300, "yes").ok(t))
	r = launch(16*20, 60, "yes")
	assert.Equal(t, result{"", r.stderr, 1}, r)
	assert.Contains(t, r.stderr, "it needs 21 MiB of memory, and the job can spare 20 MiB")
}
