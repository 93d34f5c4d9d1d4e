package e2e

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/user"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/image/format"
	"kestrel.example/treecache/testbed/standin"
)

// A packedTree is a directory of files that do not compress, beside its snapshot.
type packedTree struct {
	top, dir, file string
	content        map[string][]byte
}

func newPackedTree(t *testing.T) *packedTree {
	top, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	p := &packedTree{top: top, dir: top + "/sw", file: top + "/sw.snap", content: map[string][]byte{}}
	require.NoError(t, os.Mkdir(p.dir, 0o755))
	for i := range 200 {
		p.write(t, fmt.Sprint("small", i), byte(i), 1000+i)
	}
	p.write(t, "big", 255, 24<<20)
	return p
}

func (p *packedTree) write(t *testing.T, name string, seed byte, size int) {
	p.content[name] = make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(p.content[name])
	require.NoError(t, os.WriteFile(filepath.Join(p.dir, name), p.content[name], 0o644))
}

func (p *packedTree) save(t *testing.T, flags ...string) {
	treecache(t, append([]string{"snapshot", "save", p.dir, "--out", p.file}, flags...)...).ok(t)
}

func requireFiles(t *testing.T, dir string, content map[string][]byte) {
	for name, want := range content {
		got, err := os.ReadFile(filepath.Join(dir, name))
		require.NoError(t, err)
		require.True(t, string(want) == string(got), name)
	}
}

func TestSavedTreeCostsStorageAFewLargeReads(t *testing.T) {
	ownCores(t, 4)
	p := newPackedTree(t)
	require.NoError(t, os.WriteFile(p.top+"/outside", []byte("live"), 0o644))
	server := serveStandin(t, standin.Config{Dir: p.top})
	shared := mountStandin(t, server, "root")
	treecache(t, "snapshot", "save", shared+"/sw", "--out", p.file).ok(t)
	server.Reset()

	c := startCluster(t, 4, "--snapshot", shared+"/sw.snap")
	assert.Regexp(t, `serving ".*/sw" from snapshot ".*/sw.snap", saved .* ago`, c.stderr.String())
	for node := range 4 {
		requireFiles(t, c.prefix(node)+shared+"/sw", p.content)
		assert.NoFileExists(t, c.prefix(node)+shared+"/sw/absent")
	}
	requireFiles(t, c.prefix(3)+shared, map[string][]byte{"outside": []byte("live")})
	counts := server.Counts()
	assert.Less(t, counts.Ops.Total, int64(100))
	assert.Equal(t, 1, counts.MostFetches, counts.MostFetched)
}

func TestASnapshotsSymlinkIsReadOnceWhenAnotherMachinePlans(t *testing.T) {
	ownCores(t, 8)
	p := newPackedTree(t)
	p.save(t)
	server := serveStandin(t, standin.Config{Dir: p.top})
	shared, files := t.TempDir(), t.TempDir()
	require.NoError(t, os.WriteFile(files+"/hosts", []byte("127.0.0.1\n"), 0o644))
	t.Run("plan", func(t *testing.T) { // its mount ends with it
		mountStandinOn(t, server, "launcher", shared)
		treecache(t, "plan", "--hosts", files+"/hosts", "--snapshot", shared+"/sw.snap", "--in-place", p.dir, "--out", files+"/job").ok(t)
	})

	mountStandinOn(t, server, "root", shared)
	startProgram(t, treecachePath, "node", "--job", files+"/job", "--dir", files+"/state", "--cache-size", "64MiB").awaitOutput(t, "ready", 1)
	assert.Equal(t, map[string]int{"sw.snap": 1}, server.Counts().Links)
}

func TestJobCarriesOnWhileItsSnapshotIsSavedAgain(t *testing.T) {
	t.Parallel()
	p := newPackedTree(t)
	// A file that had only just changed at the last save would be read again.
	dir := mountStandin(t, serveStandin(t, standin.Config{Dir: p.top, Age: time.Hour}), "root") + "/sw"
	save := func() string { return treecache(t, "snapshot", "save", dir, "--out", p.file).ok(t) }
	save()
	old := map[string][]byte{"big": p.content["big"], "small7": p.content["small7"]}
	running := startCluster(t, 2, "--snapshot", p.file)

	p.write(t, "big", 254, 3<<20)
	p.write(t, "small7", 253, 10)
	assert.Contains(t, save(), "3.1 MB read")
	assert.Contains(t, treecache(t, "snapshot", "prune", p.file).ok(t), "kept")
	requireFiles(t, running.prefix(1)+dir, old)
	requireFiles(t, startCluster(t, 1, "--snapshot", p.file).prefix(0)+dir, p.content)
}

func TestUnchangedFilesOutliveTheirSnapshot(t *testing.T) {
	t.Parallel()
	p := newPackedTree(t)
	p.write(t, "changed", 200, 8<<20)
	p.write(t, "last", 201, 8<<20) // keeps the former away from the manifest's range
	p.save(t)
	dir := startCluster(t, 2, "--snapshot", p.file).prefix(1) + p.dir
	require.NoError(t, os.RemoveAll(p.file+".versions"))
	p.write(t, "changed", 202, 8<<20)

	_, err := os.ReadFile(dir + "/changed")
	assert.ErrorIs(t, err, syscall.EIO)
	delete(p.content, "changed")
	requireFiles(t, dir, p.content)
}

func TestCopyOfASnapshotNeedsNeitherTheOriginalNorTheTree(t *testing.T) {
	t.Parallel()
	p := newPackedTree(t)
	p.save(t)
	copied := t.TempDir() + "/copy"
	startProgram(t, "cp", p.file, copied).wait(t).ok(t)
	startProgram(t, "rm", "-r", p.file, p.file+".versions", p.dir).wait(t).ok(t)
	requireFiles(t, startCluster(t, 2, "--snapshot", copied).prefix(1)+p.dir, p.content)
}

func TestRecordedLaunchOrdersASnapshot(t *testing.T) {
	t.Parallel()
	p := newPackedTree(t)
	order := t.TempDir() + "/order"
	script := fmt.Sprintf(`cmp "$TREECACHE_PREFIX%[1]s/big" %[1]s/big`, p.dir)
	runLocal(t, 2, script, "--record", order).ok(t)
	p.save(t, "--order", order)
	assert.Contains(t, treecache(t, "snapshot", "info", p.file).ok(t), "25 MB is prefetched")
	runLocal(t, 2, script, "--snapshot", p.file).ok(t)
}

func TestDamagedSnapshotGivesErrorsAndNoWrongBytes(t *testing.T) {
	t.Parallel()
	p := newPackedTree(t)
	p.save(t)
	require.NoError(t, os.Chmod(p.file, 0o600))
	f, err := os.OpenFile(p.file, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer f.Close()
	_, err = f.WriteAt([]byte("damage"), 10<<20)
	require.NoError(t, err)

	verify := treecache(t, "snapshot", "verify", p.file)
	assert.NotZero(t, verify.code)
	assert.Contains(t, verify.stderr, "damaged")
	dir := startCluster(t, 2, "--snapshot", p.file).prefix(1) + p.dir
	_, err = os.ReadFile(dir + "/big")
	assert.ErrorIs(t, err, syscall.EIO)
	delete(p.content, "big")
	requireFiles(t, dir, p.content)

	refused := func(cause string) {
		launch := runLocal(t, 2, "echo started", "--snapshot", p.file)
		assert.NotZero(t, launch.code)
		assert.Contains(t, launch.stderr, cause)
		assert.Empty(t, launch.stdout)
	}
	_, err = f.WriteAt([]byte("damage"), format.HeaderOffset+100)
	require.NoError(t, err)
	refused("damaged")
	require.NoError(t, f.Truncate(100))
	refused("truncated")
}

func TestFailedSaveHarmsNothing(t *testing.T) {
	t.Parallel()
	p := newPackedTree(t)
	p.save(t)
	before := treecache(t, "snapshot", "info", "--json", p.file).ok(t)

	full := startProgram(t, "sh", "-c", `ulimit -f 2000; exec "$@"`, "sh", treecachePath, "snapshot", "save", p.dir, "--out", p.file).wait(t)
	assert.NotZero(t, full.code)
	assert.Contains(t, full.stderr, "file too large")
	assert.Empty(t, p.drafts())

	killed := startProgram(t, treecachePath, "snapshot", "save", p.dir, "--out", p.file, "--storage-ops", "2")
	require.Eventually(t, func() bool { return len(p.drafts()) > 0 }, patience, time.Millisecond)
	require.NoError(t, killed.cmd.Process.Kill())
	killed.wait(t)
	assert.Contains(t, treecache(t, "snapshot", "verify", p.drafts()[0]).stderr, "not a treecache snapshot")

	assert.Equal(t, before, treecache(t, "snapshot", "info", "--json", p.file).ok(t))
	treecache(t, "snapshot", "verify", p.file).ok(t)
}

func TestDiffExitsAsDiffDoes(t *testing.T) {
	t.Parallel()
	p := newPackedTree(t)
	p.save(t)
	assert.Empty(t, treecache(t, "snapshot", "diff", p.file).ok(t))
	require.NoError(t, os.Remove(p.dir+"/big"))
	assert.Equal(t, result{stdout: fmt.Sprintf("removed %q\n", p.dir+"/big"), code: 1}, treecache(t, "snapshot", "diff", p.file))
	assert.Equal(t, 2, treecache(t, "snapshot", "diff", p.dir).code)
}

func TestWhatTheSaverCouldNotReadStaysClosed(t *testing.T) {
	t.Parallel()
	p := newPackedTree(t)
	modes := map[string]os.FileMode{"closed": 0, "unlisted": 0o111, "unsearchable": 0o444}
	for name, mode := range modes {
		require.NoError(t, os.Mkdir(p.dir+"/"+name, 0o755))
		p.write(t, name+"/f", 1, 10)
		require.NoError(t, os.Chmod(p.dir+"/"+name, mode))
		t.Cleanup(func() { _ = os.Chmod(p.dir+"/"+name, 0o755) })
	}
	require.NoError(t, os.Chmod(p.dir+"/big", 0))
	require.NoError(t, os.Chmod(p.dir+"/small0", 0))
	saving := treecache(t, "snapshot", "save", p.dir, "--out", p.file)
	saving.ok(t)
	assert.Contains(t, saving.stderr, "may not read: 5")

	dir := startCluster(t, 1, "--snapshot", p.file).prefix(0) + p.dir
	for _, name := range []string{"big", "small0", "unsearchable/f"} {
		_, err := os.ReadFile(dir + "/" + name)
		assert.ErrorIs(t, err, syscall.EACCES, name)
	}
	for _, name := range []string{"closed", "unlisted"} {
		_, err := os.ReadDir(dir + "/" + name)
		assert.ErrorIs(t, err, syscall.EACCES, name)
	}
	requireFiles(t, dir, map[string][]byte{"unlisted/f": p.content["unlisted/f"], "small1": p.content["small1"]})
}

func TestSavingAgainKeepsTheReaders(t *testing.T) {
	t.Parallel()
	groups, err := os.Getgroups()
	require.NoError(t, err)
	gid := slices.Max(append(groups, os.Getgid()))
	if i := slices.IndexFunc(groups, func(g int) bool { return g != os.Getgid() }); i >= 0 {
		gid = groups[i] // a project's, and not the user's own
	}
	team, err := user.LookupGroupId(fmt.Sprint(gid))
	require.NoError(t, err)
	p := newPackedTree(t)
	readers := func(file string) string {
		var st syscall.Stat_t
		require.NoError(t, syscall.Stat(file, &st))
		return fmt.Sprintf("%o %d", st.Mode&0o777, st.Gid)
	}
	p.save(t)
	assert.Equal(t, fmt.Sprint("400 ", os.Getgid()), readers(p.file))
	for _, flags := range [][]string{{"--group", team.Name}, nil} {
		p.save(t, flags...)
		assert.Equal(t, fmt.Sprint("440 ", gid), readers(p.file))
		assert.Equal(t, fmt.Sprint("711 ", os.Getgid()), readers(p.file+".versions"))
	}
	assert.Contains(t, treecache(t, "snapshot", "save", p.dir, "--out", p.file, "--group", "no-such").stderr, `there is no group "no-such"`)
}

func TestALaunchSaysThatPackagesWereInstalledSinceTheSave(t *testing.T) {
	t.Parallel()
	p := newPackedTree(t)
	site := p.dir + "/lib/python3.12/site-packages"
	require.NoError(t, os.MkdirAll(site, 0o755))
	p.save(t)
	const notice = "Ranks will NOT see them"
	assert.NotContains(t, runLocal(t, 1, "true", "--snapshot", p.file).stderr, notice)
	require.NoError(t, os.Mkdir(site+"/new", 0o755))
	assert.Regexp(t, `site-packages" changed .*`+notice, runLocal(t, 1, "true", "--snapshot", p.file).stderr)
}

func TestALaunchFetchesAtOnceWhatTheLastUsedOfASnapshot(t *testing.T) {
	ownCores(t, 4)
	p := newPackedTree(t)
	p.save(t)
	fetched := func(c *cluster) int64 { return c.status(t).Nodes[0].Storage.Bytes }
	first := startCluster(t, 1, "--snapshot", p.file)
	assert.Less(t, fetched(first), int64(4<<20))
	requireFiles(t, first.prefix(0)+p.dir, map[string][]byte{"big": p.content["big"]})
	first.wait(t).ok(t)
	second := startCluster(t, 1, "--snapshot", p.file)
	require.Eventually(t, func() bool { return fetched(second) >= 24<<20 }, patience, 10*time.Millisecond)
	assert.Zero(t, second.status(t).Nodes[0].Mount.ReadBytes)
}

func TestOwnersThatAUserNamespaceHidesAreNotSaved(t *testing.T) {
	needRoot(t)
	t.Parallel()
	top := openDir(t)
	asUser(t, "sh", "-ec", "cd $0; mkdir env; touch env/own env/theirs", top).wait(t).ok(t)
	save := []string{"unshare", "--map-current-user", treecachePath, "snapshot", "save", top + "/env", "--out", top + "/env.snap"}
	asUser(t, save...).wait(t).ok(t)
	require.NoError(t, os.Chown(top+"/env/theirs", -1, 4300))
	r := asUser(t, save...).wait(t)
	assert.Equal(t, 1, r.code)
	assert.Contains(t, r.stderr, `this user namespace hides the owner or group of "`+top+`/env/theirs"`)
}

func TestALaunchGetsTheVersionThatAnotherMachineHasJustSaved(t *testing.T) {
	t.Parallel()
	disk := t.TempDir()
	shell(t, disk, "mkdir env; ln -s env.snap alias.snap")
	top := mountStandin(t, serveStandin(t, standin.Config{Dir: disk}), "root")
	for _, step := range []struct{ content, name string }{{"1", "env.snap"}, {"22", "env.snap"}, {"333", "alias.snap"}} {
		shell(t, disk, "printf "+step.content+" >env/f")
		startProgram(t, treecachePath, "snapshot", "save", disk+"/env", "--out", disk+"/env.snap").wait(t).ok(t)
		launch := startProgram(t, treecachePath, "local", "--nodes", "1", "--snapshot", top+"/"+step.name, "--", "cat", "{treecache}"+disk+"/env/f")
		assert.Equal(t, step.content, launch.wait(t).ok(t))
	}
}
