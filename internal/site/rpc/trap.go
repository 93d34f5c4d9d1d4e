package rpc

import (
	"encoding/binary"
	"errors"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// A Trap is the file system on the prefix while no mount process has it. It lets `df` and `ls /` pass, and
// holds any look inside. No errno would do instead, since programs take every one for a missing file.
//
// It reads only the header of a request and the name in a lookup, which the kernel writes.
type Trap struct {
	*MountProcess
	Bypasses
	// Any of these may be set before Serve. The first two are those of procfs.Thread.
	// Expects reports whether a cache may have a top-level directory that this machine lacks.
	AsksOnlyOfLinks, AsksNothing func(thread int) bool
	Expects                      func(dir string) bool
	// Surveys reports whether a thread looks up a top-level directory only because the mount table lists it. It then finds storage.
	Surveys func(thread int, dir string) bool
	// A gate that is retired stands for a mount process that has ended, and sends every caller on.
	isGate, isRetired bool

	mu   sync.Mutex
	held map[uint64]int // each request's thread
	sent map[int]bool   // the threads that were sent to the mount process; nil while there is none
}

// The requests that a trap tells apart.
const (
	opLookup      = 1
	opForget      = 2
	opGetattr     = 3
	opReadlink    = 5
	opStatfs      = 17
	opGetxattr    = 22
	opListxattr   = 23
	opInit        = 26
	opInterrupt   = 36
	opBatchForget = 42
)

// NewTrap returns the trap on a connection, which it does not read yet.
func NewTrap(f *MountProcess) *Trap { return &Trap{MountProcess: f, held: map[uint64]int{}} }

// NewGate returns a trap that stands on a cover. Nothing is mounted on it, so it holds every call, and invents no answer.
func NewGate(f *MountProcess) *Trap {
	return &Trap{MountProcess: f, isGate: true, held: map[uint64]int{}}
}

// Serve reads requests until the connection ends, and calls caught for each that it holds.
func (t *Trap) Serve(caught func(thread int)) {
	size := 64 << 10
	if t.isRetired {
		size += 1 << 20 // the kernel wants room for the largest write that the mount process has allowed
	}
	for request := make([]byte, size); ; {
		n, err := t.FUSE.Read(request)
		if errors.Is(err, unix.ENODEV) || errors.Is(err, os.ErrClosed) {
			return
		}
		if err != nil {
			time.Sleep(Tick / 100) // the listener shares the descriptor, and could make it non-blocking
			continue
		}
		var in fuse.InHeader
		_, _ = binary.Decode(request, binary.NativeEndian, &in)                       // there is room for one
		name := strings.TrimRight(string(request[min(n, binary.Size(in)):n]), "\x00") // if it is a lookup
		if !t.bypass(in, "/"+name) && !t.answer(in, name) && t.hold(in) {
			caught(int(in.Pid))
		}
	}
}

// answer deals with a request if that reveals nothing of what is under the prefix.
func (t *Trap) answer(in fuse.InHeader, name string) bool {
	atTop := in.NodeId == fuse.FUSE_ROOT_ID
	dir := fuse.Attr{Ino: fuse.FUSE_ROOT_ID, Mode: unix.S_IFDIR | 0o555, Nlink: 2}
	switch op := in.Opcode; {
	case op == opInit:
		t.reply(in.Unique, 0, fuse.InitOut{Major: 7, Minor: 27})
	case op == opForget || op == opBatchForget || op == opInterrupt: // these take no reply
	case t.isRetired:
		t.reply(in.Unique, unix.ESTALE, struct{}{})
	case !atTop, t.isGate:
		return false
	case op == opGetattr:
		t.reply(in.Unique, 0, fuse.AttrOut{Attr: dir})
	case op == opStatfs:
		t.reply(in.Unique, 0, fuse.StatfsOut{})
	case op == opGetxattr || op == opListxattr:
		t.reply(in.Unique, unix.EOPNOTSUPP, struct{}{})
	case op == opLookup && t.lacks(name) && t.AsksNothing != nil && t.AsksNothing(int(in.Pid)):
		// Any other call waits for the cache, which has the name if another node has it.
		t.reply(in.Unique, unix.ENOENT, struct{}{})
	case op == opLookup:
		// To hold this would lock the directory on which the mount process must be mounted. So the answer
		// expires at once, and the caller is held when it asks for the attributes.
		if t.AsksOnlyOfLinks != nil && t.AsksOnlyOfLinks(int(in.Pid)) {
			dir.Mode = unix.S_IFLNK | 0o777
		}
		t.reply(in.Unique, 0, fuse.EntryOut{NodeId: in.Unique + fuse.FUSE_ROOT_ID, Attr: dir})
	default:
		return false
	}
	return true
}

// lacks reports whether this machine knows of no such name. It reads only the listing of "/", since storage may have stalled.
func (t *Trap) lacks(name string) bool {
	if strings.HasPrefix(name, ".treecache-") || t.Expects != nil && t.Expects("/"+name) { // the first are a mount's own directories
		return false
	}
	entries, err := os.ReadDir("/")
	return err == nil && !slices.ContainsFunc(entries, func(e os.DirEntry) bool { return e.Name() == name })
}

func (t *Trap) hold(in fuse.InHeader) (wantsMountProcess bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.held[in.Unique] = int(in.Pid)
	t.sendOn()
	return t.sent == nil
}

// sendOn answers ESTALE if there is a mount process, on which the kernel walks the path again. A thread
// that comes back cannot see the mount process, so it stays.
func (t *Trap) sendOn() {
	for id, thread := range t.held {
		if t.sent != nil && !t.sent[thread] {
			t.sent[thread] = true
			t.reply(id, unix.ESTALE, struct{}{})
			delete(t.held, id)
		}
	}
}

// SetCovered says whether a mount process is mounted over the trap.
func (t *Trap) SetCovered(covered bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.sent = nil; covered {
		t.sent = map[int]bool{}
		t.sendOn()
	}
}

// Callers returns the threads that wait in the trap.
func (t *Trap) Callers() []int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Sorted(maps.Values(t.held))
}

// Fail gives EIO to the threads that wait and are chosen.
func (t *Trap) Fail(chosen func(thread int) bool) { t.Refuse(unix.EIO, chosen) }

// Refuse is Fail with any errno.
func (t *Trap) Refuse(errno unix.Errno, chosen func(thread int) bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for id, thread := range t.held {
		if chosen(thread) {
			t.reply(id, errno, struct{}{})
			delete(t.held, id)
		}
	}
}

// isCovered reports whether those who wait have missed a mount process that is there.
func (t *Trap) isCovered() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.sent != nil
}

func (t *Trap) reply(id uint64, errno unix.Errno, body any) {
	header := fuse.OutHeader{Status: -int32(errno), Unique: id}
	header.Length = uint32(binary.Size(header) + binary.Size(body))
	data, _ := binary.Append(nil, binary.NativeEndian, header) // both have a fixed size
	data, _ = binary.Append(data, binary.NativeEndian, body)
	_, _ = t.FUSE.Write(data) // fails only if nobody waits any more
}
