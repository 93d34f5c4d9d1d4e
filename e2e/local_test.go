package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/status"
	"kestrel.example/treecache/internal/sys/procfs"
	"kestrel.example/treecache/testbed/standin"
)

// filesNamed makes a directory of files that each hold their own name.
func filesNamed(t *testing.T, names ...string) (dir string) {
	dir = t.TempDir()
	for _, name := range names {
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), []byte(name), 0o644))
	}
	return dir
}

// processesMentioning returns the live nodes and shells that have text in their command line.
func processesMentioning(text string) (pids []int) {
	for _, pid := range procfs.Others() {
		dir := fmt.Sprint("/proc/", pid)
		// To read the command line of a stranger that is stuck in a page fault is to get stuck too.
		if name, _ := os.ReadFile(dir + "/comm"); !slices.Contains([]string{"treecache\n", "exe\n", "sh\n"}, string(name)) {
			continue
		}
		if line, _ := os.ReadFile(dir + "/cmdline"); strings.Contains(strings.ReplaceAll(string(line), "\x00", " "), text) {
			pids = append(pids, pid)
		}
	}
	return pids
}

func assertNothingIsLeft(t *testing.T, state string) {
	t.Helper()
	assert.Empty(t, processesMentioning(state))
	assert.Empty(t, mountsUnder(t, state))
	entries, err := os.ReadDir(state)
	require.NoError(t, err)
	assert.Empty(t, entries)
}

func sortedLines(text string) []string { return slices.Sorted(strings.Lines(text)) }

func TestEachRankKnowsItsPlaceAndReadsThroughItsPrefix(t *testing.T) {
	t.Parallel()
	dir, state := filesNamed(t, "a"), t.TempDir()
	script := `echo $TREECACHE_RANK/$TREECACHE_RANKS $TREECACHE_NODE $TREECACHE_PREFIX $(cat $TREECACHE_PREFIX` + dir + `/a)`
	out := startLocal(t, state, 3, script, "--ranks", "2").wait(t).ok(t)
	var want []string
	for rank := range 6 {
		want = append(want, fmt.Sprintf("%d/6 %d %s/%[2]d/mnt a\n", rank, rank/2, state))
	}
	assert.Equal(t, want, sortedLines(out))
	assertNothingIsLeft(t, state)
}

func TestRanksDoNotTearEachOthersLines(t *testing.T) {
	t.Parallel()
	out := runLocal(t, 2, `for i in $(seq 200); do printf $TREECACHE_RANK; printf %09999d 0; echo $TREECACHE_RANK; done`, "--ranks", "3").ok(t)
	lines := sortedLines(out)
	require.Len(t, lines, 1200)
	for i, line := range lines {
		require.True(t, line == fmt.Sprintf("%d%09999d%[1]d\n", i/200, 0), "line %d is torn", i)
	}
}

// stray starts a process that has left its rank's session, and names the node's directory.
const stray = `setsid sh -c 'trap "" TERM; sleep 600; :' $TREECACHE_PREFIX & `

func TestFailedRankLetsTheOthersFinishAndLeavesNothing(t *testing.T) {
	t.Parallel()
	state := t.TempDir()
	r := startLocal(t, state, 3, stray+`[ $TREECACHE_RANK = 1 ] && exit 7; sleep 0.3; echo done`).wait(t)
	assert.Equal(t, 7, r.code)
	assert.Equal(t, "done\ndone\n", r.stdout)
	assert.Contains(t, r.stderr, "1 of 3 ranks failed; the first was rank 1, which exited with status 7")
	assertNothingIsLeft(t, state)
}

func TestSignalEndsRanksBeforeTheirMountsAndLeavesNothing(t *testing.T) {
	t.Parallel()
	for _, sig := range []syscall.Signal{syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP} {
		t.Run(sig.String(), func(t *testing.T) {
			t.Parallel()
			dir, state := filesNamed(t, "bye"), t.TempDir()
			p := startLocal(t, state, 2, `cd $TREECACHE_PREFIX`+dir+`; read w <bye; trap 'read w <bye; echo $w; exit' TERM; `+stray+`echo up; wait`)
			p.awaitOutput(t, "up\n", 2)
			require.NoError(t, p.cmd.Process.Signal(sig))
			r := p.wait(t)
			assert.Equal(t, "signal: "+sig.String(), p.cmd.ProcessState.String(), "or a script would go on after Ctrl-C")
			assert.Equal(t, "up\nup\nbye\nbye\n", r.stdout)
			assertNothingIsLeft(t, state)
		})
	}
}

func TestClosedOutputLeavesNothing(t *testing.T) {
	t.Parallel()
	state := t.TempDir()
	r := startProgram(t, "sh", "-c", `"$0" local --nodes 2 --dir "$1" -- yes | head -1`, treecachePath, state).wait(t)
	assert.Equal(t, "y\n", r.ok(t))
	assertNothingIsLeft(t, state)
}

func TestKilledJobBlocksNoOther(t *testing.T) {
	t.Parallel()
	dir := filesNamed(t, "a")
	c := startCluster(t, 3)
	assert.Contains(t, startLocal(t, c.state, 1, "true").wait(t).stderr, "another job is running there")
	require.NoError(t, c.cmd.Process.Kill())
	c.wait(t)
	require.Eventually(t, func() bool { return len(processesMentioning(c.state)) == 0 }, patience, 10*time.Millisecond)
	_, err := os.Stat(c.prefix(0) + dir)
	assert.ErrorIs(t, err, syscall.ENOTCONN, "ranks that outlive the job must not see missing files")
	assert.Contains(t, treecache(t, "status", "--dir", c.state).stderr, "no job is running")

	assert.Equal(t, "aaa", startLocal(t, c.state, 3, "cat $TREECACHE_PREFIX"+dir+"/a").wait(t).ok(t))
	assertNothingIsLeft(t, c.state)
}

func TestBadInputGetsAClearError(t *testing.T) {
	t.Parallel()
	dir := filesNamed(t, "a")
	for line, want := range map[string]string{
		"local -- true":                                       `"nodes" not set`,
		"local --nodes 0 -- true":                             "--nodes must be",
		"local --nodes 1 --ranks -1 -- true":                  "--ranks must be",
		"local --nodes 1":                                     "no command to run",
		"local --nodes 1 -- no-such-program":                  `cannot run "no-such-program"`,
		"local --nodes 1 --cache-size big -- true":            "expected a size",
		"local --nodes 1 --cache-size 256 -- true":            "--cache-size must be at least",
		"local --nodes 1 --path DIR/gone -- true":             "no such file",
		"local --nodes 1 --snapshot DIR/a -- true":            `snapshot "DIR/a"`,
		"local --nodes 1 --dir DIR/a -- true":                 "not a directory",
		"local --nodes 1 --report DIR/x/y -- true":            "--report: cannot write",
		"local --nodes 1 --in-place DIR --dir DIR/s -- true":  "would hide the cache's own directory",
		"plan --hosts DIR/gone --out DIR/job":                 "no such file",
		"plan --hosts DIR/a --out DIR/job --port 70000":       "would have port 70000",
		"plan --hosts DIR/a --out DIR/job --nodes-per-host 0": "--nodes-per-host must be",
		"plan --hosts DIR/a --out DIR/job --ranks -4":         "--ranks must be",
		"python train.py":                                     "treecache run -- PROGRAM",
		"run --deadline soon -- true":                         "--deadline takes a time such as",
		"run --softwear . -- true":                            "see `treecache run --help`",
		"snapshot save DIR DIR.snap":                          "the form is: treecache snapshot save",
		"node --job DIR/a --dir DIR/s":                        "open to other users",
		"node --job - --dir DIR/s":                            "not made by this version",
		"status --dir DIR/gone":                               "no job is running",
		"exec --dir DIR/gone -- true":                         "no node is running",
	} {
		r := treecache(t, strings.Fields(strings.ReplaceAll(line, "DIR", dir))...)
		assert.NotZero(t, r.code, line)
		assert.Contains(t, r.stderr, strings.ReplaceAll(want, "DIR", dir), line)
	}
}

func TestAMistypedFlagFailsAsScriptsExpect(t *testing.T) {
	t.Parallel()
	assert.Equal(t, 2, treecache(t, "snapshot", "diff", "--bogus", "x").code, "1 would mean that something has changed")
	assert.NotZero(t, startProgram(t, "sh", "-c", `eval "$("$0" start --bogus)"`, treecachePath).wait(t).code)
}

func TestRecordDoesNotOverwriteASavedSnapshot(t *testing.T) {
	t.Parallel()
	file := t.TempDir() + "/env.snap"
	treecache(t, "snapshot", "save", filesNamed(t, "a"), "--out", file).ok(t)
	assert.Contains(t, treecache(t, "local", "--nodes", "1", "--record", file, "--", "true").stderr, "it is a saved snapshot")
	treecache(t, "snapshot", "verify", file).ok(t)
}

func TestLocalFillsInEachNodesPrefix(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	shell(t, dir, `printf '#!/bin/sh\n[ "$1 $DATA" = "$TREECACHE_PREFIX/a $TREECACHE_PREFIX/b" ] && echo filled\n' >check; chmod +x check`)
	r := startProgram(t, "env", "DATA={treecache}/b", treecachePath, "local", "--nodes", "2", "--path", "{treecache}"+dir, "--",
		"{treecache}"+dir+"/check", "{treecache}/a").wait(t)
	assert.Equal(t, "filled\nfilled\n", r.ok(t))
	assert.NotContains(t, r.stderr, "straight to storage")

	r = treecache(t, "local", "--nodes", "1", "--path", dir, "--", "cat", dir+"/check")
	assert.Contains(t, r.stderr, `write "{treecache}`+dir+`/check"`)
}

func TestAProgramIsFoundAndRunAsLaunchersDo(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	shell(t, dir, `echo 'echo here "$@"' >a.out; cp a.out echo; chmod +x a.out echo`) // with no #! line
	for _, flag := range []string{"--path", "--in-place"} {
		assert.Equal(t, "here\n", treecache(t, "local", "--nodes", "1", flag, dir, "--", dir+"/a.out").ok(t))
		c := startCluster(t, 1, flag, dir)
		for program, want := range map[string]string{"./a.out": "here a  b\n", "a.out": "here a  b\n", "echo": "a  b\n"} {
			job := startProgram(t, "env", "-C", dir, treecachePath, "exec", "--dir", c.state, "--", program, "a  b")
			assert.Equal(t, want, job.wait(t).ok(t), "%s %s", flag, program)
		}
	}
}

func TestCommandThatCannotStartIsReportedOnce(t *testing.T) {
	t.Parallel()
	script := t.TempDir() + "/job"
	for text, code := range map[string]int{`no\0program`: 126, "#!/gone\n": 127} {
		startProgram(t, "sh", "-c", `printf "$1" >"$0" && chmod +x "$0"`, script, text).wait(t).ok(t)
		for _, flag := range []string{"--path", "--in-place"} {
			r := treecache(t, "local", "--nodes", "3", "--ranks", "4", flag, filepath.Dir(script), "--", script)
			assert.Equal(t, code, r.code)
			assert.Equal(t, 1, strings.Count(r.stderr, "cannot run"), r.stderr)
		}
	}
}

func TestMachineWithoutFUSEIsToldSoOnce(t *testing.T) {
	t.Parallel()
	r := startProgram(t, "unshare", "-rm", "sh", "-c", `mount --bind /dev/null "$1/null" && mount -t tmpfs none /dev &&
		ln -s "$1/null" /dev/null && exec "$0" local --nodes 8 --dir "$2" -- true`, treecachePath, filesNamed(t, "null"), t.TempDir()).wait(t)
	assert.Equal(t, 1, r.code)
	assert.Equal(t, 1, strings.Count(r.stderr, "/dev/fuse"), r.stderr)
}

func TestReportSaysWhatWasReadAndWhatFailed(t *testing.T) {
	t.Parallel()
	dir, out := filesNamed(t, "a", "b"), t.TempDir()
	require.NoError(t, os.Mkdir(dir+"/sub", 0o755))
	script := strings.ReplaceAll(`cat P/a P/gone; echo >DIR/sub/$TREECACHE_RANK; cat P/sub/$TREECACHE_RANK; true`, "P/", "$TREECACHE_PREFIX/DIR/")
	script = `d=` + dir + "; " + strings.ReplaceAll(script, "DIR", "$d")
	r := runLocal(t, 2, script, "--report", out+"/report", "--record", out+"/order")
	assert.Equal(t, result{"aa", r.stderr, 1}, r)
	assert.Contains(t, r.stderr, "2 nodes, start ")

	var report status.Report
	text, err := os.ReadFile(out + "/report")
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(text, &report))
	assert.Equal(t, 2, report.Up)
	assert.Len(t, report.Phases, 2)
	assert.Positive(t, report.Ranks.Misses)
	assert.Positive(t, report.Storage.Calls)
	assert.Zero(t, report.Elections())
	require.NotEmpty(t, report.Problems, r.stderr)
	assert.Contains(t, report.Problems[0].Path, dir+"/sub")

	order, err := os.ReadFile(out + "/order")
	require.NoError(t, err)
	assert.Contains(t, string(order), dir+"/a")
	assert.Equal(t, result{}, runLocal(t, 1, "true", "--order", out+"/order", "--quiet"))
}

func TestStatusListsEveryNode(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5, "--fan-out", "2")
	var j struct{ Nodes []map[string]any }
	require.NoError(t, json.Unmarshal([]byte(treecache(t, "status", "--dir", c.state, "--json").ok(t)), &j))
	require.Len(t, j.Nodes, 5)
	var rootDescendants []any
	for i, n := range j.Nodes {
		assert.EqualValues(t, i, n["node"])
		assert.Equal(t, []int{int(n["pid"].(float64))}, processesMentioning(fmt.Sprintf("cache-process %s/%d", c.state, i)))
		if n["root"].(bool) {
			rootDescendants = append(rootDescendants, n["descendants"])
		}
	}
	assert.Equal(t, []any{4.0}, rootDescendants)
	assert.Contains(t, treecache(t, "status", "--dir", c.state).ok(t), "5 of 5 nodes up")
	assert.Regexp(t, `\ntreecache_nodes_up\{job_id="",uid="\d+"\} 5\n`, treecache(t, "status", "--dir", c.state, "--prometheus").ok(t))
}

func TestJobTooLargeForTheMachineIsRefused(t *testing.T) {
	t.Parallel()
	r := startProgram(t, "prlimit", "--nofile=256", treecachePath, "local", "--nodes", "64", "--", "true").wait(t)
	assert.Contains(t, r.stderr, "open files on this machine, but ulimit -Hn is 25")
}

func TestALowThreadLimitIsRefusedOrEnough(t *testing.T) {
	needRoot(t)
	t.Parallel()
	// The limit is on all of a user's threads, so this user is one that nothing else runs as.
	const script = `mount -t tmpfs none /mnt; mknod -m 666 /mnt/fuse c 10 229; mount --bind /mnt/fuse /dev/fuse; mkdir /mnt/env; cd /mnt
		echo "counted:x:$1:$1::/mnt:/bin/sh" | cat /etc/passwd - >passwd; mount --bind passwd /etc/passwd
		user="setpriv --reuid $1 --regid $1 --clear-groups env TREECACHE_MEMORY=/mnt/memory TMPDIR=/mnt"
		for i in $(seq 100); do $user sleep 600 & sleepers="$sleepers $!"; done
		until [ "$(pgrep -c -U $1)" = 100 ]; do sleep 0.1; done
		for limit in 120 140 170 200 230 260 290 320 400; do for command in "run --tmp-dir /mnt" "local --nodes 2"; do
			$user prlimit --nproc=$limit $0 $command -q --cache-size 8M --in-place env -- echo ran 2>&1 | head -1
		done; done
		kill $sleepers`
	out := startProgram(t, "unshare", "-m", "sh", "-ec", script, treecachePath, strconv.Itoa(1<<22+os.Getpid())).wait(t).ok(t)
	assert.Regexp(t, `^(.*threads on this machine, but ulimit -u is \d+, and you have 1\d\d running\n){2}((ran|.*but ulimit -u is.*)\n){14}ran\nran\n$`, out)
}

func TestJobUnderNohupOutlivesAHangUp(t *testing.T) {
	t.Parallel()
	r := startProgram(t, "nohup", treecachePath, "local", "--nodes", "1", "--", "sh", "-c", "kill -HUP $PPID $$; sleep 0.2; echo alive").wait(t)
	assert.Equal(t, "alive\n", r.ok(t))
}

func TestPreloadShowsProgress(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(dir+"/input", make([]byte, 64<<20), 0o644))
	storage := mountStandin(t, serveStandin(t, standin.Config{Dir: dir, Ops: 20}), "all")
	p := startLocal(t, t.TempDir(), 2, "true", "--preload", storage+"/input")
	require.Eventually(t, func() bool { return strings.Contains(p.stderr.String(), "of the 64 MiB found so far") }, patience, 10*time.Millisecond)
}

func TestCleanUpSparesAChildThatWasOnlyInherited(t *testing.T) {
	t.Parallel()
	script := `("$0" local -q --nodes 1 --dir "$1" -- seq 1000 > >(sort -n | wc -l)); true`
	assert.Equal(t, "1000\n", startProgram(t, "bash", "-c", script, treecachePath, t.TempDir()).wait(t).ok(t))
}
