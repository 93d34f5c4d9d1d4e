package e2e

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/testbed/standin"
)

var mountProcessKills = flag.Int("front-kills", 20, "how many fronts are killed under real imports")

// replaceMountProcess kills the first node's mount process, and returns once that has ended.
func (c *cluster) replaceMountProcess(t *testing.T) {
	var pids []int
	require.Eventually(t, func() bool {
		pids = processesMentioning("front-process " + c.state + "/0 ")
		return len(pids) == 1
	}, patience, time.Millisecond)
	kill(t, pids[0])
	require.Eventually(t, func() bool { return hasEnded(pids[0]) }, patience, time.Millisecond)
}

func TestWhatARankHoldsOutlivesItsMountProcess(t *testing.T) {
	t.Parallel()
	const rank = `import fcntl, mmap, os, struct, sys
os.chdir(sys.argv[1] + "/deep")
data, mapped, names = open("data", "rb"), mmap.mmap(os.open("mapped", 0), 0, prot=1), os.scandir("../many")
lock = lambda file, call, kind: struct.unpack_from("h", fcntl.fcntl(file, call, struct.pack("hhqqi4x", kind, 0, 0, 0, 0)))[0]
lock(data, fcntl.F_OFD_SETLK, fcntl.F_RDLCK)
before, first = [os.lstat(p) for p in (".", "data", "link")], next(names).name
print("ready", flush=True); sys.stdin.read()
assert data.read() == mapped[:] == b"x" * (8 << 20)
assert sorted([first] + [n.name for n in names]) == sorted(map(str, range(1, 3001)))
assert before == [os.lstat(p) for p in (".", "data", "link")]
assert os.readlink("link") == "er/new" and open("link").read() == "xxx"
fcntl.flock(data, fcntl.LOCK_SH)
assert os.path.samefile("data", "../hard")
if lock(open("../hard"), fcntl.F_OFD_GETLK, fcntl.F_WRLCK) == fcntl.F_RDLCK: print("locked")`
	top := writeTree(t, map[string]int{"deep/data": 8 << 20, "deep/mapped": 8 << 20, "deep/er/new": 3})
	shell(t, top, "ln deep/data hard; ln -s er/new deep/link; mkdir many; cd many; seq 3000 | xargs touch; sleep 0.1")
	snapshot := t.TempDir() + "/s"
	treecache(t, "snapshot", "save", top, "--out", snapshot).ok(t)
	for name, way := range map[string][]string{"live": {"{treecache}"}, "in place": {"", "--in-place", top}, "saved": {"{treecache}", "--snapshot", snapshot}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 1, way[1:]...)
			p := c.startRank(t, systemPython, "-c", rank, way[0]+top)
			p.awaitOutput(t, "ready", 1)
			for range 3 {
				c.replaceMountProcess(t)
			}
			assert.Equal(t, "ready\nlocked\n", p.wait(t).ok(t))
			c.wait(t).ok(t)
			assertNothingIsLeft(t, c.state)
		})
	}
}

func TestACallThatWaitsForStorageOutlivesManyMountProcesses(t *testing.T) {
	t.Parallel()
	server := serveStandin(t, standin.Config{Dir: filesNamed(t, "a")})
	top := mountStandin(t, server, "job")
	c := startCluster(t, 1, "--deadline", "2m")
	server.SetMode(standin.Stall)
	defer server.SetMode(standin.Up)
	reader := c.startRank(t, "sh", "-c", `echo ready; cat "$0"`, c.prefix(0)+top+"/a")
	reader.awaitOutput(t, "ready", 1)
	for range 8 {
		c.replaceMountProcess(t)
		c.startRank(t, "true").wait(t).ok(t)
	}
	server.SetMode(standin.Up)
	assert.Equal(t, "ready\na", reader.wait(t).ok(t))
	c.wait(t).ok(t)
}

func TestANewMountProcessKillsAnEarlierRankThatCannotGetItsCode(t *testing.T) {
	t.Parallel()
	top := writeTree(t, map[string]int{"deep/data": 1})
	c := startLoneNode(t)
	rank := c.startRank(t, "sh", "-c", `exec env -i sh -c '[ -d $0 ] && echo ready; read _; [ -f $0/deep/pick.py ] || echo went on' $0`, c.prefix(0)+top)
	rank.awaitOutput(t, "ready", 1)
	c.replaceMountProcess(t)
	shell(t, top, "touch deep/pick.py")
	assert.Equal(t, result{stdout: "ready\n", code: -1}, rank.wait(t))
	assertFailed(t, c.end(t), top+"/deep/pick.py")
}

func TestAStepsOwnMountOutlivesItsMountProcess(t *testing.T) {
	needRoot(t)
	t.Parallel()
	dir := filesNamed(t, "a")
	c := startLoneNode(t, "--path", dir)
	var readers []*process
	for range 3 {
		readers = append(readers, c.startReader(t, `umount -cl `+c.prefix(0)+`; exec "$@"`))
		c.replaceMountProcess(t)
	}
	for _, reader := range readers {
		_, err := fmt.Fprintln(reader.stdin, c.prefix(0)+dir+"/a")
		require.NoError(t, err)
		assert.Equal(t, "ready\na", reader.wait(t).ok(t))
		c.replaceMountProcess(t)
	}
	assert.Equal(t, "a", cat(t, c.prefix(0)+dir+"/a").ok(t))
	c.end(t).ok(t)
}

func TestHoldersJobOutlivesAMountProcessThatDiesOrHangs(t *testing.T) {
	c := inCentre(t, helperSetUp+`
thrice() { for _ in 1 2 3; do await runs $1 front-process; signal KILL $1 front-process || true; sleep 0.2; done; resume $1; }
n1() { begin $1 'exec 3</treecache/shared/storage/env' 'cat /dev/fd/3/data'; thrice $1; }
n2() { begin $1 'exec 3<$data' 'cat <&3'; thrice $1; }
n3() { begin $1 'eval "$(treecache start --quiet --in-place /shared/storage/env)"' 'cat /shared/storage/env/data && treecache stop 2>/dev/null'; thrice $1; }
n4() { begin $1 'ls /treecache/shared/bin >/dev/null' 'cat $data'; hang $1 front-process; resume $1; await is $1 COMPLETED; kill -KILL $! || true; }
each; await clean; grep -hv '^treecache: ' n?.out`, "treecache")
	assert.Equal(t, strings.Repeat("COMPLETED\n", 4)+"4 idle\n"+strings.Repeat("cached\n", 4), c.stdout)
}

// The first launch is live and the later ones replay its trace, so mount processes are also killed while they fill pages.
func TestRealImportsOutliveMountProcessAfterMountProcess(t *testing.T) {
	t.Parallel()
	env, memory := condaEnv(t), t.TempDir()
	const ranks = 4
	random := rand.New(rand.NewPCG(1, 2))
	for killed := 0; killed < *mountProcessKills; {
		state := t.TempDir()
		job := startProgram(t, "env", "TREECACHE_MEMORY="+memory, "OMP_NUM_THREADS=1", treecachePath, "local", "--nodes", "2", "--ranks", fmt.Sprint(ranks/2), "--dir", state, "--",
			env+"/bin/python", "-c", `print("up", flush=True); import h5py, networkx, numpy, sympy; print(numpy.arange(10).sum() + sympy.prime(10))`)
		job.awaitOutput(t, "up\n", ranks)
		for !hasEnded(job.cmd.Process.Pid) && killed < *mountProcessKills {
			for _, pid := range descendantsOf(job.cmd.Process.Pid) {
				if name, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", pid)); string(name) != "treecache\n" {
					continue
				}
				if line, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid)); strings.Contains(string(line), "front-process") && syscall.Kill(pid, syscall.SIGKILL) == nil {
					killed++
				}
			}
			time.Sleep(time.Duration(random.Int64N(int64(300 * time.Millisecond))))
		}
		out := job.wait(t).ok(t)
		require.Equal(t, ranks, strings.Count(out, "74\n"), out)
		t.Log(killed, "fronts have been killed")
	}
}
