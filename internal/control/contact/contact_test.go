package contact

import (
	"bufio"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/control"
	"kestrel.example/treecache/internal/control/runs"
	"kestrel.example/treecache/internal/job"
)

const mark, guard = "@state ", time.Minute

// A launcher is the far end of a stream.
type launcher struct {
	io.WriteCloser
	lines *bufio.Reader
}

func open(t *testing.T) (*Contact, launcher) {
	input, toInput, err := os.Pipe()
	require.NoError(t, err)
	fromOutput, output, err := os.Pipe()
	require.NoError(t, err)
	require.NoError(t, fromOutput.SetReadDeadline(time.Now().Add(guard)))
	c := New(Config{Dir: t.TempDir(), Host: "n1", Output: output, StateMark: mark, Other: func(string) {}})
	require.NoError(t, c.Open(input))
	return c, launcher{toInput, bufio.NewReader(fromOutput)}
}

func (l launcher) state(t *testing.T) (s control.State) {
	t.Helper()
	var pieces control.Pieces
	for whole := false; !whole; {
		line, err := l.lines.ReadString('\n')
		require.NoError(t, err)
		s, whole = pieces.Add(strings.TrimPrefix(strings.TrimSpace(line), mark))
	}
	return s
}

// order returns once o has been obeyed.
func (l launcher) order(t *testing.T, o control.Orders) {
	t.Helper()
	o.Barrier = o.Seq
	_, err := io.WriteString(l, o.Line())
	require.NoError(t, err)
	for l.state(t).Barrier < o.Seq { //nolint:revive // earlier states
	}
}

func TestAProcessGetsAnErrorOnlyOnceARunIsSureToFail(t *testing.T) {
	const run job.RunID = "RUN"
	failing := map[job.RunID]control.Ruling{run: {Failing: true}}
	for name, c := range map[string]struct {
		orders   control.Orders
		isCutOff bool
		want     bool
	}{
		"there is no ruling":          {},
		"its run will fail":           {orders: control.Orders{Rulings: failing}, want: true},
		"the launcher's will":         {orders: control.Orders{Rulings: map[job.RunID]control.Ruling{control.LaunchersRun: {Failing: true}}}, want: true},
		"another run will":            {orders: control.Orders{Rulings: map[job.RunID]control.Ruling{"OTHER": {Failing: true}}}},
		"its run has ended":           {orders: control.Orders{Rulings: map[job.RunID]control.Ruling{run: {}}}},
		"its host is awaited":         {orders: control.Orders{Awaited: control.Places{0, 1}}, want: true},
		"another host is":             {orders: control.Orders{Awaited: control.Places{1}}},
		"the launcher may have ended": {orders: control.Orders{Rulings: failing, Awaited: control.Places{0}}, isCutOff: true},
	} {
		agent, l := open(t)
		c.orders.Seq = 1
		l.order(t, c.orders)
		if c.isCutOff {
			require.NoError(t, l.Close())
			<-agent.Alone.Done()
		}
		assert.Equal(t, c.want, agent.Blame(job.RunsOf(run), errors.New("EIO"))(0), name)
		assert.Equal(t, []control.Error{{Since: 2, Runs: "RUN", Why: "EIO"}}, l.state(t).Errors, name)
	}
}

func TestANewStreamGetsAllThatTheOldOneMayHaveLost(t *testing.T) {
	agent, old := open(t)
	agent.Say("ready\n")
	agent.Failed(errors.New("EIO"))
	require.NoError(t, old.Close())
	<-agent.Alone.Done()
	assert.False(t, agent.IsAttended())

	conn, err := job.DialIn(agent.Dir, Socket)
	require.NoError(t, err)
	require.NoError(t, conn.SetDeadline(time.Now().Add(guard)))
	l := launcher{conn, bufio.NewReader(conn)}
	stage, err := l.lines.ReadString('\n')
	require.NoError(t, err)
	assert.Equal(t, "ready\n", stage)
	assert.Equal(t, "EIO", l.state(t).Failure)
	assert.True(t, agent.IsAttended())

	l.order(t, control.Orders{Seq: 2})
	_, err = io.WriteString(l, control.Orders{Seq: 1, Awaited: control.Places{0}}.Line()+control.Orders{Barrier: 3}.Line())
	require.NoError(t, err)
	assert.EqualValues(t, 3, l.state(t).Barrier)
	assert.False(t, agent.Blame("", errors.New("EIO"))(0), "orders that are replayed change nothing")
	require.NoError(t, conn.(*net.UnixConn).Close())
}

func TestARunPassesOnlyOnTheLaunchersWord(t *testing.T) {
	const run job.RunID = "RUN"
	passes := control.Orders{Seq: 1, Passed: 9, Rulings: map[job.RunID]control.Ruling{run: {}}}
	for _, launches := range []bool{false, true} {
		for line, want := range map[string]error{passes.Line(): nil, control.Orders{End: control.AfterRanks}.Line(): runs.ErrNoWord} {
			agent, l := open(t)
			require.NoError(t, agent.Began(run, launches))
			_, err := io.WriteString(l, line)
			require.NoError(t, err)
			assert.Equal(t, want, agent.Ending(run, launches))
			assert.Equal(t, want != nil, agent.Began("LATER", launches) != nil, "a run that could not pass is refused")
		}
	}
}

func TestAQuestionLeavesTheAgentItsStream(t *testing.T) {
	agent, l := open(t)
	var answer strings.Builder
	require.NoError(t, Rejoin(agent.Dir, strings.NewReader(control.Orders{Barrier: 1}.Line()), &answer))
	assert.Contains(t, answer.String(), `"Barrier":1`)
	assert.NoError(t, agent.Alone.Err())
	agent.Used()
	for !l.state(t).Used { //nolint:revive // earlier states
	}
}

func TestADeadAgentLeavesOnlyABadState(t *testing.T) {
	agent, _ := open(t)
	require.NoError(t, os.Remove(filepath.Join(agent.Dir, Socket)))
	leaves := func(want string) {
		t.Helper()
		assert.Eventually(t, func() bool {
			var kept strings.Builder
			return Rejoin(agent.Dir, nil, &kept) == nil && kept.String() == want
		}, guard, time.Millisecond)
	}
	agent.Occupied(true)
	leaves(control.State{Seq: 1, Occupied: true, HadRanks: true}.Lines(mark))
	agent.Occupied(false)
	leaves("")
	agent.Failed(errors.New("EIO"))
	leaves(control.State{Seq: 3, HadRanks: true, Failure: "EIO"}.Lines(mark))
}

func TestAnEarlierErrorsRulingEndsNoJobForARunThatMayYetFail(t *testing.T) {
	agent, l := open(t)
	alone, inRun := []job.RunID{control.LaunchersRun}, []job.RunID{"RUN", control.LaunchersRun}
	assert.False(t, agent.noneWillFail(alone))
	l.order(t, control.Orders{Seq: 1, Rulings: map[job.RunID]control.Ruling{control.LaunchersRun: {}}})
	assert.True(t, agent.noneWillFail(alone))
	assert.False(t, agent.noneWillFail(inRun))
	require.NoError(t, l.Close())
	<-agent.Alone.Done()
	assert.False(t, agent.noneWillFail(inRun), "it has only lost touch")
	agent.End(control.AfterRanks)
	assert.True(t, agent.noneWillFail(inRun))
}
