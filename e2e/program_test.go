package e2e

import (
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/testbed/standin"
)

func TestSupervisorOutlivesAStallOfTheStorageThatItWasRunFrom(t *testing.T) {
	t.Parallel()
	dir := filesNamed(t, "a")
	plan, job, _ := planOnLoopback(t, 1)
	treecache(t, plan...).ok(t)
	for command, arguments := range map[string]string{
		"local": `--nodes 1 -- sh -c 'echo ready; exec cat'`,
		"node":  "--host 127.0.0.1 --job " + job,
	} {
		t.Run(command, func(t *testing.T) {
			t.Parallel()
			bin := t.TempDir()
			startProgram(t, "cp", treecachePath, bin).wait(t).ok(t)
			server := serveStandin(t, standin.Config{Dir: bin})
			home := mountStandin(t, server, "home")
			c := &cluster{state: t.TempDir()}
			c.process = startProgram(t, "sh", "-c", `exec "$0"/treecache `+command+` --dir "$1" `+arguments, home, c.state)
			c.awaitOutput(t, "ready", 1)
			cache := c.child(t, 0, "cache")

			server.SetMode(standin.Stall)
			defer server.SetMode(standin.Up)
			time.Sleep(4 * time.Second) // the kernel forgets the program's attributes
			require.NoError(t, syscall.Kill(cache, syscall.SIGKILL))
			assert.Equal(t, "a", cat(t, c.prefix(0)+dir+"/a").ok(t))

			name, err := os.ReadFile(fmt.Sprintf("/proc/%d/comm", c.cmd.Process.Pid))
			require.NoError(t, err)
			assert.Equal(t, "treecache\n", string(name))
			require.NoError(t, c.cmd.Process.Signal(syscall.SIGTERM))
			c.wait(t)
			assertNothingIsLeft(t, c.state)
		})
	}
}

func TestRanksInheritNothingOfTheCopyInMemory(t *testing.T) {
	t.Parallel()
	r := runLocal(t, 1, `readlink /proc/$PPID/exe; env | grep TREECACHE_COPY; ls -l /proc/$$/fd | grep memfd; true`)
	assert.Equal(t, "/memfd:treecache (deleted)\n", r.ok(t))
}

func TestJobRunsWhereNoCopyInMemoryCanBeMade(t *testing.T) {
	needRoot(t)
	t.Parallel()
	if _, err := os.Stat("/proc/sys/vm/memfd_noexec"); err != nil {
		t.Skip("it can be forbidden only from Linux 6.3")
	}
	// The setting belongs to the new PID namespace.
	r := startProgram(t, "unshare", "--pid", "--kill-child", "--mount-proc", "sh", "-ec",
		`echo 2 >/proc/sys/vm/memfd_noexec; "$0" local --nodes 1 -- echo ran`, treecachePath).wait(t)
	assert.Equal(t, "ran\n", r.ok(t))
	assert.Contains(t, r.stderr, "cannot run from a copy in memory")
}
