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
	queue          *queue
}

func (d heldDir) Lookup(ctx context.Context, name string) (view.Node, error) {
	if !strings.HasPrefix(name, "held") {
		return nil, item.ErrMissing
	}
	w, answer, overdue := ctx.(*wait), make(chan error, 1), ctx.Done()
	d.asked <- heldLookup{name, w.fs.history.callBegan(w.question, 0), w.arrived, answer, w.fs.history.queue}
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
	_, err := Serve(top, Options{Dir: dir, Patience: patience, Counters: new(Counters), IsWarmer: isHelper})
	require.NoError(t, err)
	defer func() { assert.NoError(t, Detach(dir)) }()
	start := func(command ...string) *exec.Cmd {
		cmd := exec.Command("env", append([]string{PlainErrorsVariable + "=1"}, command...)...)
		require.NoError(t, cmd.Start())
		t.Cleanup(func() { _ = cmd.Wait() })
		return cmd
	}
	start("mkdir", dir+"/held-by-mkdir")
	blocker := <-top.asked
	rank := start("python3", "-c", "import os, sys\nfor p in sys.argv[1:]: os.path.exists(p)", dir+"/held-queued", dir+"/held-later")
	time.Sleep(slow) // a lookup that fails sooner passes on no wait
	require.Eventually(t, func() bool {
		c := caller(rank.Process.Pid)
		return c.askedPath() == dir+"/held-queued" && slices.Contains(sleepers(), c)
	}, patience, slow)
	blocker.queue.find = func() walkers { // other tests' threads could pass for ranks that wait
		found := findWalkers()
		maps.DeleteFunc(found, func(c caller, _ walker) bool { return int(c) != rank.Process.Pid })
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

func TestAFailedLookupsWaitIsInheritedWhileACallThatQueuedMayDependOnIt(t *testing.T) {
	top, now := &inode{name: "/"}, time.Now()
	dir, before := &inode{parent: top, name: "d"}, now.Add(-20*time.Second)
	old, young, hidden := walker{walk: walk{path: "/d/old"}}, walker{walk: walk{path: "/d/young"}}, walker{walk: walk{systemCall: parseCall("")}}
	woken, mkdir := walker{old.walk, "1"}, walker{walk: walk{systemCall: systemCall{number: syscall.SYS_MKDIRAT}}}
	for name, c := range map[string]struct {
		then, now walkers
		own       walker
		in        *inode
		want      time.Time
	}{
		"it queued":                     {walkers{2: old}, nil, old, dir, before},
		"it queued, and has gone on":    {walkers{2: old}, nil, old, &inode{parent: dir, name: "e"}, before},
		"it slept elsewhere":            {walkers{2: old}, nil, old, top, now},
		"its thread's last call queued": {walkers{2: old}, nil, young, dir, now},
		"its call was hidden":           {walkers{2: hidden}, nil, young, dir, before},
		"its call is hidden":            {nil, nil, hidden, dir, before},
		"another may wait for it":       {walkers{3: old}, walkers{3: woken}, young, dir, before},
		"another sleeps on":             {walkers{3: old}, walkers{3: old}, young, dir, now},
		"it keeps another asleep":       {walkers{3: old}, walkers{3: old}, mkdir, dir, before},
		"another has ended":             {walkers{3: old}, walkers{3: young}, young, dir, now},
		"a stranger sleeps":             {walkers{3: hidden}, walkers{3: hidden}, mkdir, dir, now},
	} {
		h := history{patience: patience, callOf: hiddenCall, queue: &queue{find: func() walkers { return c.then }}}
		h.add(question{caller: 1, inode: dir, name: "failed", arrived: before}, syscall.EIO, item.Entry{})
		h.queue = &queue{find: func() walkers { return c.now }, walkOf: func(caller) walk { return c.own.walk }}
		assert.Equal(t, c.want, h.callBegan(question{caller: 2, inode: c.in, name: "x", arrived: now}, 0), name)
	}
}

func TestACallThatWaitedForAnothersSymlinkKeepsItsDeadlineBeyondIt(t *testing.T) {
	top, now := &inode{name: "/"}, time.Now()
	dir, before := &inode{parent: top, name: "d"}, now.Add(-20*time.Second)
	for _, c := range []struct {
		then, now string
		want      time.Time
	}{{"/d/link/x", "/d/link/x", before}, {"/d/link", "/d/link/x", now}, {"/d/other/x", "/d/other/x", now}, {"", "", now}} {
		h := history{patience: patience, callOf: hiddenCall, queue: &queue{
			find:   func() walkers { return walkers{2: {walk: walk{path: c.then}}} },
			walkOf: func(caller) walk { return walk{path: c.now} },
		}}
		h.add(question{caller: 1, inode: dir, name: "link", arrived: before}, nil, item.Entry{Mode: syscall.S_IFLNK})
		assert.Equal(t, c.want, h.callBegan(question{caller: 2, inode: &inode{parent: top, name: "target"}, name: "x", arrived: now}, 0), c)
	}
}

func hiddenCall(caller) pathCall { return pathCall{} }
