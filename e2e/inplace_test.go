package e2e

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/testbed/standin"
)

// makeVenv makes a venv in dir with a script, and with a module that a .pth file leads to.
func makeVenv(t *testing.T, dir string) (venv string) {
	venv = dir + "/venv"
	startProgram(t, "sh", "-ec", `/usr/bin/python3 -m venv --without-pip "$1"; mkdir "$0/src"
		echo 'word = "hello"' >"$0/src/greeting.py"
		echo "$0/src" >"$(echo "$1"/lib/python3.*/site-packages)/src.pth"
		printf '#!%s/bin/python\nimport greeting\nprint(greeting.word, greeting.__file__)\n' "$1" >"$1/bin/Greet"
		chmod +x "$1/bin/Greet"`, dir, venv).wait(t).ok(t)
	return venv
}

// readersOnHosts runs script in dirs[0] on each of several hosts, which see dirs
// through storage clients of their own, and requires it to print want. It returns
// the hosts other than the root that asked storage for anything below dirs.
func readersOnHosts(t *testing.T, dirs, flags []string, script, want string) (readers []int) {
	const hosts = 4
	servers := make([]*standin.Server, len(dirs))
	for i, dir := range dirs {
		servers[i] = serveStandin(t, standin.Config{Dir: dir})
	}
	on := func(host string, args ...string) *process {
		command := []string{"-m", "sh", "-ec", `while [ "$1" != -- ]; do mount --bind "$1" "$2"; shift 2; done; shift; exec "$@"`, "sh"}
		for i, dir := range dirs {
			command = append(command, mountStandin(t, servers[i], host), dir)
		}
		return startProgram(t, "unshare", slices.Concat(command, []string{"--", treecachePath}, args)...)
	}
	plan, file, _ := planOnLoopback(t, hosts)
	on("login", append(plan, flags...)...).wait(t).ok(t)
	clusters := make([]*cluster, hosts)
	for i := range clusters {
		c := &cluster{state: t.TempDir()}
		c.process = on(fmt.Sprint(i), "node", "--job", file, "--dir", c.state, "--host", fmt.Sprint("127.0.0.", i+1))
		clusters[i] = c
	}
	for _, c := range clusters {
		c.awaitOutput(t, "ready", 1)
	}
	began := time.Now()
	for _, c := range clusters {
		// The rank starts as a scheduler would start it: on its host, in a directory on storage.
		r := startProgram(t, "nsenter", "-m", "-t", fmt.Sprint(c.cmd.Process.Pid), "env", "-C", dirs[0], "LD_LIBRARY_PATH="+dirs[0]+"/lib",
			treecachePath, "exec", "--dir", c.state, "--", "bash", "-ec", script).wait(t)
		assert.Equal(t, want, r.ok(t))
	}

	// A host may examine the mount point itself, whenever its client has forgotten it.
	ownStats := 4 + int64(time.Since(began)/(3*time.Second))
	for _, n := range clusters[0].status(t).Nodes {
		for i, server := range servers {
			ops := server.Counts().Clients[fmt.Sprint(n.Node)]
			t.Logf("node %d, root %v, in %s: %+v", n.Node, n.Root, dirs[i], ops)
			if n.Root {
				assert.Positive(t, ops.Reads)
			} else if ops.Total > min(ops.Stats, ownStats) {
				readers = append(readers, n.Node)
			}
		}
	}
	for _, server := range servers {
		if counts := server.Counts(); readers == nil {
			assert.Equal(t, 1, counts.MostFetches, counts.MostFetched)
		}
	}
	return slices.Compact(readers)
}

func runInPlaceOnHosts(t *testing.T, dir, script, want string) {
	assert.Empty(t, readersOnHosts(t, []string{dir}, []string{"--in-place", dir}, script, want), "only the root may read storage")
}

func TestActivatedVenvRunsInPlaceAndOnlyTheRootReadsStorage(t *testing.T) {
	needRoot(t)
	t.Parallel()
	dir := t.TempDir()
	makeVenv(t, dir)
	runInPlaceOnHosts(t, dir, ". venv/bin/activate; Greet", "hello "+dir+"/src/greeting.py\n")
}

func TestCondaEnvironmentRunsInPlaceAndOnlyTheRootReadsStorage(t *testing.T) {
	needRoot(t)
	env := condaEnv(t)
	t.Parallel()
	runInPlaceOnHosts(t, env, `export CONDA_PREFIX=$PWD PATH=$PWD/bin:$PATH
		for hook in etc/conda/activate.d/*.sh; do [ ! -e "$hook" ] || . "$hook"; done
		f2py -v >/dev/null; python -c 'import sys, torch; print(sys.prefix, int(torch.ones(3).sum()))'`, env+" 3\n")
}

func TestLeakingEnvironmentIsNamedWithItsRemedy(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	venv := makeVenv(t, dir)
	c := startCluster(t, 2, "--path", venv)
	require.Eventually(t, func() bool { return strings.Contains(c.stderr.String(), "--in-place") }, patience, patience/10000)
	assert.Contains(t, c.stderr.String(), fmt.Sprintf("add --in-place %q --in-place %q\n", venv, dir+"/src"))
	assert.NotContains(t, runLocal(t, 2, "true", "--path", venv, "--in-place", dir).stderr, "--in-place")
}

func TestOrdinaryUsersRanksShareOneNamespaceForEachNode(t *testing.T) {
	t.Parallel()
	dir, state := filesNamed(t, "a"), t.TempDir()
	rank := `touch b 2>/dev/null || echo $TREECACHE_NODE $(readlink /proc/self/ns/mnt /proc/self/ns/user) $(id -u) $(cat a) $(grep CapEff /proc/self/status)`
	out := startProgram(t, "env", "-C", dir,
		treecachePath, "local", "--nodes", "2", "--ranks", "2", "--dir", state, "--in-place", ".", "--", "sh", "-c", rank).wait(t).ok(t)

	lines := sortedLines(out)
	require.Len(t, lines, 4)
	lines = slices.Compact(lines)
	require.Len(t, lines, 2)
	assert.NotEqual(t, strings.Fields(lines[0])[1], strings.Fields(lines[1])[1])
	assert.Contains(t, lines[0], fmt.Sprintf(" %d a CapEff: 0000000000000000\n", os.Getuid()))
	assertNothingIsLeft(t, state)
}
