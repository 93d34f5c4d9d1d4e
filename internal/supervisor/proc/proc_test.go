package proc

import (
	"io"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func shell(t *testing.T, script string, c Command) *Process {
	c.Path, c.Args, c.Env = "/bin/sh", []string{"sh", "-c", script}, os.Environ()
	p, err := Start(c)
	require.NoError(t, err)
	t.Cleanup(func() { p.Signal(syscall.SIGKILL) })
	return p
}

func TestExitsAreReportedAsAShellWould(t *testing.T) {
	assert.Equal(t, 7, shell(t, "exit 7", Command{}).Wait().Code())
	killed := shell(t, "kill -9 $$", Command{}).Wait()
	assert.Equal(t, 137, killed.Code())
	assert.Equal(t, "was killed by SIGKILL", killed.String())
}

func TestOnlyTheChildThatAsksHasMoreTimerSlack(t *testing.T) {
	const isLate = `read slack </proc/$$/timerslack_ns; [ $slack = 1000000 ]`
	assert.Zero(t, shell(t, isLate, Command{TimerSlack: time.Millisecond}).Wait().Code())
	assert.NotZero(t, shell(t, isLate, Command{}).Wait().Code())
}

func TestStopsAreNoticed(t *testing.T) {
	p := shell(t, "kill -STOP $$; exit 3", Command{})
	<-p.Stops()
	p.Signal(syscall.SIGCONT)
	assert.Equal(t, 3, p.Wait().Code())
}

func TestDetachedDescendantsAreSignalledButNotTheSpared(t *testing.T) {
	r, w, err := os.Pipe()
	require.NoError(t, err)
	defer r.Close()
	spared := shell(t, "exec sleep 600", Command{Spared: true})
	shell(t, "setsid sleep 600 &", Command{Files: []*os.File{nil, w, w}}).Wait()
	require.NoError(t, w.Close())

	assert.Positive(t, SignalDescendants(syscall.SIGKILL))
	_, err = io.ReadAll(r) // it ends with the orphan
	require.NoError(t, err)
	spared.Signal(syscall.SIGTERM)
	assert.Equal(t, "was killed by SIGTERM", spared.Wait().String())
}

func TestUndisturbedLeavesExitsToTheCaller(t *testing.T) {
	shell(t, "true", Command{}).Wait()
	for range 20 {
		require.NoError(t, Undisturbed(exec.Command("true").Run))
	}
}

func TestBusyProcessIsRunnableAndStoppedOneIsNot(t *testing.T) {
	p := shell(t, "while :; do :; done", Command{})
	require.Eventually(t, func() bool { return p.Runnable() && p.CPUTime() > 10*time.Millisecond }, time.Minute, time.Millisecond)
	p.Signal(syscall.SIGSTOP)
	<-p.Stops()
	assert.False(t, p.Runnable())
}

func TestAStopIsNoticedEvenIfItsSignalIsNot(t *testing.T) {
	p := shell(t, "exec sleep 600", Command{})
	signal.Stop(changed)
	defer signal.Notify(changed, syscall.SIGCHLD)
	p.Signal(syscall.SIGSTOP)
	select {
	case <-p.Stops():
	case <-time.After(time.Minute):
		t.Fatal("the stop went unnoticed")
	}
}
