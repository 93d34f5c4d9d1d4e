package supervisor

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/mount/guard"
	"kestrel.example/treecache/internal/sys/procfs"
)

// A blameList is an Overseer whose commands fail for all that they are told.
type blameList struct {
	Overseer
	runs []job.Runs
}

func (b *blameList) Blame(runs job.Runs, _ error) func(time.Duration) bool {
	b.runs = append(b.runs, runs)
	return func(time.Duration) bool { return true }
}

func TestALostMountFailsTheRunOfARankThatIsNotWrapped(t *testing.T) {
	blamed, runs := new(blameList), job.RunsOf(job.NewRunID())
	n := &Node{Local: job.Local{Spec: new(job.Spec), Dir: job.Dir(t.TempDir())}, host: &Host{verdict: verdict{overseer: blamed}}}
	rank := exec.CommandContext(t.Context(), "sh", "-c", "echo; read line")
	rank.Env = []string{job.PrefixVariable + "=" + n.Prefix(), job.RunsVariable + "=" + string(runs), "SLURM_STEP_ID=1"}
	_, err := rank.StdinPipe()
	require.NoError(t, err)
	output, err := rank.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, rank.Start())
	t.Cleanup(func() { _ = rank.Wait() })
	_, err = output.Read(make([]byte, 1))
	require.NoError(t, err)

	_, found := killRanks(guard.Software{}, false, func() {}, n.Dir)
	n.failForLostMount(io.EOF, found[0].list()...)
	assert.Contains(t, blamed.runs, runs)
}

func TestAParentIsKilledBeforeItsChildThoughTheLookAtItIsSlower(t *testing.T) {
	parent := exec.Command("sh", "-c", "sleep 600 & echo $!; wait; echo went on")
	pipe, err := parent.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, parent.Start())
	output := bufio.NewReader(pipe)
	var child int
	_, err = fmt.Fscanln(output, &child)
	require.NoError(t, err)

	childSeen := make(chan struct{}, 1)
	killAll(procfs.Others, func(pid int) bool {
		switch pid {
		case child:
			childSeen <- struct{}{}
		case parent.Process.Pid:
			<-childSeen
			time.Sleep(lookTick)
		default:
			return false
		}
		return true
	}, func() {})
	rest, err := io.ReadAll(output)
	require.NoError(t, err)
	assert.Empty(t, string(rest))
	assert.ErrorContains(t, parent.Wait(), "killed")
}

func TestAParentIsKilledBeforeItsManyChildrenThoughIDsHaveWrapped(t *testing.T) {
	parent := exec.Command("bash", "-c", "for i in $(seq 60); do sleep 600 & echo $!; done; wait -n; echo went on")
	pipe, err := parent.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, parent.Start())
	output := bufio.NewReader(pipe)
	children := make([]int, 60)
	for i := range children {
		_, err = fmt.Fscanln(output, &children[i])
		require.NoError(t, err)
	}

	wrapped := func() []int { return slices.Concat(children, []int{parent.Process.Pid}) }
	assert.Equal(t, 61, killAll(wrapped, func(int) bool { return true }, func() {}))
	rest, err := io.ReadAll(output)
	require.NoError(t, err)
	assert.Empty(t, string(rest))
	assert.ErrorContains(t, parent.Wait(), "killed")
}

func TestCallsFailOnlyOnceAChildThatBeganDuringTheSearchIsKilledToo(t *testing.T) {
	var ranks []int
	for range 2 {
		rank := exec.CommandContext(t.Context(), "sleep", "600")
		require.NoError(t, rank.Start())
		t.Cleanup(func() { _ = rank.Wait() })
		ranks = append(ranks, rank.Process.Pid)
	}
	stranger, listed := os.Getpid(), 0
	list := func() []int {
		listed = min(listed+1, len(ranks))
		return append([]int{stranger}, ranks[:listed]...)
	}
	failing := make(chan struct{})
	var childSeen atomic.Bool
	assert.Equal(t, 2, killAll(list, func(pid int) bool {
		if pid == stranger {
			<-failing
		}
		childSeen.CompareAndSwap(false, pid == ranks[1])
		return pid != stranger
	}, sync.OnceFunc(func() {
		assert.True(t, childSeen.Load(), "it would have got an error, and gone on")
		close(failing)
	})))
}
