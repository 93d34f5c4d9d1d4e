package e2e

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestARankThatComesToAFrozenNodeIsRefused(t *testing.T) {
	ownCores(t, 4)
	c := startLoneNode(t)
	loss{held: wholeNode}.strike(t, c)
	r := c.startRank(t, "echo", "started").wait(t)
	assert.Equal(t, result{stderr: r.stderr, code: 1}, r)
	assert.Contains(t, r.stderr, "mount process is frozen")
}

// hasQueuedRank reports whether a second socket has the name of a watcher's listener, as one does until it is accepted.
func hasQueuedRank(watcher int) bool {
	listener, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/4", watcher))
	sockets, _ := os.ReadFile("/proc/net/unix")
	_, rest, found := strings.Cut(string(sockets), " "+strings.Trim(listener, "socket:[]")+" @")
	name, _, _ := strings.Cut(rest, "\n")
	return found && strings.Count(string(sockets), name) > 1
}

func TestARankThatWaitsForItsWatcherAsTheNodeFreezesIsRefused(t *testing.T) {
	ownCores(t, 4)
	c := startLoneNode(t)
	c.startRank(t, "sh", "-c", "echo ready; cat").awaitOutput(t, "ready", 1)
	watcher := c.watchers()[0]
	hang(t, watcher)
	killAtEnd(t, watcher)
	began := time.Now()
	late := c.startRank(t, "echo", "started")
	require.Eventually(t, func() bool { return hasQueuedRank(watcher) }, patience, 50*time.Millisecond)
	loss{watched: true, held: wholeNode}.strike(t, c)
	if time.Since(began) >= 5*time.Second {
		t.Skip("the freeze came after the rank may have stopped waiting")
	}
	assert.Contains(t, late.wait(t).stderr, "mount process is frozen")
}

// freezeByV1 has the freezer of cgroup v1, which holds even SIGKILL back, take processes until thaw is called or the test ends.
func freezeByV1(t *testing.T, pids ...int) (thaw func()) {
	own := strings.TrimSpace(startProgram(t, "sed", "-n", "s/^[0-9]*:freezer://p", "/proc/self/cgroup").wait(t).ok(t))
	group, err := os.MkdirTemp("/sys/fs/cgroup/freezer"+own, "frozen-")
	if err != nil {
		t.Skip("needs the freezer of cgroup v1: ", err)
	}
	thaw = func() { assert.NoError(t, os.WriteFile(group+"/freezer.state", []byte("THAWED"), 0)) }
	t.Cleanup(func() {
		thaw()
		assert.Eventually(t, func() bool {
			left, _ := os.ReadFile(group + "/cgroup.procs")
			for pid := range strings.FieldsSeq(string(left)) {
				_ = os.WriteFile(group+"/../cgroup.procs", []byte(pid), 0) // it may just have ended
			}
			return os.Remove(group) == nil
		}, patience, 10*time.Millisecond)
	})
	for _, pid := range pids {
		require.NoError(t, os.WriteFile(group+"/cgroup.procs", []byte(strconv.Itoa(pid)), 0))
	}
	require.NoError(t, os.WriteFile(group+"/freezer.state", []byte("FROZEN"), 0))
	return thaw
}

// startReader starts a rank that reads the file whose name it is then sent. It has fusectl, and runs setup first.
func (c *cluster) startReader(t *testing.T, setup string) *process {
	reader := startProgram(t, "unshare", "--mount", "sh", "-ec", `mountpoint -q $0 || mount -t fusectl none $0; `+setup, "/sys/fs/fuse/connections",
		treecachePath, "exec", "--dir", c.state, "--", "sh", "-c", `echo ready; read file; LC_ALL=C cat "$file"`)
	reader.awaitOutput(t, "ready", 1)
	return reader
}

func (c *cluster) ownProcesses(t *testing.T) []int {
	return []int{processesMentioning(c.state + " --cache-size")[0], c.child(t, 0, "front"), c.child(t, 0, "lifeline")}
}

func TestTheOlderFreezerCostsAnIdleRankNothing(t *testing.T) {
	ownCores(t, 4)
	needRoot(t)
	t.Parallel()
	dir := filesNamed(t, "a")
	c := startLoneNode(t, "--path", dir)
	reader := c.startReader(t, `umount -cl `+c.prefix(0)+`; exec "$@"`) // so that no other process calls on its mount
	thaw := freezeByV1(t, c.ownProcesses(t)...)
	time.Sleep(26 * time.Second)
	thaw()
	_, err := fmt.Fprintln(reader.stdin, c.prefix(0)+dir+"/a")
	require.NoError(t, err)
	assert.Equal(t, "ready\na", reader.wait(t).ok(t))
}

func TestTheOlderFreezerEndsTheReadOfEachStepThatHasAMountOfItsOwn(t *testing.T) {
	ownCores(t, 4)
	needRoot(t)
	t.Parallel()
	dir := filesNamed(t, "a")
	c := startLoneNode(t, "--path", dir)
	var readers []*process
	for range 3 {
		readers = append(readers, c.startReader(t, `umount -cl `+c.prefix(0)+`; "$@"; exit`))
	}
	freezeByV1(t, c.ownProcesses(t)...)
	for _, reader := range readers {
		_, err := fmt.Fprintln(reader.stdin, c.prefix(0)+dir+"/a")
		require.NoError(t, err)
		time.Sleep(7 * time.Second) // so that their watchers do not act together
	}
	for _, reader := range readers {
		assert.Regexp(t, "not connected|connection abort", reader.wait(t).stderr)
	}
}

func TestTheOlderFreezerEndsAReadOnlyIfItsRankRunsOn(t *testing.T) {
	ownCores(t, 8)
	needRoot(t)
	t.Parallel()
	for _, rankToo := range []bool{false, true} {
		t.Run(fmt.Sprint("rank frozen too: ", rankToo), func(t *testing.T) {
			t.Parallel()
			dir := filesNamed(t, "a")
			c := startLoneNode(t, "--path", dir)
			reader := c.startReader(t, `exec "$@"`)
			pids := c.ownProcesses(t)
			if rankToo {
				pids = append(pids, reader.cmd.Process.Pid)
			}
			thaw := freezeByV1(t, pids...)
			_, err := fmt.Fprintln(reader.stdin, c.prefix(0)+dir+"/a")
			require.NoError(t, err)
			if !rankToo {
				assert.Regexp(t, "not connected|connection abort", reader.wait(t).stderr)
				return
			}
			time.Sleep(26 * time.Second)
			thaw()
			assert.Equal(t, "ready\na", reader.wait(t).ok(t))
		})
	}
}
