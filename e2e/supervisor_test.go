package e2e

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/mount/fuse"
	"kestrel.example/treecache/internal/supervisor/proc"
	"kestrel.example/treecache/internal/sys/procfs"
	"kestrel.example/treecache/testbed/standin"
)

// child returns the ID of a node's "cache" or "mount process" process.
func (c *cluster) child(t *testing.T, node int, role string) int {
	t.Helper()
	pids := processesMentioning(fmt.Sprintf("%s-process %s/%d ", role, c.state, node))
	// A process that it is starting has its command line for a moment.
	pids = slices.DeleteFunc(slices.Clone(pids), func(pid int) bool { return slices.Contains(pids, procfs.ID(pid).Parent()) })
	require.Len(t, pids, 1, "%s", &c.stderr)
	return pids[0]
}

// cat reads a file from a process of its own, and fails if that takes 30 s.
func cat(t *testing.T, path string) result {
	t.Helper()
	began := time.Now()
	r := startProgram(t, "env", "LC_ALL=C", "cat", path).wait(t)
	assert.Less(t, time.Since(began), 30*time.Second)
	return r
}

func kill(t *testing.T, pid int) { require.NoError(t, syscall.Kill(pid, syscall.SIGKILL)) }

// killAtEnd holds the process by a pidfd, since it may end long before the test, and another may get its ID.
func killAtEnd(t *testing.T, pid int) {
	p, _ := os.FindProcess(pid)        // which never fails on Linux
	t.Cleanup(func() { _ = p.Kill() }) // it may have ended
}

// spoiling defines spoil for a shell. If it fails it says notSpoiled, since a script may have called it in the background.
var spoiling = fmt.Sprintf(`
spoil() {
	local state marked=
	for state in $(find /proc/$1/fd -lname '/memfd:treecache-mount*'); do
		if printf '\1' | dd of=$state bs=1 seek=%d conv=notrunc,nocreat status=none; then marked=yes; fi
	done
	[ "$marked" ] || { echo "%s $1" >&2; return 1; }
}
`, fuse.IncompleteAt, notSpoiled)

const notSpoiled = "no state could be spoiled in process"

// spoil marks a mount process's state as incomplete, as it is when memory has run out, so that no other can take over.
func spoil(t *testing.T, mountProcess int) {
	shell(t, "/", fmt.Sprint(spoiling, "spoil ", mountProcess))
}

// ruin kills a mount process so that no other can take over.
func ruin(t *testing.T, mountProcess int) {
	spoil(t, mountProcess)
	kill(t, mountProcess)
}

// hang holds all of a process's threads in a way that SIGCONT does not undo.
func hang(t *testing.T, pid int) {
	held := make(chan error)
	go func() {
		runtime.LockOSThread() // the tracer is a thread, and this one ends with the goroutine
		var threads []int
		tasks, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
		for _, task := range tasks {
			if tid, _ := strconv.Atoi(task.Name()); err == nil {
				if err = unix.PtraceSeize(tid); err == nil {
					threads, err = append(threads, tid), unix.PtraceInterrupt(tid)
				}
			}
		}
		held <- err
		// Its parent hears of its death only once the tracer has let go.
		for status := unix.WaitStatus(0); err == nil && !status.Signaled(); {
			_, err = unix.Wait4(threads[len(threads)-1], &status, unix.WALL, nil)
		}
	}()
	require.NoError(t, <-held)
}

func TestRanksOutliveFaultsInTheirNode(t *testing.T) {
	t.Parallel()
	signal := func(sig syscall.Signal) func(*testing.T, int) {
		return func(t *testing.T, pid int) { require.NoError(t, syscall.Kill(pid, sig)) }
	}
	for _, fault := range []struct {
		role, notice string
		strike       func(t *testing.T, pid int)
	}{
		{"cache", "was killed by SIGKILL", kill},
		{"cache", "was killed by SIGTERM", signal(syscall.SIGTERM)},
		{"cache", "was stopped", signal(syscall.SIGSTOP)},
		{"cache", "hung", hang},
		{"front", "was killed by SIGKILL", kill},
		{"front", "was killed by SIGTERM", signal(syscall.SIGTERM)},
		{"front", "was stopped", signal(syscall.SIGSTOP)},
		{"front", "hung", hang},
	} {
		t.Run(fault.role+" "+fault.notice, func(t *testing.T) {
			t.Parallel()
			dir := filesNamed(t, "a")
			c := startCluster(t, 3)
			fault.strike(t, c.child(t, 2, fault.role))
			assert.Equal(t, "a", cat(t, c.prefix(2)+dir+"/a").ok(t))
			r := c.wait(t)
			r.ok(t)
			assert.Regexp(t, "node 2: .*"+strings.Replace(fault.role, "front", "mount", 1)+" process.* "+fault.notice, r.stderr)
			assertNothingIsLeft(t, c.state)
		})
	}
}

func TestLostMountProcessGivesErrorsAndHarmsNoOtherNode(t *testing.T) {
	t.Parallel()
	for name, strike := range map[string]func(*testing.T, int){
		"killed": ruin,
		"hung":   func(t *testing.T, pid int) { hang(t, pid); spoil(t, pid) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := filesNamed(t, "a")
			c := startCluster(t, 2)
			strike(t, c.child(t, 0, "front"))
			require.Eventually(t, func() bool { return name == "hung" || strings.Contains(c.stderr.String(), "now fail") }, patience, time.Millisecond)
			for range 2 {
				assert.Regexp(t, "not connected|connection abort", cat(t, c.prefix(0)+dir+"/a").stderr)
			}
			assert.Equal(t, "a", cat(t, c.prefix(1)+dir+"/a").ok(t))
			assert.True(t, c.status(t).Nodes[0].Up)
			c.wait(t)
			assertNothingIsLeft(t, c.state)
		})
	}
}

// reservePort returns an address on host that the kernel gives to nobody else until the test ends.
// Its socket does not listen, so it refuses callers, and a program that names the address can listen there.
func reservePort(t *testing.T, host [4]byte) string {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	t.Cleanup(func() { _ = unix.Close(fd) })
	require.NoError(t, unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1))
	require.NoError(t, unix.Bind(fd, &unix.SockaddrInet4{Addr: host}))
	bound, err := unix.Getsockname(fd)
	require.NoError(t, err)
	return fmt.Sprintf("%s:%d", net.IP(host[:]), bound.(*unix.SockaddrInet4).Port)
}

// planOnLoopback returns the arguments that plan a job in file, on so many
// hosts, which are 127.0.0.1 and up.
func planOnLoopback(t *testing.T, hosts int) (plan []string, file string, addresses []string) {
	for i := range hosts {
		addresses = append(addresses, reservePort(t, [4]byte{127, 0, 0, byte(i + 1)}))
	}
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(dir+"/hosts", []byte(strings.Join(addresses, "\n")), 0o644))
	file = filepath.Join(dir, "job")
	return []string{"plan", "--hosts", dir + "/hosts", "--out", file}, file, addresses
}

func TestJobOnSeveralMachinesMayNotNameOneMachinesFiles(t *testing.T) {
	t.Parallel()
	dir, snapshots := filesNamed(t, "a"), t.TempDir()
	treecache(t, "snapshot", "save", dir, "--out", snapshots+"/s").ok(t)
	several, _, _ := planOnLoopback(t, 2)
	one, _, _ := planOnLoopback(t, 1)
	for flag, path := range map[string]string{"--in-place": dir, "--path": dir, "--preload": dir + "/a", "--snapshot": snapshots + "/s"} {
		r := treecache(t, append(several, flag, path)...)
		assert.Equal(t, 1, r.code)
		assert.Regexp(t, flag+`: "/.*" is on this machine's own`, r.stderr)
		treecache(t, append(one, alsoInPlace(flag, path)...)...).ok(t)
	}
	assert.Contains(t, treecache(t, append(one, "--path", "/proc/sys")...).stderr, "a pseudo file system")

	// A local directory will do if it leads to shared storage, or has been saved there.
	shared := mountStandin(t, serveStandin(t, standin.Config{Dir: snapshots}), "all")
	treecache(t, append(several, "--path", filepath.Dir(shared), "--snapshot", shared+"/s", "--in-place", dir)...).ok(t)
}

func TestPlannedJobRunsOnSeparateHostsThoughAPortIsTaken(t *testing.T) {
	t.Parallel()
	storage := mountStandin(t, serveStandin(t, standin.Config{Dir: filesNamed(t, "a")}), "all")
	plan, file, addresses := planOnLoopback(t, 4)
	treecache(t, plan...).ok(t)
	squatter, err := net.Listen("tcp", addresses[3])
	require.NoError(t, err)
	defer squatter.Close()

	var hosts []*cluster
	for i := range addresses {
		c := &cluster{state: t.TempDir()}
		c.process = startProgram(t, treecachePath, "node", "--job", file, "--dir", c.state, "--host", fmt.Sprint("127.0.0.", i+1))
		hosts = append(hosts, c)
	}
	for i, c := range hosts {
		c.awaitOutput(t, fmt.Sprintf("ready %d %s\n", i, c.prefix(0)), 1)
		r := treecache(t, "exec", "--dir", c.state, "--", "sh", "-c", `cat "$TREECACHE_PREFIX$0/a"; exit $TREECACHE_NODE`, storage)
		assert.Equal(t, result{stdout: "a", code: i}, r)
	}
	assert.Contains(t, hosts[3].stderr.String(), "address already in use")
	for _, c := range hosts {
		require.NoError(t, c.cmd.Process.Signal(syscall.SIGTERM))
		c.wait(t).ok(t)
		assertNothingIsLeft(t, c.state)
	}
}

func TestPlanReplacesOnlyAJobFile(t *testing.T) {
	t.Parallel()
	plan, file, addresses := planOnLoopback(t, 1)
	treecache(t, plan...).ok(t)
	treecache(t, plan...).ok(t)
	hosts := filepath.Dir(file) + "/hosts"
	r := treecache(t, "plan", "--hosts", hosts, "--out", hosts)
	assert.Equal(t, 1, r.code)
	assert.Contains(t, r.stderr, "is no job file")
	assert.Equal(t, addresses[0], cat(t, hosts).ok(t))
}

func TestAFailedUnmountIsReported(t *testing.T) {
	needRoot(t)
	t.Parallel()
	for _, command := range []string{"run --tmp-dir", "local --nodes 1 --dir"} {
		// The helper is there for the mount, and is swapped for one that fails before the unmount.
		dir := openDir(t)
		user := userArgv(t, "sh", "-c", `$0 `+command+` $1 -- sh -c 'touch $0/started; until [ -e $0/swapped ]; do sleep 0.05; done' $1`, treecachePath, dir)
		script := `"$@" & until [ -e $0/started ]; do sleep 0.05; done
			nsenter -m -t $! mount --bind /bin/false /usr/bin/fusermount3; touch $0/swapped; wait $!`
		r := startProgram(t, "sh", append([]string{"-c", script, dir}, user...)...).wait(t)
		assert.Zero(t, r.code, "%s: a failure to clean up fails no job", command)
		assert.Regexp(t, `unmount ".*/mnt"`, r.stderr, command)
	}
}

func TestRanksOutliveAStopOfTheSupervisorAndBothItsChildren(t *testing.T) {
	t.Parallel()
	dir := filesNamed(t, "a")
	c := startCluster(t, 1)
	for _, pid := range []int{c.cmd.Process.Pid, c.child(t, 0, "front"), c.child(t, 0, "cache")} {
		require.NoError(t, syscall.Kill(pid, syscall.SIGSTOP))
	}
	assert.Equal(t, "a", cat(t, c.prefix(0)+dir+"/a").ok(t))
}

func TestCtrlZHoldsTheSupervisorUntilTheShellResumesIt(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	require.NoError(t, c.cmd.Process.Signal(syscall.SIGTSTP))
	time.Sleep(3 * proc.Beat)
	assert.Contains(t, cat(t, fmt.Sprintf("/proc/%d/status", c.cmd.Process.Pid)).ok(t), "T (stopped)")
	require.NoError(t, c.cmd.Process.Signal(syscall.SIGCONT))
	c.wait(t).ok(t)
}
