package fuse

import (
	"context"
	"maps"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/mount/deadline"
	"kestrel.example/treecache/internal/mount/guard"
	"kestrel.example/treecache/internal/sys/procfs"
	"kestrel.example/treecache/internal/view"
)

// A heldDir hands each lookup to the test.
type heldDir struct {
	emptyDir
	asked chan heldLookup
}

type heldLookup struct {
	name string
	// began is when the mount takes its call to have begun.
	began, arrived time.Time
	answer         chan<- error
}

func (d heldDir) Lookup(ctx context.Context, name string) (view.Node, error) {
	if !strings.HasPrefix(name, "held") {
		return nil, item.ErrMissing
	}
	w, answer, overdue := ctx.(*deadline.Wait), make(chan error, 1), ctx.Done()
	d.asked <- heldLookup{name, w.CallBegan(), w.Arrived, answer}
	select {
	case err := <-answer:
		return nil, err
	case <-overdue:
		return nil, ctx.Err()
	}
}

func TestOnlyACallThatQueuedBehindAFailedLookupInheritsItsWait(t *testing.T) {
	t.Parallel()
	dir, top := t.TempDir(), heldDir{asked: make(chan heldLookup, 100)}
	m, err := Serve(top, Options{Dir: dir, Patience: patience, Counters: new(Counters), IsWarmer: isHelper})
	require.NoError(t, err)
	defer func() { assert.NoError(t, Detach(dir)) }()
	start := func(command ...string) *exec.Cmd {
		cmd := exec.Command("env", append([]string{guard.PlainErrorsVariable + "=1"}, command...)...)
		require.NoError(t, cmd.Start())
		t.Cleanup(func() { _ = cmd.Wait() })
		return cmd
	}
	start("mkdir", dir+"/held-by-mkdir")
	blocker := <-top.asked
	rank := start("python3", "-c", "import os, sys\nfor p in sys.argv[1:]: os.path.exists(p)", dir+"/held-queued", dir+"/held-later")
	time.Sleep(deadline.Slow) // a lookup that fails sooner passes on no wait
	require.Eventually(t, func() bool {
		c := procfs.Thread(rank.Process.Pid)
		return c.AskedPath() == dir+"/held-queued" && slices.Contains(procfs.Sleepers(), c)
	}, patience, deadline.Slow)
	callers := &m.server.fs.deadlines.Callers
	all := callers.Walkers
	callers.Walkers = func() deadline.Walkers { // other tests' threads could pass for ranks that wait
		found := all()
		maps.DeleteFunc(found, func(c procfs.Thread, _ deadline.Walker) bool { return int(c) != rank.Process.Pid })
		return found
	}
	blocker.answer <- syscall.EIO

	queued := <-top.asked
	assert.Equal(t, blocker.arrived, queued.began, queued.name)
	queued.answer <- item.ErrMissing
	later := <-top.asked
	assert.Equal(t, later.arrived, later.began, later.name)
	later.answer <- item.ErrMissing
}
