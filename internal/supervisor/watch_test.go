package supervisor

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/supervisor/proc"
)

// silentChild runs a Python program, whose heartbeat is left to the test.
func silentChild(t *testing.T, command string, program ...string) *child {
	p, err := proc.Start(proc.Command{Path: "/usr/bin/python3", Args: append([]string{"python3", "-c"}, program...), Files: []*os.File{os.Stdin, os.Stdout, os.Stderr}})
	require.NoError(t, err)
	beat, err := newHeartbeat()
	require.NoError(t, err)
	c := &child{Process: p, command: command, name: processNames[command], heartbeat: beat}
	t.Cleanup(c.kill)
	return c
}

func TestAChildIsJudgedByItsHeartbeatWithNoOtherWorkOfTheSupervisors(t *testing.T) {
	t.Parallel()
	for command, limit := range map[string]int{MountProcessCommand: mountProcessHungBeats, CacheCommand: hungBeats} {
		c := silentChild(t, command, "import os, signal; os.kill(os.getpid(), signal.SIGSTOP)")
		<-c.Stops()
		for range 3 {
			c.heartbeat.beat()
			for range limit {
				require.NoError(t, c.look(), command)
			}
		}
		require.ErrorContains(t, c.look(), "hung and was killed", command)
		require.True(t, c.Wait().Killed(), command)
	}
}

func TestARunnableChildIsHungOnlyOnceItHasHadItsChance(t *testing.T) {
	t.Parallel()
	c := silentChild(t, CacheCommand, "import os, signal\nos.kill(os.getpid(), signal.SIGSTOP)\nwhile True: pass")
	<-c.Stops()
	c.Signal(syscall.SIGCONT)
	for range 3 * hungBeats {
		require.NoError(t, c.look())
	}
	c.silence.cpuTime -= fairChance
	require.NoError(t, c.look(), "one look is no proof")
	require.ErrorContains(t, c.look(), "hung and was killed")
}

func TestASilentMountProcessIsKilledOnlyOnceItsDiskHasAnswered(t *testing.T) {
	t.Parallel()
	disk := t.TempDir() + "/disk"
	require.NoError(t, syscall.Mkfifo(disk, 0o600))
	// Until its child has opened the pipe, a parent waits as it would for a disk.
	const mountProcess = `import os, sys, time
os.posix_spawn("/bin/true", ["true"], {}, file_actions=[(os.POSIX_SPAWN_OPEN, 9, sys.argv[1], os.O_RDONLY, 0)])
time.sleep(600)`
	c := silentChild(t, MountProcessCommand, mountProcess, disk)
	ended := make(chan error, 1)
	go func() { ended <- c.watch(t.Context()) }()

	time.Sleep((hungBeats + 2) * proc.Beat)
	early := len(ended)
	require.NoError(t, os.WriteFile(disk, nil, 0))
	require.Zero(t, early)
	require.ErrorContains(t, <-ended, "hung and was killed")
}
