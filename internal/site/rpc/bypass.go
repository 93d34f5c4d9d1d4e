package rpc

import (
	"fmt"
	"maps"
	"os"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/sys/procfs"
)

// Bypasses are the launchers that are planning. A symlink or a #! line may lead one to the prefix, which would start
// the job's own cache in the place of its launch. So to them, each name in the trap is a symlink to the same name in "/".
type Bypasses struct {
	mu sync.Mutex
	// planners holds each one's directory in /proc, which no later process with its ID shares.
	planners map[int]*os.File
	// targets holds where the last lookup of a thread has led, if that was to storage.
	targets map[int][]byte
}

// SetBypass adds or removes a process.
func (b *Bypasses) SetBypass(pid int, on bool) {
	const most = 256
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.planners == nil {
		b.planners = map[int]*os.File{}
	}
	maps.DeleteFunc(b.planners, func(id int, dir *os.File) bool {
		gone := id == pid || !hasThread(dir, id)
		if gone {
			_ = dir.Close() // nothing was written
		}
		return gone
	})
	if on && len(b.planners) < most {
		if dir, err := os.Open(procfs.Dir(pid)); err == nil {
			b.planners[pid] = dir
		}
	}
}

func hasThread(process *os.File, thread int) bool {
	return unix.Fstatat(int(process.Fd()), fmt.Sprint("task/", thread), new(unix.Stat_t), 0) == nil
}

func (b *Bypasses) has(thread int) bool {
	for _, dir := range b.planners {
		if hasThread(dir, thread) {
			return true
		}
	}
	return false
}

// lead notes where a thread's lookup has led.
func (b *Bypasses) lead(thread int, path string) {
	const most = 4096
	if b.targets == nil {
		b.targets = map[int][]byte{}
	} else if len(b.targets) >= most {
		maps.DeleteFunc(b.targets, func(other int, _ []byte) bool { return procfs.ProcessOf(other).State == "" })
	}
	b.targets[thread] = []byte(path)
}

// bypass answers a request if it is a planner's, or part of a survey.
func (t *Trap) bypass(in fuse.InHeader, path string) bool {
	b, thread := &t.Bypasses, int(in.Pid)
	b.mu.Lock()
	defer b.mu.Unlock()
	const isLink = 1 << 63
	link := fuse.Attr{Ino: fuse.FUSE_ROOT_ID, Mode: unix.S_IFLNK | 0o777, Nlink: 1}
	isLookup := in.Opcode == opLookup && in.NodeId == fuse.FUSE_ROOT_ID
	switch {
	case isLookup && (b.has(thread) || t.Surveys != nil && t.Surveys(thread, path)):
		b.lead(thread, path)
		t.reply(in.Unique, 0, fuse.EntryOut{NodeId: in.Unique | isLink, Attr: link})
	case isLookup:
		delete(b.targets, thread)
		return false
	case b.targets[thread] == nil:
		return false
	case in.Opcode == opGetattr && in.NodeId&isLink != 0:
		t.reply(in.Unique, 0, fuse.AttrOut{Attr: link})
	case in.Opcode == opReadlink:
		t.reply(in.Unique, 0, b.targets[thread])
	default:
		return false
	}
	return true
}
