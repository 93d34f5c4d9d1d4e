package e2e

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/testbed/standin"
)

// swallow is a rank that changes $0/deep/data, fails to read it through the cache, and exits 0.
const swallow = `echo >>$0/deep/data; cat $TREECACHE_PREFIX$0/deep/data >/dev/null 2>&1; true`

func assertFailed(t *testing.T, r result, path string) {
	t.Helper()
	assert.Equal(t, 1, r.code, r.stderr)
	assert.Regexp(t, `the job has failed.*"`+path+`"`, r.stderr)
}

// end ends a `treecache node`.
func (c *cluster) end(t *testing.T) result {
	require.NoError(t, c.cmd.Process.Signal(syscall.SIGTERM))
	return c.wait(t)
}

func TestEveryCommandFailsIfARankSwallowedAnError(t *testing.T) {
	t.Parallel()
	for name, run := range map[string]func(t *testing.T, top string) result{
		"run": func(t *testing.T, top string) result {
			return treecache(t, "run", "-q", "--tmp-dir", t.TempDir(), "--", "sh", "-c", swallow, top)
		},
		"local": func(t *testing.T, top string) result {
			return treecache(t, "local", "-q", "--nodes", "3", "--", "sh", "-c", `[ $TREECACHE_NODE = 2 ] || exit 0; `+swallow, top)
		},
		"stop": func(t *testing.T, top string) result {
			r := startProgram(t, "sh", "-c", `eval "$($0 start -q --tmp-dir $1)"; $0 run -- sh -c "$2; sleep 1" $3 2>/dev/null; echo $?; $0 run -- true; echo $?; $0 stop`,
				treecachePath, t.TempDir(), swallow, top).wait(t)
			assert.Equal(t, "1\n0\n", r.stdout, "only the step that had the error fails")
			return r
		},
		"node, which then loses its processes": func(t *testing.T, top string) result {
			c := startLoneNode(t)
			c.startRank(t, "sh", "-c", swallow, top).wait(t).ok(t)
			loss{killed: []string{"lifeline", "front"}}.strike(t, c)
			kill(t, c.child(t, 0, "cache"))
			return c.end(t)
		},
		"node, for a reader that treecache did not start": func(t *testing.T, top string) result {
			c := startLoneNode(t)
			startProgram(t, "sh", "-c", strings.ReplaceAll(swallow, "$TREECACHE_PREFIX", c.prefix(0)), top).wait(t).ok(t)
			return c.end(t)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			top := writeTree(t, map[string]int{"deep/data": 1})
			assertFailed(t, run(t, top), top+"/deep/data")
		})
	}
}

func TestWhichErrorsFailAJob(t *testing.T) {
	t.Parallel()
	const size, kernelRead = 64 << 20, 128 << 10
	// Each of these finds $D/deep/data, which is $F on storage, and changes it before any of it is read.
	afterChange := func(flags, code string) string {
		return python(`import mmap, os, time; f = os.open('$D/deep/data', ` + flags + `); open('$F', 'a').write('x'); time.sleep(0.1); ` + code)
	}
	for name, c := range map[string]struct {
		line  string
		fails bool
	}{
		"a walk":              {`touch $S/deep/er/new; find $D >/dev/null`, true},
		"a short read":        {`head -c1 $D/deep/data; echo >>$F; wc -l <$D/deep/data`, true},
		"an overlay":          {`mkdir $S/u $S/w $S/m; export D F S; unshare -Urm sh -c 'mount -t overlay o -o lowerdir=$D/deep,upperdir=$S/u,workdir=$S/w,xino=on $S/m; exec <$S/m/data; head -c1; echo >>$F; wc -l'`, true},
		"a direct read":       {afterChange("os.O_DIRECT", `os.preadv(f, [mmap.mmap(-1, 1 << 20)], 32 << 20)`), true},
		"a fault":             {afterChange("0", `m = mmap.mmap(f, 0, prot=1); m.madvise(mmap.MADV_RANDOM); m[32 << 20]`), true},
		"a bare environment":  {`echo >>$F; env -i cat $D/deep/data`, true},
		"an orphan":           {`echo >>$F; (env -i setsid sh -c "sleep 0.2; cat $D/deep/data" &) | cat`, true},
		"read-ahead":          {afterChange("0", fmt.Sprintf(`os.posix_fadvise(f, 32 << 20, %d, os.POSIX_FADV_WILLNEED); time.sleep(1)`, kernelRead)), false},
		"a page ahead":        {afterChange("0", `os.posix_fadvise(f, 32 << 20, 1, os.POSIX_FADV_WILLNEED); time.sleep(1)`), false},
		"a page ahead, busy":  {afterChange("0", `os.posix_fadvise(f, 32 << 20, 1, os.POSIX_FADV_WILLNEED); sum(range(5 * 10**7))`), false},
		"a page ahead, stats": {afterChange("0", `[(os.posix_fadvise(f, i << 20, 1, os.POSIX_FADV_WILLNEED), [os.path.exists('$D/no%d-%d' % (i, j)) for j in range(20)]) for i in range(20, 60)]`), false},
		"compiled modules":    {`echo >>$S/deep/__pycache__/m.pyc; cat $D/deep/__pycache__/m.pyc`, false},
		"plain errors":        {`echo >>$F; TREECACHE_PLAIN_ERRORS=1 cat $D/deep/data`, false},
		"plain errors off":    {`echo >>$F; TREECACHE_PLAIN_ERRORS=0 cat $D/deep/data`, true},
		"a write, and a miss": {`echo >$D/deep/data; cat $D/deep/absent`, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			top := writeTree(t, map[string]int{"deep/data": size, "deep/er/old": 1, "deep/__pycache__/m.pyc": 1})
			r := runLocal(t, 1, fmt.Sprintf("S=%s; D=$TREECACHE_PREFIX$S F=$S/deep/data; %s; true", top, c.line), "-q")
			if c.fails {
				assertFailed(t, r, top+"/deep/.*")
			} else {
				r.ok(t)
				assert.NotContains(t, r.stderr, "Traceback")
			}
		})
	}
}

// Linux would give such a read its earlier bytes, and drop the error.
func TestAReadIsWholeOrFails(t *testing.T) {
	t.Parallel()
	const failed, killed = "failed\nstatus 0\n", "status 137\n"
	for call, want := range map[string]string{
		"os.read(f, size)":                                 killed,
		"os.pread(f, size, 1)":                             killed,
		"os.readv(f, [bytearray(1), bytearray(size)])":     killed,
		"os.preadv(f, [bytearray(size)], 0)":               killed,
		"os.pread(f, size, size // 2 + 1)":                 failed,
		"[os.sendfile(null, f, None, size) for _ in 'ab']": failed,
	} {
		t.Run(call, func(t *testing.T) {
			t.Parallel()
			top := writeTree(t, map[string]int{"data": 64 << 20})
			r := runLocal(t, 1, fmt.Sprintf(`/usr/bin/python3 - <<END
import os, time
f, null, size = os.open("$TREECACHE_PREFIX%s", 0), os.open("/dev/null", 1), 64 << 20
os.pread(f, 4096, 0); open(%[1]q, "a").write("x"); time.sleep(0.1)
try: %s; print("no error")
except OSError: print("failed")
END
echo status $?`, top+"/data", call), "-q")
			assert.Equal(t, want, r.stdout)
			assertFailed(t, r, ".*/data")
		})
	}
}

func TestAFailedReadAheadDoesNotEndAReadOfAnotherFile(t *testing.T) {
	t.Parallel()
	disk := writeTree(t, map[string]int{"changed": 8 << 20, "healthy": 32 << 20})
	top := mountStandin(t, serveStandin(t, standin.Config{Dir: disk, Latency: 30 * time.Millisecond}), "all")
	r := runLocal(t, 1, fmt.Sprintf(`/usr/bin/python3 - <<END
import mmap, os, time
changed, healthy = os.open("$TREECACHE_PREFIX%s/changed", 0), os.open("$TREECACHE_PREFIX%[1]s/healthy", os.O_DIRECT)
open("%s/changed", "a").write("x"); time.sleep(0.1); into = mmap.mmap(-1, 32 << 20)
os.posix_fadvise(changed, (8 << 20) - mmap.PAGESIZE, 0, os.POSIX_FADV_WILLNEED)
print(os.preadv(healthy, [into], 0) >> 20)
END`, top, disk), "-q")
	assert.Equal(t, "32\n", r.stdout, r.stderr)
}

func TestAMountThatDiesFailsTheJobOnlyUnderRanks(t *testing.T) {
	t.Parallel()
	top := writeTree(t, map[string]int{"own/main.py": 0})
	require.NoError(t, os.WriteFile(top+"/own/main.py", []byte("print('ready', flush=True); open(0).read()"), 0o644))
	time.Sleep(100 * time.Millisecond) // past the clocks' skew
	const waits = "echo ready; exec cat"
	for name, c := range map[string]struct {
		flags, rank      []string
		endsFirst        bool
		rankCode, status int
	}{
		"a reader of input":      {rank: []string{"env", "-i", "sh", "-c", waits}, status: 1},
		"a script by the prefix": {rank: []string{systemPython, "{treecache}" + top + "/own/main.py"}, rankCode: -1, status: 1},
		"a script in the input":  {flags: []string{"--path", top}, rank: []string{systemPython, "{treecache}" + top + "/own/main.py"}, status: 1},
		"a rank that has ended":  {flags: []string{"--software", top}, rank: []string{"sh", "-c", waits}, endsFirst: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			node := startLoneNode(t, c.flags...)
			rank := node.startRank(t, c.rank...)
			rank.awaitOutput(t, "ready", 1)
			if c.endsFirst {
				rank.wait(t)
				time.Sleep(time.Second)
			}
			ruin(t, node.child(t, 0, "front"))
			require.Eventually(t, func() bool { return strings.Contains(node.stderr.String(), "now fail") }, patience, time.Millisecond)
			assert.Equal(t, c.rankCode, rank.wait(t).code)
			assert.Equal(t, c.status, node.end(t).code, &node.stderr)
		})
	}
}

func TestAMountThatDiesUnderARankThatWasNotWrappedFailsTheJob(t *testing.T) {
	t.Parallel()
	node := startLoneNode(t)
	rank := startProgram(t, "env", "TREECACHE_PREFIX="+node.prefix(0), "PMI_RANK=0", "sh", "-c", "echo ready; exec cat")
	rank.awaitOutput(t, "ready", 1)
	ruin(t, node.child(t, 0, "front"))
	assertFailed(t, node.end(t), node.prefix(0))
	rank.wait(t).ok(t)
}

func TestOneHostOfManyFailsAJobOnlyIfItsRanksWereHarmed(t *testing.T) {
	c := inCentre(t, `echo 'touch started; until [ -e go ]; do sleep 0.05; done' >wait
echo 'echo >>/shared/backing/env/data; cat $TREECACHE_PREFIX/shared/storage/env/data; true' >swallow
chmod 666 backing/env/data
lose() {
	rm -f started go
	as-user sbatch --quiet --output=out --open-mode=append --error=errors --nodes=4 --wrap "treecache run -q -- srun -N1 -w n3 sh wait; echo \$?"
	await test -e started
	kill -KILL $(on $1 sh -c 'cat /tmp/treecache-job-*/owner')
	sleep 1; touch go; await idle
}
lose n4; lose n3; cat out errors >lost; rm out errors
batch --nodes=4 --wrap 'treecache run -q -- srun -N1 -w n3 sh swallow; echo $?'`)
	assert.Regexp(t, `^0\n1\n(.|\n)*n3 was lost while ranks were using`, c.file(t, "lost"))
	assert.Equal(t, "1\n", c.stdout)
	assert.Regexp(t, `n3: the job has failed.*"/shared/storage/env/data"`, c.stderr)
}

func TestRanksBeyondTheLimitOnOpenFilesAreRefusedAloud(t *testing.T) {
	needRoot(t) // Linux holds the descriptors that all of an ordinary user's other nodes keep in sockets against this limit
	t.Parallel()
	plan, job, _ := planOnLoopback(t, 1)
	treecache(t, append(plan, "--software", filesNamed(t, "a"))...).ok(t)
	c := &cluster{state: t.TempDir()}
	c.process = startProgram(t, "prlimit", "--nofile=152", treecachePath, "node", "--host", "127.0.0.1", "--job", job, "--dir", c.state, "--cache-size", "64MiB")
	c.awaitOutput(t, "ready", 1)
	const most = 24
	for range 5 {
		var step []*process
		for range most {
			step = append(step, c.startRank(t, "sh", "-c", "echo ready; exec cat"))
		}
		for _, rank := range step {
			rank.awaitOutput(t, "ready", 1)
		}
		assert.Contains(t, c.startRank(t, "true").wait(t).stderr, "ulimit -Hn is 152")
		for _, rank := range step {
			rank.wait(t).ok(t)
		}
	}
	c.end(t).ok(t)
}

func TestARankIsKilledThoughItsMountProcessHasNoDescriptorLeft(t *testing.T) {
	t.Parallel()
	top := writeTree(t, map[string]int{"own/deep/data": 1})
	c := startCluster(t, 1)
	rank := c.startRank(t, "env", "PYTHONPATH={treecache}"+top+"/own", "sh", "-c", `echo ready; read _; [ -f $PYTHONPATH/deep/pick.py ] || echo went on`)
	rank.awaitOutput(t, "ready", 1)
	require.NoError(t, unix.Prlimit(c.child(t, 0, "front"), unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 3, Max: 3}, nil))
	shell(t, top, "touch own/deep/pick.py")
	assert.Equal(t, result{stdout: "ready\n", code: -1}, rank.wait(t))
	assertFailed(t, c.wait(t), top+"/own/deep/pick.py")
}

func TestAJobsEndSparesAnotherThatHasTheSameNameInAPrivateDirectory(t *testing.T) {
	needRoot(t)
	t.Parallel()
	state := t.TempDir()
	var jobs []*process
	for range 2 {
		plan, job, _ := planOnLoopback(t, 1)
		treecache(t, append(plan, "--software", filesNamed(t, "a"))...).ok(t)
		p := startProgram(t, "unshare", "-m", "sh", "-ec", `mount -t tmpfs private $1; $0 node --host 127.0.0.1 --job $2 --dir $1 --cache-size 64MiB >/dev/null &
			$0 exec --dir $1 -- sh -c 'echo ready; exec cat' || echo killed; kill $!; wait $!`, treecachePath, state, job)
		p.awaitOutput(t, "ready", 1)
		jobs = append(jobs, p)
	}
	for _, p := range jobs {
		r := p.wait(t)
		assert.Equal(t, "ready\n", r.ok(t))
		assert.NotContains(t, r.stderr, "still running")
	}
}

func TestTheOOMKillerPrefersARankToTheNodesOwnProcesses(t *testing.T) {
	t.Parallel()
	top := writeTree(t, map[string]int{"input": 200 << 20})
	c := startCluster(t, 1, "--cache-memory", "256MiB")
	rank := c.startRank(t, "sh", "-c", `cat $TREECACHE_PREFIX$0/input >/dev/null; echo ready; exec cat`, top)
	rank.awaitOutput(t, "ready", 1)
	score := func(pid int) int {
		n, err := strconv.Atoi(strings.TrimSpace(cat(t, fmt.Sprintf("/proc/%d/oom_score", pid)).ok(t)))
		require.NoError(t, err)
		return n
	}
	assert.Greater(t, score(rank.cmd.Process.Pid), max(score(c.child(t, 0, "front")), score(c.child(t, 0, "cache"))))
	rank.wait(t).ok(t)
}

func TestAReadByAIOIsWholeOrFails(t *testing.T) {
	t.Parallel()
	top := writeTree(t, map[string]int{"data": 64 << 20})
	r := runLocal(t, 1, fmt.Sprintf(`/usr/bin/python3 - <<END
import ctypes as c, os, struct, time
f, buf, ring, call = os.open("$TREECACHE_PREFIX%s", 0), c.create_string_buffer(32 << 20), c.c_long(), c.CDLL(None).syscall
os.pread(f, 4096, 0); open(%[1]q, "a").write("x"); time.sleep(0.1)
order = c.create_string_buffer(struct.pack("QIIHhIQQqQII", 0, 0, 0, 0, 0, f, c.addressof(buf), len(buf), 0, 0, 0, 0))
assert call(%d, c.c_long(1), c.byref(ring)) == 0
call(%d, ring, c.c_long(1), c.byref(c.c_void_p(c.addressof(order))))
END
echo status $?`, top+"/data", syscall.SYS_IO_SETUP, syscall.SYS_IO_SUBMIT), "-q")
	assert.Equal(t, "status 137\n", r.stdout)
	assertFailed(t, r, ".*/data")
}
