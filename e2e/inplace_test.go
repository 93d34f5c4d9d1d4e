package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/status"
	"kestrel.example/treecache/testbed/account"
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

// hosts is a job on four machines, each with its own client of one storage, which
// they mount over dir. The product runs as an ordinary user.
type hosts struct {
	nodes   []*cluster
	storage *standin.Server
	// libraries is the ranks' LD_LIBRARY_PATH.
	libraries string
}

func startHosts(t *testing.T, dir string, flags ...string) *hosts {
	const count = 4
	h := &hosts{storage: serveStandin(t, standin.Config{Dir: dir})}
	on := func(host string, args ...string) *process {
		mount := []string{"-m", "sh", "-ec", `mount --bind "$1" "$2"; shift 2; exec "$@"`, "sh", mountStandin(t, h.storage, host), dir}
		return startProgram(t, "unshare", append(mount, userArgv(t, append([]string{treecachePath}, args...)...)...)...)
	}
	plan, file, _ := planOnLoopback(t, count)
	user, err := account.Get()
	require.NoError(t, err)
	require.NoError(t, user.Own(filepath.Dir(file)))
	on("login", append(plan, flags...)...).wait(t).ok(t)
	for i := range count {
		c := &cluster{state: openDir(t)}
		c.process = on(fmt.Sprint(i), "node", "--job", file, "--dir", c.state, "--host", fmt.Sprint("127.0.0.", i+1))
		h.nodes = append(h.nodes, c)
	}
	for _, c := range h.nodes {
		c.awaitOutput(t, "ready", 1)
	}
	return h
}

// each runs script as a rank on every host, and requires it to print want.
func (h *hosts) each(t *testing.T, script, want string) {
	t.Helper()
	user, err := account.Get()
	require.NoError(t, err)
	for _, c := range h.nodes {
		// The dynamic loader must not search storage on a rank's way in.
		rank := user.Argv("LD_LIBRARY_PATH="+h.libraries, treecachePath, "exec", "--dir", c.state, "--", "bash", "-ec", script)
		assert.Equal(t, want, startProgram(t, "nsenter", append([]string{"-m", "-t", fmt.Sprint(c.cmd.Process.Pid)}, rank...)...).wait(t).ok(t))
	}
}

// assertOnlyTheRootAsked checks that storage has had no call at all from another node.
func (h *hosts) assertOnlyTheRootAsked(t *testing.T) {
	t.Helper()
	counts := h.storage.Counts()
	var j status.Job
	require.NoError(t, json.Unmarshal([]byte(asUser(t, treecachePath, "status", "--dir", h.nodes[0].state, "--json").wait(t).ok(t)), &j))
	for _, n := range j.Nodes {
		if ops := counts.Clients[fmt.Sprint(n.Node)]; n.Root {
			assert.Positive(t, ops.Reads)
		} else {
			assert.Zero(t, ops.Total, "node %d: %+v", n.Node, ops)
		}
	}
	assert.Equal(t, 1, counts.MostFetches, counts.MostFetched)
}

// shell runs a script in dir, and returns what it prints.
func shell(t *testing.T, dir, script string) string {
	t.Helper()
	return startProgram(t, "sh", "-ec", `cd "$0"; `+script, dir).wait(t).ok(t)
}

func TestStoragesMountPointInPlaceLeansOnItForNothing(t *testing.T) {
	ownCores(t, 4)
	needRoot(t)
	t.Parallel()
	dir := openDir(t)
	shell(t, dir, `mkdir -p a/b/c/env/lib a/b/c/next/lib; ln -s b/c/env a/current; echo old >a/b/c/env/lib/f; echo new >a/b/c/next/lib/f`)
	h := startHosts(t, dir, "--in-place", dir)
	read := fmt.Sprintf("cat %s/a/current/lib/f; cd %[1]s/a/b; stat -c %%F . ..; cd c/env; cat lib/f; realpath lib/f", dir)
	want := "old\ndirectory\ndirectory\nold\n" + dir + "/a/b/c/env/lib/f\n"
	h.each(t, read, want)
	h.assertOnlyTheRootAsked(t)

	shell(t, dir, "mv a/b/c/env a/b/c/gone; mv a/b/c/next a/b/c/env")
	time.Sleep(standin.CacheTime) // until every client would ask again
	for _, mode := range []standin.Mode{standin.Away, standin.Fail, standin.Stall, standin.Up} {
		h.storage.SetMode(mode)
		h.each(t, read, want)
	}
	h.assertOnlyTheRootAsked(t)
}

func TestVenvAndItsEditableSourcesRunInPlace(t *testing.T) {
	ownCores(t, 4)
	needRoot(t)
	t.Parallel()
	dir := openDir(t)
	deep := dir + "/projects/mine"
	require.NoError(t, os.MkdirAll(deep, 0o755))
	h := startHosts(t, dir, "--software", makeVenv(t, deep), "--in-place", dir)
	h.libraries = deep + "/venv/lib"
	h.each(t, ". "+deep+"/venv/bin/activate; Greet", "hello "+deep+"/src/greeting.py\n")
	h.assertOnlyTheRootAsked(t)
}

func TestLinksInPlaceReadAndLeadAsOnStorage(t *testing.T) {
	t.Parallel()
	backing, storage := writableStorage(t)
	shell(t, backing, `mkdir -p deep/code scratch; echo f >deep/code/f; ln -s `+storage+`/scratch deep/code/ckpt; ln -s `+storage+`/deep/code/f deep/code/self`)
	c := startCluster(t, 1, "--in-place", storage+"/deep/code")
	out := treecache(t, "exec", "--dir", c.state, "--", "sh", "-ec", `cd $0
		echo 1 >scratch/direct; echo 2 >deep/code/ckpt/through; cat deep/code/ckpt/* deep/code/self; cp -a deep/code deep/copy`, storage)
	assert.Equal(t, "1\n2\nf\n", out.ok(t))
	assert.Equal(t, storage+"/scratch\n"+storage+"/deep/code/f\n", shell(t, backing, "readlink deep/copy/ckpt deep/copy/self"))

	// A reader outside the namespace still stays in the cache.
	link, err := os.Readlink(c.prefix(0) + storage + "/deep/code/self")
	require.NoError(t, err)
	assert.Equal(t, c.prefix(0)+storage+"/deep/code/f", link)
}

func TestASnapshotIsServedAtItsOwnPathWithInPlaceAndByThePrefixOnceThatIsGone(t *testing.T) {
	t.Parallel()
	_, storage := writableStorage(t)
	for _, dir := range []string{storage, t.TempDir()} {
		tree, saved := dir+"/a/b/tree", dir+"/s"
		shell(t, dir, "mkdir -p a/b/tree; echo saved >a/b/tree/f")
		treecache(t, "snapshot", "save", tree, "--out", saved).ok(t)
		shell(t, dir, "echo live >a/b/tree/f")
		run := []string{treecachePath, "run", "--snapshot", saved, "--in-place", tree, "--", "sh", "-c", `cat "$0" ` + tree + "/f", tree + "/f"}
		assert.Equal(t, "saved\nsaved\n", startProgram(t, run[0], run[1:]...).wait(t).ok(t))
		shell(t, dir, "rm a/b/tree/f")
		assert.Equal(t, "saved\nsaved\n", startProgram(t, run[0], run[1:]...).wait(t).ok(t))

		shell(t, dir, "rmdir a/b/tree")
		r := treecache(t, "run", "--snapshot", saved, "--", "cat", tree+"/f")
		assert.Equal(t, "saved\n", r.ok(t))
		assert.Contains(t, r.stderr, "no longer exists, so its snapshot is served only by the prefix")
	}
}

func TestWithoutUserNamespacesASnapshotIsServedByThePrefix(t *testing.T) {
	needRoot(t)
	t.Parallel()
	dir := openDir(t)
	// The kernel gives no user namespace to a process whose root is not that of its mount namespace.
	chrooted := func(script string) result {
		jail := []string{"-m", "sh", "-ec", `mount --rbind / "$0"; exec chroot "$0" "$@"`, t.TempDir()}
		return startProgram(t, "unshare", append(jail, userArgv(t, "sh", "-ec", script, treecachePath, dir)...)...).wait(t)
	}
	r := chrooted(`cd $1; mkdir tree; echo saved >tree/f; $0 snapshot save tree --out s >&2; echo live >tree/f
		$0 local --nodes 1 --snapshot s -- cat $1/tree/f`)
	assert.Equal(t, "saved\n", r.ok(t))
	assert.Contains(t, r.stderr, "only the prefix serves the snapshot of")

	// A shell script could unload what has the prefix, so the prefix cannot serve it.
	r = chrooted(`cd /; export PYTHONPATH=$1/tree
		$0 local -q --nodes 1 --software $1/tree -- sh -c 'echo $PYTHONPATH'`)
	assert.Equal(t, result{"", r.stderr, 1}, r)
	assert.Contains(t, r.stderr, "the prefix alone cannot serve")

	r = chrooted(`$0 local --nodes 1 --in-place $1/tree -- echo ran`)
	assert.Equal(t, result{"", r.stderr, 1}, r)
	assert.Contains(t, r.stderr, "cannot be served in place: this machine refuses mounts in a user namespace")
}

func TestALostMountStopsThatNodesRanks(t *testing.T) {
	t.Parallel()
	type places struct{ local, backing, storage string }
	for want, strike := range map[string]func(*testing.T, *cluster, places){
		"a/env\", which was renamed": func(t *testing.T, _ *cluster, dirs places) { shell(t, dirs.local, "mv a b") },
		// Another machine swaps the tree, and this one finds out at its next walk.
		"deep/env\", which was renamed or removed": func(t *testing.T, _ *cluster, dirs places) {
			shell(t, dirs.backing, "mv deep/env deep/old; mkdir deep/env")
			shell(t, dirs.storage, "ls deep/env")
		},
		"namespace process was killed":        func(t *testing.T, c *cluster, _ places) { kill(t, c.child(t, 0, "namespace")) },
		"mount process could not be replaced": func(t *testing.T, c *cluster, _ places) { ruin(t, c.child(t, 0, "front")) },
	} {
		t.Run(want, func(t *testing.T) {
			t.Parallel()
			backing, storage := writableStorage(t)
			local := t.TempDir()
			shell(t, local, "mkdir -p a/env "+backing+"/deep/env")
			c := &cluster{state: t.TempDir()}
			c.process = startLocal(t, c.state, 1, "echo ready; exec env -i sleep 600", "--in-place", local+"/a/env", "--in-place", storage+"/deep/env")
			c.awaitOutput(t, "ready", 1)
			strike(t, c, places{local, backing, storage})
			r := c.wait(t)
			assert.Equal(t, 128+int(syscall.SIGKILL), r.code)
			assert.Regexp(t, "node 0: .*"+want+".*its ranks were stopped", r.stderr)
			assertNothingIsLeft(t, c.state)
		})
	}
}

func TestANodeThatStartsInPlaceDuringAnOutageWaitsForStorage(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	shell(t, dir, "mkdir -p deep/env; echo cached >deep/env/f")
	server := serveStandin(t, standin.Config{Dir: dir})
	env := mountStandin(t, server, "node") + "/deep/env"
	plan, job, _ := planOnLoopback(t, 3)
	treecache(t, append(plan, "--in-place", env)...).ok(t)
	start := func(node int) *cluster {
		state := t.TempDir()
		return &cluster{startProgram(t, treecachePath, "node", "--host", fmt.Sprint("127.0.0.", node+1), "--job", job, "--dir", state, "--cache-size", "64MiB"), state}
	}
	read := func(c *cluster) {
		c.awaitOutput(t, "ready", 1)
		assert.Equal(t, "cached\n", treecache(t, "exec", "--dir", c.state, "--", "cat", env+"/f").ok(t))
	}
	for _, c := range []*cluster{start(0), start(1)} { // so that the last needs storage for nothing but its bind
		read(c)
	}
	time.Sleep(standin.CacheTime)
	server.SetMode(standin.Away)
	defer server.SetMode(standin.Up)
	late := start(2)
	time.Sleep(3 * time.Second)
	server.SetMode(standin.Up)
	read(late)
}

// The kernel gives an ended namespace's number to the next one that is made.
func TestALostMountStopsNoProcessOfALaterNamespace(t *testing.T) {
	needRoot(t)
	t.Parallel()
	plan, job, _ := planOnLoopback(t, 1)
	treecache(t, append(plan, "--in-place", filesNamed(t, "a"))...).ok(t)
	// In a PID namespace, a node that goes wrong can kill nothing but these strangers.
	r := startProgram(t, "unshare", "--pid", "--kill-child", "--mount-proc", "bash", "-ec", `cd "$2"; : >log
		await() { until "$@"; do sleep 0.02; done; }
		"$0" node --host 127.0.0.1 --job "$1" --dir "$2/state" >>log 2>&1 & node=$!
		await grep -q ready log
		keeper=$(pgrep -f '^[^ ]* namespace-process')
		kill -STOP $node; kill -KILL $keeper; await test ! -e /proc/$keeper/ns/mnt; sleep 0.2
		for i in $(seq 100); do unshare -m sleep 600 & done; sleep 0.5
		kill -CONT $node; await grep -q 'ranks were stopped' log
		sleep 0.2; jobs -r | grep -c unshare
		kill $node; wait $node || true`, treecachePath, job, t.TempDir()).wait(t)
	assert.Equal(t, "100\n", r.ok(t))
}

func TestInPlaceOutlastsTheAutomounterOnNFSAndASwappedTreeStopsRanks(t *testing.T) {
	r := inGuest(t, `
mkdir -p /export/p/group/me/{env,next}
(cd /export/p/group/me; echo old >env/f; echo new >next/f; chown -R scientist:project /export/p; chmod -R g+s /export/p)
printf '10.1.0.1\n10.1.0.2\n' >hosts; chmod 777 .
on n1 as-user treecache plan --hosts hosts --out job --in-place /auto/p/group/me/env --in-place /nfs3/p/group/me/env
for n in n1 n2; do on $n as-user treecache node --job job --dir /tmp/c --cache-size 64MiB >$n.out 2>$n.err & done
await grep -q ready n1.out; await grep -q ready n2.out
other=n$(on n1 as-user treecache status --dir /tmp/c --json | python3 -c 'import json, sys
print(*[n["node"] + 1 for n in json.load(sys.stdin)["nodes"] if not n.get("root")])')
rank() { on $other as-user treecache exec --dir /tmp/c -- sh -ec "$1"; }
look() { echo $1 $(rank 'cat /auto/p/group/me/env/f /nfs3/p/group/me/env/f'); }
look first
echo edited >/export/p/group/me/env/f
write() { rank "echo $1 >>/auto/p/group/me/out; mkdir /nfs3/p/group/$1"; }
write one
expire $other; expire $other; look expired
write two
echo $(cat /export/p/group/me/out) $(stat -c %G /export/p/group/two)

# The client learns of the swap by the tree's new name, which moves the bind with no event.
mv /export/p/group/me/{env,gone}; mv /export/p/group/me/{next,env}
rank 'ls /nfs3/p/group/me/gone >/dev/null; sleep 100' || echo stopped $?
await grep -q 'no longer covers' $other.err`)
	assert.Equal(t, "first old old\nexpired old old\none two project\nstopped 137\n", r.stdout)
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

func TestAProgramInASavedEnvironmentNeedsNoWalkOnStorage(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	shell(t, dir, `mkdir -p deep/env/bin deep/env/conda-meta; echo saved >deep/env/bin/word; cp /usr/bin/perl deep/env/bin`)
	server := serveStandin(t, standin.Config{Dir: dir})
	storage := mountStandin(t, server, "node")
	env := storage + "/deep/env"
	treecache(t, "snapshot", "save", env, "--out", dir+"/env.snap").ok(t)
	job := startProgram(t, "env", "PATH="+env+"/bin:/usr/bin", treecachePath, "local", "--nodes", "1", "--snapshot", storage+"/env.snap",
		"--", "perl", "-e", `@show = ("/bin/cat", $^X =~ s/perl$/word/r); system @show; <STDIN>; system @show`)
	job.awaitOutput(t, "saved", 1)
	server.SetMode(standin.Fail)
	defer server.SetMode(standin.Up)
	time.Sleep(standin.CacheTime + time.Second)
	assert.Equal(t, "saved\nsaved\n", job.wait(t).stdout)
}

// Such a link reads differently inside and outside the ranks' namespace.
func TestAnOutsideReaderOfALinkInASnapshotDoesNotDisturbRanks(t *testing.T) {
	t.Parallel()
	_, storage := writableStorage(t)
	shell(t, storage, "mkdir env; echo saved >env/f; ln -s $PWD/env/f env/link")
	treecache(t, "snapshot", "save", storage+"/env", "--out", storage+"/s").ok(t)
	c := startCluster(t, 1, "--snapshot", storage+"/s")
	outside := startProgram(t, "python3", "-c", `import os, select, sys
while not select.select([0], [], [], 0)[0]:
    assert os.readlink(sys.argv[1] + sys.argv[2] + "/link") == sys.argv[1] + sys.argv[2] + "/f"`, c.prefix(0), storage+"/env")
	treecache(t, "exec", "--dir", c.state, "--", "python3", "-c", `import os, sys
for _ in range(3000):
    assert os.readlink(sys.argv[1] + "/link") == sys.argv[1] + "/f"
    assert open(sys.argv[1] + "/link").read() == "saved\n"`, storage+"/env").ok(t)
	outside.wait(t).ok(t)
}

// searchInPlace starts a job whose ranks, once given a line, seek a program in a tree below storage's mount point.
func searchInPlace(t *testing.T, nodes int, script string, flags ...string) (job *process, server *standin.Server) {
	dir := t.TempDir()
	shell(t, dir, `mkdir -p deep/env/bin other; printf '#!/bin/sh\necho wanted\n' >deep/env/bin/tool
		sed s/wanted/other/ deep/env/bin/tool >other/tool; chmod +x deep/env/bin/tool other/tool`)
	server = serveStandin(t, standin.Config{Dir: dir})
	env := mountStandin(t, server, "node") + "/deep/env"
	job = startLocal(t, t.TempDir(), nodes, fmt.Sprintf("PATH=%s/bin:%s/other; tool; read _; hash -r; ", env, dir)+script, append(flags, "--in-place", env)...)
	job.awaitOutput(t, "wanted", nodes)
	return job, server
}

func TestAJobFailsIfStorageHasFailedAboveItsTreeInPlace(t *testing.T) {
	t.Parallel()
	const told = `storage failed at ".*/deep" .* may have loaded other code`
	t.Run("to its end", func(t *testing.T) {
		t.Parallel()
		job, server := searchInPlace(t, 1, "tool")
		time.Sleep(standin.CacheTime + time.Second)
		server.SetMode(standin.Fail)
		defer server.SetMode(standin.Up)
		r := job.wait(t)
		assert.Equal(t, result{"wanted\nother\n", r.stderr, 1}, r)
		assert.Regexp(t, told, r.stderr)
	})
	t.Run("for a while", func(t *testing.T) {
		t.Parallel()
		job, server := searchInPlace(t, 3, "[ $TREECACHE_RANK != 0 ] || { tool; read _; }; exit 0")
		server.SetMode(standin.Fail)
		time.Sleep(standin.CacheTime + time.Second)
		_, _ = fmt.Fprintln(job.stdin)
		job.awaitOutput(t, "other", 1)
		server.SetMode(standin.Up)
		r := job.wait(t)
		assert.Equal(t, 1, r.code)
		assert.Regexp(t, told, r.stderr)
	})
	t.Run("after its last step", func(t *testing.T) {
		t.Parallel()
		dir := t.TempDir()
		shell(t, dir, "mkdir -p deep/env")
		server := serveStandin(t, standin.Config{Dir: dir})
		job := startProgram(t, "sh", "-c", `exec "$0" run --tmp-dir "$2" --in-place "$1" -- sh -c '"$0" run -- true; echo started; read _; exit 0' "$0"`,
			treecachePath, mountStandin(t, server, "node")+"/deep/env", t.TempDir())
		job.awaitOutput(t, "started", 1)
		server.SetMode(standin.Fail)
		defer server.SetMode(standin.Up)
		r := job.wait(t)
		assert.Equal(t, 1, r.code)
		assert.Regexp(t, told, r.stderr)
	})
	t.Run("and a rank is left running", func(t *testing.T) {
		t.Parallel()
		dir := t.TempDir()
		shell(t, dir, "mkdir -p deep/env")
		server := serveStandin(t, standin.Config{Dir: dir})
		// The monitor lasts as long as the launcher, whose process ID the command is given.
		const command = `"$0" exec --dir "$TREECACHE_DIR" -- sh -c 'echo started; exec tail -f -s 0.1 --pid $0 /dev/null >/dev/null 2>&1' "$1" & read _; exit 0`
		tmp := t.TempDir()
		job := startProgram(t, "sh", "-c", `exec "$0" run --tmp-dir "$2" --in-place "$1" -- sh -c "$3" "$0" $$`,
			treecachePath, mountStandin(t, server, "node")+"/deep/env", tmp, command)
		job.awaitOutput(t, "started", 1)
		server.SetMode(standin.Fail)
		defer server.SetMode(standin.Up)
		assert.Eventually(t, func() bool { return strings.Contains(job.stderr.String(), "will end with an error") }, patience, 10*time.Millisecond)
		r := job.wait(t)
		assert.Equal(t, 1, r.code)
		assert.Regexp(t, told, r.stderr)
		const sweep = `until "$0" run -q --tmp-dir "$1" -- true; [ "$(cd "$1"; echo * */*/)" = "treecache$(id -u) */*/" ]; do sleep 0.1; done`
		startProgram(t, "sh", "-c", sweep, treecachePath, tmp).wait(t).ok(t)
	})
	t.Run("but not if it has only stalled", func(t *testing.T) {
		t.Parallel()
		job, server := searchInPlace(t, 1, "exit 0")
		server.SetMode(standin.Stall)
		defer server.SetMode(standin.Up)
		time.Sleep(2 * time.Second)
		job.wait(t).ok(t)
	})
}

func TestWatchingStorageAboveATreeCostsALargerJobNoMore(t *testing.T) {
	ownCores(t, 8)
	for limit, perSecond := range map[string]float64{"0": 10, "100": 1} {
		t.Run("--storage-ops "+limit, func(t *testing.T) {
			t.Parallel()
			job, server := searchInPlace(t, 8, "exit 0", "--storage-ops", limit)
			time.Sleep(2 * time.Second) // until the root has fetched all that it foresees
			before, began := server.Counts().Clients["node"].Total, time.Now()
			time.Sleep(8 * time.Second)
			assert.LessOrEqual(t, float64(server.Counts().Clients["node"].Total-before), (time.Since(began).Seconds()+2)*perSecond)
			job.wait(t).ok(t)
		})
	}
}

// An array has thousands of them.
func TestAJobOfOneNodeAsksAboutItsTreeOnlyOnceASecond(t *testing.T) {
	ownCores(t, 4)
	job, server := searchInPlace(t, 1, "exit 0")
	time.Sleep(2 * time.Second) // until the root has fetched all that it foresees
	before, began := server.Counts().Clients["node"].Total, time.Now()
	time.Sleep(8 * time.Second)
	assert.LessOrEqual(t, float64(server.Counts().Clients["node"].Total-before), time.Since(began).Seconds()+2)
	job.wait(t).ok(t)
}

func TestStorageAboveATreeIsWatchedOftenEnoughToSeeABriefOutage(t *testing.T) {
	ownCores(t, 4)
	job, server := searchInPlace(t, 8, "exit 0")
	asked := func() int64 { return server.Counts().Clients["node"].Total }
	before := asked()
	assert.Eventually(t, func() bool { return asked()-before >= 80 }, 40*time.Second, 100*time.Millisecond, "not even twice a second")
	job.wait(t).ok(t)
}

func TestALostBindStopsRanksWhileTheSupervisorHangs(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	shell(t, dir, "mkdir -p a/env")
	c := startLoneNode(t, "--in-place", dir+"/a/env")
	rank := startProgram(t, treecachePath, "exec", "--dir", c.state, "--", "sh", "-c", "echo ready; exec sleep 600")
	rank.awaitOutput(t, "ready", 1)
	loss{held: []string{"supervisor"}}.strike(t, c)
	shell(t, dir, "mv a b")
	assert.Equal(t, -1, rank.wait(t).code)
}

// The kernel learns of another machine's rename by the new name, and moves the bind with no event.
func TestAJobThatEndsJustAfterItsBindHasMovedFails(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	shell(t, dir, "mkdir -p deep/env; echo wanted >deep/env/f")
	deep := mountStandin(t, serveStandin(t, standin.Config{Dir: dir}), "node") + "/deep"
	job := startLocal(t, t.TempDir(), 1, "echo ready; read _; : <"+deep+"/old; read line <"+deep+"/env/f; echo $line", "-q", "--in-place", deep+"/env")
	job.awaitOutput(t, "ready", 1)
	shell(t, dir, "mv deep/env deep/old; mkdir deep/env; echo other >deep/env/f")
	r := job.wait(t)
	assert.NotZero(t, r.code, r.stdout)
	assert.Contains(t, r.stderr, "the cache no longer covers")
}
