package deadline

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/mount/ask"
	"kestrel.example/treecache/internal/sys/procfs"
)

func TestBothPathsOfALinkShareADeadline(t *testing.T) {
	top, now := &fakeInode{name: "/"}, time.Now()
	for number, want := range map[int]time.Time{unix.SYS_LINKAT: now.Add(-20 * time.Second), unix.SYS_STATX: now} {
		h := history{patience: patience, Callers: Callers{CallOf: func(procfs.Thread) procfs.PathCall { return procfs.PathCall{Number: number, Path: "/d/from"} }}}
		h.add(ask.Question{Caller: 1, Inode: &fakeInode{parent: top, name: "d"}, Name: "from", Arrived: now.Add(-20 * time.Second)}, nil, item.Entry{})
		number = unix.SYS_LINKAT
		assert.Equal(t, want, h.callBegan(ask.Question{Caller: 1, Inode: &fakeInode{parent: top, name: "e"}, Name: "to", Arrived: now}, 0))
	}
}

func TestALinkIsNotChargedWithTheWaitOfAnEarlierOne(t *testing.T) {
	dir, now, asked := &fakeInode{name: "/"}, time.Now(), "/first"
	h := history{patience: patience, Callers: Callers{CallOf: func(procfs.Thread) procfs.PathCall { return procfs.PathCall{Number: unix.SYS_LINKAT, Path: asked} }}}
	h.add(ask.Question{Caller: 1, Inode: dir, Name: "first", Arrived: now.Add(-20 * time.Second)}, nil, item.Entry{})
	asked = "/second"
	assert.Equal(t, now, h.callBegan(ask.Question{Caller: 1, Inode: dir, Name: "second", Arrived: now}, 0))
}

func TestAFailedLookupsWaitIsInheritedWhileACallThatQueuedMayDependOnIt(t *testing.T) {
	top, now := &fakeInode{name: "/"}, time.Now()
	dir, before := &fakeInode{parent: top, name: "d"}, now.Add(-20*time.Second)
	old, young, hidden := Walker{Walk: Walk{path: "/d/old"}}, Walker{Walk: Walk{path: "/d/young"}}, Walker{Walk: Walk{SystemCall: procfs.ParseCall("")}}
	woken, mkdir := Walker{old.Walk, "1"}, Walker{Walk: Walk{SystemCall: procfs.SystemCall{Number: syscall.SYS_MKDIRAT}}}
	for name, c := range map[string]struct {
		then, now Walkers
		own       Walker
		in        *fakeInode
		want      time.Time
	}{
		"it queued":                     {Walkers{2: old}, nil, old, dir, before},
		"it queued, and has gone on":    {Walkers{2: old}, nil, old, &fakeInode{parent: dir, name: "e"}, before},
		"it slept elsewhere":            {Walkers{2: old}, nil, old, top, now},
		"its thread's last call queued": {Walkers{2: old}, nil, young, dir, now},
		"its call was hidden":           {Walkers{2: hidden}, nil, young, dir, before},
		"its call is hidden":            {nil, nil, hidden, dir, before},
		"another may wait for it":       {Walkers{3: old}, Walkers{3: woken}, young, dir, before},
		"another sleeps on":             {Walkers{3: old}, Walkers{3: old}, young, dir, now},
		"it keeps another asleep":       {Walkers{3: old}, Walkers{3: old}, mkdir, dir, before},
		"another has ended":             {Walkers{3: old}, Walkers{3: young}, young, dir, now},
		"a stranger sleeps":             {Walkers{3: hidden}, Walkers{3: hidden}, mkdir, dir, now},
	} {
		h := history{patience: patience, Callers: Callers{CallOf: hiddenCall, Walkers: func() Walkers { return c.then }}}
		h.add(ask.Question{Caller: 1, Inode: dir, Name: "failed", Arrived: before}, syscall.EIO, item.Entry{})
		h.latestWalkers = look[Walkers]{}
		h.Callers.Walkers, h.Callers.WalkOf = func() Walkers { return c.now }, func(procfs.Thread) Walk { return c.own.Walk }
		assert.Equal(t, c.want, h.callBegan(ask.Question{Caller: 2, Inode: c.in, Name: "x", Arrived: now}, 0), name)
	}
}

func TestACallThatWaitedForAnothersSymlinkKeepsItsDeadlineBeyondIt(t *testing.T) {
	top, now := &fakeInode{name: "/"}, time.Now()
	dir, before := &fakeInode{parent: top, name: "d"}, now.Add(-20*time.Second)
	for _, c := range []struct {
		then, now string
		want      time.Time
	}{{"/d/link/x", "/d/link/x", before}, {"/d/link", "/d/link/x", now}, {"/d/other/x", "/d/other/x", now}, {"", "", now}} {
		h := history{patience: patience, Callers: Callers{
			CallOf:  hiddenCall,
			Walkers: func() Walkers { return Walkers{2: {Walk: Walk{path: c.then}}} },
			WalkOf:  func(procfs.Thread) Walk { return Walk{path: c.now} },
		}}
		h.add(ask.Question{Caller: 1, Inode: dir, Name: "link", Arrived: before}, nil, item.Entry{Mode: syscall.S_IFLNK})
		assert.Equal(t, c.want, h.callBegan(ask.Question{Caller: 2, Inode: &fakeInode{parent: top, name: "target"}, Name: "x", Arrived: now}, 0), c)
	}
}
