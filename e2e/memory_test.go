package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/testbed/seeded"
	"kestrel.example/treecache/testbed/standin"
)

// remembering starts treecache with its memories in dir.
func remembering(t *testing.T, dir string, args ...string) *process {
	return startProgram(t, "env", append([]string{"TREECACHE_MEMORY=" + dir, treecachePath}, args...)...)
}

func TestLaunchesRememberTheirSoftwareButNeverServeItStale(t *testing.T) {
	ownCores(t, 4)
	disk, memory := t.TempDir(), t.TempDir()+"/memory"
	require.NoError(t, os.MkdirAll(disk+"/venv/lib", 0o755))
	files := map[string]string{"venv/pyvenv.cfg": "", "venv/lib/z": "old", "input": "input"}
	for i := range 200 {
		files[fmt.Sprint("venv/lib/", i)] = "."
	}
	for name, text := range files {
		require.NoError(t, os.WriteFile(disk+"/"+name, []byte(text), 0o644))
	}
	server := serveStandin(t, standin.Config{Dir: disk, Age: time.Hour})
	top, dots := mountStandin(t, server, "root"), strings.Repeat(".", 200)
	launch := func(want string, flags ...string) (bytes int64) {
		before := server.Counts().Ops.Bytes
		args := append([]string{"local", "--nodes", "5", "--cache-size", "64MiB", "--path", top, "--path", top + "/venv"}, flags...)
		script := `[ $TREECACHE_RANK = 0 ] || exit 0; cd $TREECACHE_PREFIX` + top + `; cat venv/lib/* input; echo`
		assert.Equal(t, dots+want+"input\n", remembering(t, memory, append(args, "--", "sh", "-c", script)...).wait(t).ok(t))
		return server.Counts().Ops.Bytes - before
	}

	cold := launch("old", "--no-remember")
	assert.NoDirExists(t, memory)
	assert.Equal(t, cold, launch("old"))
	order := t.TempDir() + "/order"
	assert.EqualValues(t, len("input"), launch("old", "--record", order))
	assert.Contains(t, readText(t, "/", order), fmt.Sprintf("entry %q\n", top+"/venv/lib/z"))
	assert.NotContains(t, readText(t, "/", order), ".snap")

	was, err := os.Stat(disk + "/venv/lib/z")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(disk+"/venv/lib/z", []byte("new"), 0o644))
	require.NoError(t, os.Chtimes(disk+"/venv/lib/z", time.Time{}, was.ModTime()))
	assert.EqualValues(t, len("new"+"input"), launch("new"))

	assert.Contains(t, remembering(t, memory, "memory").wait(t).ok(t), top+"/venv")
	remembering(t, memory, "memory", "--clear").wait(t).ok(t)
	assert.Equal(t, cold, launch("new"))
}

func TestALaterLaunchProvesOnlyWhatItsProgramUses(t *testing.T) {
	ownCores(t, 4)
	const packages = 200
	disk, memory := t.TempDir(), t.TempDir()
	for i := range packages {
		dir := fmt.Sprint(disk, "/venv/lib/python3.12/site-packages/p", i)
		require.NoError(t, os.MkdirAll(dir, 0o755))
		require.NoError(t, os.WriteFile(dir+"/__init__.py", []byte("used"), 0o644))
	}
	server := serveStandin(t, standin.Config{Dir: disk, Age: time.Hour})
	venv := mountStandin(t, server, "root") + "/venv"
	launch := func() (ops int64) {
		before := server.Counts().Ops.Total
		script := `cat $TREECACHE_PREFIX` + venv + `/lib/python3.12/site-packages/p7/__init__.py; sleep 1`
		assert.Equal(t, "used", remembering(t, memory, "local", "--nodes", "1", "--software", venv, "--", "sh", "-c", script).wait(t).ok(t))
		return server.Counts().Ops.Total - before
	}
	first := launch()    // which lists every package, in case it is compiled
	const secondLook = 7 // what the launcher spends on its pins after the instant
	assert.Less(t, launch()-secondLook, int64(packages/4), "after %d", first)
}

func TestALaunchSaysWhenItCannotBeRemembered(t *testing.T) {
	t.Parallel()
	top := mountStandin(t, serveStandin(t, standin.Config{Trees: []standin.Tree{{Spec: rememberedStack}}}), "root")
	launch := func(memory, size string) result {
		return startProgram(t, "env", "TREECACHE_MEMORY="+memory, "TREECACHE_MEMORY_SIZE="+size, treecachePath,
			"local", "--nodes", "1", "--software", top+"/stack", "--", "sh", "-c", sumOfStack(top)).wait(t)
	}
	unwritable := launch(top+"/home", "")
	assert.Contains(t, unwritable.stderr, "TREECACHE_MEMORY")
	assert.Contains(t, unwritable.stderr, "read-only file system")
	small := launch(t.TempDir(), " 10m")
	assert.Contains(t, small.stderr, "at most 10 MiB (TREECACHE_MEMORY_SIZE)")
	roomy := launch(t.TempDir(), "1.5 GB")
	assert.NotContains(t, roomy.stderr, "TREECACHE_MEMORY")
	assert.Equal(t, []string{roomy.ok(t), roomy.ok(t)}, []string{unwritable.ok(t), small.ok(t)})
	assert.Contains(t, launch(t.TempDir(), "lots").stderr, `TREECACHE_MEMORY_SIZE="lots": expected a size`)
}

var rememberedStack = seeded.Spec{Kind: seeded.Stack, Seed: 1, Files: 300, Bytes: 120 << 20}

func sumOfStack(top string) string {
	return `cd "$TREECACHE_PREFIX` + top + `/stack" && find . -type f | LC_ALL=C sort | xargs cat | cksum`
}

// A rememberedJob is the second launch of a stack, whose memory is on storage of its own.
type rememberedJob struct {
	*cluster
	software, home *standin.Server
	top, sum       string
}

// startRemembered returns when the job's nodes are ready, and home has served little of the memory.
func startRemembered(t *testing.T, homeOps int) *rememberedJob {
	disk := t.TempDir()
	j := &rememberedJob{cluster: &cluster{state: t.TempDir()}}
	j.software = serveStandin(t, standin.Config{Trees: []standin.Tree{{Spec: rememberedStack}}})
	j.top = mountStandin(t, j.software, "root")
	flags := []string{"local", "--cache-size", "512MiB", "--software", j.top + "/stack", "--in-place", j.top + "/stack"}
	// The second of these adds what the first had no time to write.
	for range 2 {
		j.sum = remembering(t, disk, append(flags, "--nodes", "1", "--", "sh", "-c", "("+sumOfStack(j.top)+"); sleep 3")...).wait(t).ok(t)
	}
	j.software.Reset()
	j.home = serveStandin(t, standin.Config{Dir: disk, Ops: homeOps})
	home := mountStandin(t, j.home, "root")
	t.Cleanup(func() { j.home.SetMode(standin.Up) })
	j.process = remembering(t, home, append(flags, "--nodes", "5", "--dir", j.state, "--", "sh", "-c", "echo ready; exec cat")...)
	j.awaitOutput(t, "ready\n", 5)
	return j
}

// read has every node read the whole stack, and checks the outcome once the result is called.
func (j *rememberedJob) read(t *testing.T) (check func()) {
	var readers []*process
	for node := range 5 {
		readers = append(readers, startProgram(t, "env", "TREECACHE_PREFIX="+j.prefix(node), "sh", "-c", sumOfStack(j.top)))
	}
	return func() {
		for _, reader := range readers {
			got := reader.wait(t)
			assert.Equal(t, j.sum, got.ok(t))
			assert.Empty(t, got.stderr)
		}
	}
}

func TestAMemoryIsReadOnceHoweverManyNodesUseIt(t *testing.T) {
	ownCores(t, 4)
	j := startRemembered(t, 0)
	j.read(t)()
	assert.Zero(t, j.software.Counts().Ops.Bytes)
	counts := j.home.Counts()
	assert.Equal(t, 1, counts.MostFetches)
	assert.Greater(t, counts.Ops.Bytes, int64(20<<20))
	for name := range counts.Files {
		assert.Contains(t, []string{".snap", ".trace", ".roster"}, filepath.Ext(name))
	}
}

func TestNoNodeHasAnErrorWhenTheMemoryStallsAndTheRootIsThenLost(t *testing.T) {
	ownCores(t, 8)
	for _, after := range []time.Duration{time.Second, 4 * time.Second, 7 * time.Second} {
		t.Run(after.String(), func(t *testing.T) {
			t.Parallel()
			j := startRemembered(t, 20)
			j.home.SetMode(standin.Stall)
			check := j.read(t)
			time.Sleep(after)
			j.killRoot(t)
			check()
			assert.NotZero(t, j.software.Counts().Ops.Bytes, "the memory had been read whole before it stalled")
			assert.LessOrEqual(t, max(j.software.Counts().MostFetches, j.home.Counts().MostFetches), 3)
		})
	}
}
