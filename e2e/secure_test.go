package e2e

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/storage"
	"kestrel.example/treecache/testbed/standin"
)

// The second launch has a launch memory, which must not have grown by what the first only secured.
func TestALongJobSurvivesChangesBesideItsEnvironment(t *testing.T) {
	t.Parallel()
	disk, memory := t.TempDir(), t.TempDir()
	shell(t, disk, "mkdir -p env/conda-meta env/lib/package other; echo used >env/lib/used")
	server := serveStandin(t, standin.Config{Dir: disk})
	for _, launch := range []string{"first", "second"} {
		shell(t, disk, `rm -rf other/* env/lib/package/__pycache__; cd env/lib
			echo old | tee linked overwritten >package/module; { head -c 3M /dev/urandom; echo old; } >large`)
		top := mountStandin(t, server, launch)
		p := startProgram(t, "env", "TREECACHE_LOG=info", "TREECACHE_MEMORY="+memory, treecachePath, "local", "--nodes", "2", "--cache-size", "256MiB",
			"--secure-after", "1s", "--software", top+"/env", "--in-place", top+"/env", "--", "sh", "-c", `cd `+top+`/env/lib
			cat used >/dev/null; echo ready; read go || [ $TREECACHE_NODE = 0 ] || exit 0
			cat linked overwritten; tail -c4 large; ls package; test -e package/missing || echo missing`)
		p.awaitOutput(t, "ready\n", 2)
		awaitSecured(t, p)
		shell(t, disk, "cd env/lib; ln linked large ../../other; echo new >overwritten; mkdir package/__pycache__")
		assert.Equal(t, "ready\nready\nold\nold\nold\nmodule\nmissing\n", p.wait(t).ok(t), launch)
	}
	assert.NotEmpty(t, shell(t, memory, "find . -type f"))
	assert.Empty(t, shell(t, memory, "find . -size +1M"))
}

// The job's environment lies in conda's base, which may lie in its input. Each of its compiled sources once counted as a whole MiB.
func TestALongJobSecuresItsOwnEnvironmentsWholeAndNothingElse(t *testing.T) {
	t.Parallel()
	for _, input := range []string{"project/data", "project"} {
		disk := t.TempDir()
		shell(t, disk, `mkdir -p links project/data project/base; cd project/base
			mkdir -p conda-meta pkgs envs/other/conda-meta envs/train/conda-meta envs/train/lib/__pycache__
			echo unused | tee pkgs/file >envs/other/file
			for i in $(seq 60); do echo old >envs/train/lib/m$i.py; done`)
		server := serveStandin(t, standin.Config{Dir: disk})
		top := mountStandin(t, server, "all")
		base, env := top+"/project/base", top+"/project/base/envs/train"
		p := startProgram(t, "env", "TREECACHE_LOG=info", treecachePath, "local", "--nodes", "2", "--cache-size", "256MiB", "--no-remember",
			"--secure-after", "1s", "--software", base, "--software", env, "--in-place", base, "--path", top+"/"+input, "--",
			"sh", "-c", `read go || [ $TREECACHE_NODE = 0 ] || exit 0; cat `+env+`/lib/*.py`)
		awaitSecured(t, p)
		assert.NotContains(t, p.stderr.String(), "names=0")
		if input != "project" { // which is all fetched ahead
			assert.Zero(t, server.Counts().Files["project/base/pkgs/file"]+server.Counts().Files["project/base/envs/other/file"])
		}
		shell(t, disk, "ln project/base/envs/train/lib/*.py links")
		assert.Equal(t, strings.Repeat("old\n", 60), p.wait(t).ok(t), input)
	}
}

func awaitSecured(t *testing.T, p *process) {
	t.Helper()
	require.Eventually(t, func() bool { return strings.Contains(p.stderr.String(), "environments are secured") }, patience, 10*time.Millisecond)
}

func TestASecuredEnvironmentOutlastsItsLaunchMemory(t *testing.T) {
	t.Parallel()
	disk, memory := t.TempDir(), t.TempDir()
	shell(t, disk, "mkdir -p env/conda-meta env/lib links; { head -c 3M /dev/urandom; echo old; } >env/lib/table")
	time.Sleep(storage.Settling + time.Second) // no newer file is remembered
	env := mountStandin(t, serveStandin(t, standin.Config{Dir: disk}), "all") + "/env"
	launch := func(command ...string) *process {
		return startProgram(t, "env", append([]string{"TREECACHE_LOG=info", "TREECACHE_MEMORY=" + memory, "TREECACHE_MEMORY_SIZE=64MiB", treecachePath, "local", "--nodes", "1",
			"--cache-size", "256MiB", "--secure-after", "1s", "--software", env, "--in-place", env, "--"}, command...)...)
	}
	launch("cksum", env+"/lib/table").wait(t).ok(t)
	require.NotEmpty(t, shell(t, memory, "find . -size +1M"))
	p := launch("sh", "-c", "read go; tail -c4 "+env+"/lib/ta?le") // another program, so that no trace fetches it
	awaitSecured(t, p)
	shell(t, memory, "rm -r ./*; ln "+disk+"/env/lib/table "+disk+"/links")
	assert.Equal(t, "old\n", p.wait(t).ok(t))
}
