package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/testbed/standin"
)

func needRoot(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can give each host a storage client of its own, or act as another user")
	}
}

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

// runInPlaceOnHosts runs script on each of several hosts that see dir through
// storage clients of their own. It requires that only the root reads storage.
func runInPlaceOnHosts(t *testing.T, dir, script, want string) {
	const hosts = 4
	server := serveStandin(t, standin.Config{Dir: dir})
	file, _ := planOnLoopback(t, hosts, "--in-place", dir)
	clusters := make([]*cluster, hosts)
	for i := range clusters {
		c := &cluster{state: t.TempDir()}
		c.process = startProgram(t, "unshare", "-m", "sh", "-c", `mount --bind "$0" "$1" && shift && exec "$@"`, mountStandin(t, server, fmt.Sprint(i)), dir,
			treecachePath, "node", "--job", file, "--dir", c.state, "--host", fmt.Sprint("127.0.0.", i+1))
		clusters[i] = c
	}
	for _, c := range clusters {
		c.awaitOutput(t, "ready", 1)
	}
	for _, c := range clusters {
		// The rank starts as a scheduler would start it: on its host, in a directory on storage.
		r := startProgram(t, "nsenter", "-m", "-t", fmt.Sprint(c.cmd.Process.Pid), "env", "-C", dir, "LD_LIBRARY_PATH="+dir+"/lib",
			treecachePath, "exec", "--dir", c.state, "--", "bash", "-ec", script).wait(t)
		assert.Equal(t, want, r.ok(t))
	}

	counts := server.Counts()
	assert.Equal(t, 1, counts.MostFetches, counts.MostFetched)
	for _, n := range clusters[0].status(t).Nodes {
		ops := counts.Clients[fmt.Sprint(n.Node)]
		t.Logf("node %d: root %v, %+v", n.Node, n.Root, ops)
		if n.Root {
			assert.Positive(t, ops.Reads)
		} else {
			assert.Equal(t, standin.Ops{Total: ops.Stats, Stats: ops.Stats}, ops)
			assert.Less(t, ops.Stats, int64(5), "only the mount point itself may be examined")
		}
	}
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
	env := os.Getenv("TREECACHE_TEST_ENV")
	if env == "" {
		t.Skip("set TREECACHE_TEST_ENV to a conda environment with torch")
	}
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
	needRoot(t)
	if _, err := os.Stat("/usr/bin/fusermount3"); err != nil {
		t.Skip("an ordinary user needs fusermount3")
	}
	t.Parallel()
	dir, state := filesNamed(t, "a"), t.TempDir()
	require.NoError(t, os.Chmod(filepath.Dir(dir), 0o755))
	require.NoError(t, os.Chmod(dir, 0o777))
	require.NoError(t, os.Chown(state, 65534, 65534))
	rank := `touch b 2>/dev/null || echo $TREECACHE_NODE $(readlink /proc/self/ns/mnt /proc/self/ns/user) $(id -u) $(cat a) $(grep CapEff /proc/self/status)`
	// In a mount namespace of the test's own, /dev/fuse is open to all, as it is on most machines.
	out := startProgram(t, "unshare", "-m", "sh", "-ec", `mount -t tmpfs none /mnt; mknod -m 666 /mnt/fuse c 10 229; mount --bind /mnt/fuse /dev/fuse
		cd "$0"; exec setpriv --reuid 65534 --regid 65534 --clear-groups "$@"`, dir,
		treecachePath, "local", "--nodes", "2", "--ranks", "2", "--dir", state, "--in-place", ".", "--", "sh", "-c", rank).wait(t).ok(t)

	lines := sortedLines(out)
	require.Len(t, lines, 4)
	lines = slices.Compact(lines)
	require.Len(t, lines, 2)
	assert.NotEqual(t, strings.Fields(lines[0])[1], strings.Fields(lines[1])[1])
	assert.Contains(t, lines[0], " 65534 a CapEff: 0000000000000000\n")
	assertNothingIsLeft(t, state)
}
