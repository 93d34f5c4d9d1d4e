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

var wholeNode = []string{"supervisor", "lifeline", "front"}

// wholeNodeKilled ends with the supervisor, which takes its ranks with it. A mount process that outlived it for a moment could still answer their workers.
var wholeNodeKilled = loss{watched: true, held: []string{"supervisor"}, killed: []string{"lifeline", "front", "supervisor"}}

func (c *cluster) watchers() []int { return processesMentioning("watcher-process " + c.state + "/") }

func (c *cluster) killWatchers(t *testing.T) {
	for _, pid := range c.watchers() {
		kill(t, pid)
	}
}

func TestAWorkerInASessionOfItsOwnRunsNoOtherProgramWhenItsWholeNodeIsKilled(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	shell(t, dir, `for v in wanted other; do mkdir -p $v/bin; printf '#!/bin/sh\necho %s\n' $v >$v/bin/tool; chmod +x $v/bin/tool; done`)
	for _, flag := range []string{"--software", "--in-place"} {
		c := startLoneNode(t, flag, dir+"/wanted")
		// The worker searches as soon as its rank has died, which closes the pipe.
		rank := c.startRank(t, "bash", "-c", fmt.Sprintf(
			`exec 3> >(exec setsid sh -c 'echo ready; read _; PATH=%s%s/wanted/bin:%[2]s/other/bin; tool'); read _`, c.prefix(0), dir))
		rank.awaitOutput(t, "ready", 1)
		wholeNodeKilled.strike(t, c)
		assert.Equal(t, result{stdout: "ready\n", code: -1}, rank.wait(t), flag)
	}
}

func TestRanksThatComeToACrowdedNodeStillHaveAWatcherWhenTheOthersHaveEnded(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	shell(t, dir, `for v in wanted other; do mkdir -p $v/bin; printf '#!/bin/sh\necho %s\n' $v >$v/bin/tool; chmod +x $v/bin/tool; done`)
	c := startLoneNode(t, "--software", dir+"/wanted")
	withOwnParent := func(script string) *process {
		task := startProgram(t, "sh", "-c", `"$@"; exit`, "sh", treecachePath, "exec", "--dir", c.state, "--", "bash", "-c", script)
		task.awaitOutput(t, "ready", 1)
		return task
	}
	var farm, late []*process
	for range 16 {
		farm = append(farm, withOwnParent("echo ready; cat"))
	}
	for range 3 {
		late = append(late, withOwnParent(fmt.Sprintf(
			`exec 3> >(exec setsid sh -c 'echo ready; read _; PATH=%s%s/wanted/bin:%[2]s/other/bin; tool'); read _`, c.prefix(0), dir)))
	}
	assert.LessOrEqual(t, len(c.watchers()), 17)
	for _, task := range farm {
		task.wait(t).ok(t)
	}
	require.Eventually(t, func() bool { return len(c.watchers()) <= 1 }, patience, 10*time.Millisecond)
	wholeNodeKilled.strike(t, c)
	for _, task := range late {
		assert.Equal(t, "ready\n", task.wait(t).stdout)
	}
}

func TestAReaderGetsAnErrorInTimeThoughItsWholeNodeHangs(t *testing.T) {
	ownCores(t, 8)
	for _, waited := range []time.Duration{0, 2 * time.Second, 20 * time.Second} {
		t.Run(fmt.Sprint("after ", waited), func(t *testing.T) {
			t.Parallel()
			server := serveStandin(t, standin.Config{Dir: filesNamed(t, "a")})
			top := mountStandin(t, server, "job")
			c := startLoneNode(t)
			reader := c.startRank(t, "sh", "-c", `echo ready; read file; LC_ALL=C cat "$file"`)
			reader.awaitOutput(t, "ready", 1)
			server.SetMode(standin.Stall)
			defer server.SetMode(standin.Up)
			if waited == 0 {
				loss{watched: true, held: wholeNode}.strike(t, c)
			}
			began := time.Now()
			_, err := fmt.Fprintln(reader.stdin, c.prefix(0)+top+"/a")
			require.NoError(t, err)
			if waited > 0 {
				loss{watched: true, held: wholeNode, at: began.Add(waited)}.strike(t, c)
			}
			assert.Regexp(t, "not connected|connection abort", reader.wait(t).stderr)
			assert.Less(t, time.Since(began), 30*time.Second)
			t.Log(time.Since(began))
		})
	}
}

func TestAStoppedWatcherKeepsNoCallWaiting(t *testing.T) {
	t.Parallel()
	dir := filesNamed(t, "a")
	for _, killed := range [][]string{{"lifeline", "front"}, {"supervisor"}} {
		c := startLoneNode(t)
		reader := c.startRank(t, "sh", "-c", `echo ready; read _; LC_ALL=C cat "$0"`, c.prefix(0)+dir+"/a")
		reader.awaitOutput(t, "ready", 1)
		require.Len(t, c.watchers(), 1)
		watcher, err := os.FindProcess(c.watchers()[0])
		require.NoError(t, err)
		require.NoError(t, watcher.Signal(syscall.SIGSTOP))
		t.Cleanup(func() { _ = watcher.Kill() })
		loss{watched: true, killed: killed, ruined: true}.strike(t, c)
		assert.Regexp(t, "not connected|connection abort", reader.wait(t).stderr, killed)
	}
}

func TestRanksShareAWatcherThatIsNoChildOfTheirsAndEndsWithTheLast(t *testing.T) {
	t.Parallel()
	c := startLoneNode(t)
	var ranks []*process
	for range 3 {
		rank := c.startRank(t, systemPython, "-c", `import os, sys
try: os.wait()
except ChildProcessError: print("childless", flush=True)
sys.stdin.read()`)
		rank.awaitOutput(t, "childless", 1)
		ranks = append(ranks, rank)
	}
	for _, rank := range ranks {
		assert.Len(t, c.watchers(), 1)
		rank.wait(t).ok(t) // which waits for all that hold its output
	}
	assert.Eventually(t, func() bool { return len(c.watchers()) == 0 }, patience, 10*time.Millisecond)
}
