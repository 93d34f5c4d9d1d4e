package procfs

import (
	"crypto/sha256"
	"os"
	"os/exec"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestOnlyAnotherProgramThatIsOlderThanItsRequestMayBeKilled(t *testing.T) {
	rank := exec.Command("cat")
	input, err := rank.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, rank.Start())
	foreign := func(thread int, asked time.Time) bool {
		_, is := Thread(thread).Program(asked)
		return is
	}
	assert.True(t, foreign(rank.Process.Pid, time.Now()))
	assert.False(t, foreign(rank.Process.Pid, time.Now().Add(-time.Hour)), "it has the ID of a thread that has ended")
	assert.False(t, foreign(unix.Gettid(), time.Now()), "it is treecache's own")
	assert.False(t, foreign(0, time.Now()), "it is outside this PID namespace")
	require.NoError(t, input.Close())
	require.NoError(t, rank.Wait())
	assert.False(t, foreign(rank.Process.Pid, time.Now()), "it has ended")
}

// Or else a rank whose other threads compute would seem not to be waiting for its read.
func TestAThreadsTimeIsItsOwn(t *testing.T) {
	thread := make(chan Thread)
	go func() {
		runtime.LockOSThread()
		thread <- Thread(unix.Gettid())
		<-t.Context().Done()
	}()
	sleeper := <-thread
	before := sleeper.stat().UserTime
	used := func() time.Duration {
		var usage unix.Rusage
		require.NoError(t, unix.Getrusage(unix.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano())
	}
	for began := used(); used()-began < 100*time.Millisecond; {
		_ = sha256.Sum256(make([]byte, 1<<20))
	}
	assert.InDelta(t, before, sleeper.stat().UserTime, float64(StatTick))
}

func TestAPauseOfTheMountProcessIsNotTakenForALookThatHangs(t *testing.T) {
	const paused = "TREECACHE_TEST_PAUSED"
	if os.Getenv(paused) == "" { // so that no other test is paused
		c := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		c.Env = append(os.Environ(), paused+"=1")
		out, err := c.CombinedOutput()
		assert.NoError(t, err, "%s", out)
		return
	}
	pauser := exec.Command("sh", "-c", "read _; kill -STOP $PPID; sleep 0.7; kill -CONT $PPID; echo")
	begin, _ := pauser.StdinPipe()
	resumed, _ := pauser.StdoutPipe()
	assert.NoError(t, pauser.Start())
	assert.Equal(t, "seen", Promptly(func() string {
		_ = begin.Close()
		_, _ = resumed.Read(make([]byte, 1))
		time.Sleep(time.Millisecond)
		return "seen"
	}))
}
