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
	t.Parallel()
	c := startLoneNode(t)
	loss{held: wholeNode}.strike(t, c)
	r := c.startRank(t, "echo", "started").wait(t)
	assert.Equal(t, result{stderr: r.stderr, code: 1}, r)
	assert.Contains(t, r.stderr, "mount process is frozen")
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

func TestTheOlderFreezerEndsAReadOnlyIfItsRankRunsOn(t *testing.T) {
	needRoot(t)
	t.Parallel()
	for _, rankToo := range []bool{false, true} {
		t.Run(fmt.Sprint("rank frozen too: ", rankToo), func(t *testing.T) {
			t.Parallel()
			dir := filesNamed(t, "a")
			c := startLoneNode(t, "--path", dir)
			reader := startProgram(t, "unshare", "--mount", "sh", "-ec", `mountpoint -q $0 || mount -t fusectl none $0; exec "$@"`, "/sys/fs/fuse/connections",
				treecachePath, "exec", "--dir", c.state, "--", "sh", "-c", `echo ready; read file; LC_ALL=C cat "$file"`)
			reader.awaitOutput(t, "ready", 1)
			pids := []int{processesMentioning(c.state + " --cache-size")[0], c.child(t, 0, "front"), c.child(t, 0, "lifeline")}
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
