package fuse

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/mount/ask"
	"kestrel.example/treecache/internal/mount/awake"
	"kestrel.example/treecache/internal/mount/deadline"
	"kestrel.example/treecache/internal/mount/guard"
	"kestrel.example/treecache/internal/sys/procfs"
	"kestrel.example/treecache/internal/view"
)

// forever is how long the kernel may keep an answer, in seconds.
const forever = 1 << 32

// blockSize is st_blksize, from which stdio and Python size their reads.
const blockSize = 4096

// A fileSystem answers the kernel's requests. The kernel itself refuses writes
// and checks permissions.
type fileSystem struct {
	fuse.RawFileSystem // answers ENOSYS, after which the kernel mostly stops asking
	Options
	inodes    *inodes
	locks     *lockTable
	deadlines *deadline.Tracker
	guard     *guard.Guard
	callers   pidSpace
	convoy    convoy
	// inherited has, by its ID, since when the call of each request has waited that an earlier mount process has left.
	inherited map[uint64]time.Time
	calls     calls
	room      room
	// minorVersion is that of the kernel's FUSE.
	minorVersion uint32
	// secret begins the names of blanks, in the top directory. Each ends with a number
	// from secrets, by which blanks holds its *blank until it is looked up.
	secret  string
	secrets atomic.Uint64
	blanks  sync.Map
	// beforeWait is called when a request is about to wait.
	beforeWait func()
	// writeChecks limits the misses that are checked for being writes, which takes as long as a miss.
	writeChecks *rate.Limiter
	// awaitCall is procfs.Thread.AwaitPathCall, but in tests.
	awaitCall func(procfs.Thread, time.Duration) (procfs.PathCall, error)
}

func newFileSystem(st *state, root view.Node, o Options, beforeWait func()) *fileSystem {
	o.Clock = cmp.Or(o.Clock, new(awake.Clock))
	o.Counters.keepIn(st)
	if st.callers != 0 { // one of them could have the warmer's number
		o.IsWarmer = func(uint32) bool { return false }
	}
	fs := &fileSystem{
		RawFileSystem: fuse.NewDefaultRawFileSystem(), Options: o, inodes: newInodes(st, root, o.Numbering), locks: newLockTable(st),
		guard: guard.New(o.Dir, o.Ranks, o.Counters.fail), callers: st.callers, room: room{roomSize: nodesRoom()}, awaitCall: procfs.Thread.AwaitPathCall,
		beforeWait: beforeWait, writeChecks: rate.NewLimiter(20, 200), secret: fmt.Sprintf("%016x%016x", st.key[0], st.key[1]),
	}
	fs.deadlines = deadline.NewTracker(o.Patience, deadline.Config{
		Dir: o.Dir, InPlace: o.InPlace, Clock: o.Clock, Alarm: o.Alarm, BeforeWait: beforeWait, Note: fs.calls.note,
	})
	fs.calls.cells = slab{state: st, kind: callCells}
	fs.secrets.Store(st.mountProcesses << 40) // the kernel still has an earlier mount process's names
	return fs
}

// begin returns the context of a request, and the inode that it is about.
func (fs *fileSystem) begin(in *fuse.InHeader) (*deadline.Wait, *inode) {
	arrived, inherited := fs.inherited[in.Unique]
	if !inherited {
		arrived = time.Now()
	}
	n := fs.inodes.get(in.NodeId)
	q := ask.Question{Caller: procfs.Thread(in.Pid), ByWarmer: fs.IsWarmer(in.Pid), Inode: n, Arrived: arrived}
	return fs.deadlines.Begin(in.Unique, q, inherited), n
}

func (fs *fileSystem) Lookup(_ <-chan struct{}, in *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	if len(name) > unix.NAME_MAX {
		return fs.refuseLongName(in, name)
	}
	if number, isBlank := strings.CutPrefix(name, fs.secret); isBlank {
		return fs.lookUpBlank(number, out)
	}
	w, dir := fs.begin(in)
	w.Name = name
	byRank := !w.ByWarmer
	child, err := dir.lookUp(w, name)
	script, startable := child.(view.Startable)
	if startable {
		child = fs.scriptFor(w.Caller, script)
	}
	var found item.Entry
	plain := child
	if err == nil {
		found = child.Entry()
	}
	if found.IsSymlink() && (found.Shared || !path.IsAbs(found.Target)) {
		if child, err = fs.redirected(w, dir.Path(), name, child); err == nil {
			plain, err = fs.withoutLateClimb(w, dir.Path(), child)
		}
	}
	if isPipe(found) {
		child, err = fs.pipeFor(w, child)
		plain = child
	}
	libraries := fs.Loaders.of(w.Question, found)
	if err == nil && byRank && libraries != nil {
		err = fs.checkLibraries(w, libraries)
	}
	w.Finish(err, found)
	if byRank {
		fs.Counters.lookups.Add(1)
	}
	out.EntryValid = forever
	switch {
	case err == nil:
		child, byAll, err := fs.linkFor(w, child, plain)
		if err != nil {
			return fs.fail(w, err)
		}
		if !byAll || startable || isPipe(found) || libraries != nil || byRank && found.IsFile() && !fs.convoy.pass(w.Question) {
			out.EntryValid = 0
		}
		out.NodeId = fs.inodes.hold(dir, name, child)
		out.Attr, out.AttrValid = fs.attr(child.Entry()), forever
	case ask.Errno(err) != syscall.ENOENT:
		return fs.fail(w, err)
	case byRank: // node ID 0 is a miss that the kernel keeps
		fs.missed(w.Caller, dir, []byte(name))
	}
	return fuse.OK
}

// rulesOut reports whether a directory's filter shows that a lookup misses, and then stands for Lookup.
func (fs *fileSystem) rulesOut(in *fuse.InHeader, name []byte, byRank bool) bool {
	dir := fs.inodes.get(in.NodeId)
	filtered, ok := dir.Kept().(view.Filtered)
	// The top directory has names of the mount's own.
	if !ok || dir.parent == nil || len(name) > unix.NAME_MAX || !filtered.Miss(name, byRank) {
		return false
	}
	if byRank {
		fs.Counters.lookups.Add(1)
		fs.missed(procfs.Thread(in.Pid), dir, name)
	}
	return true
}

// missed notes that a rank has not found a name.
func (fs *fileSystem) missed(by procfs.Thread, dir *inode, name []byte) {
	fs.Counters.miss(name)
	if !bytes.Contains(name, []byte(".so")) && fs.writeChecks.Allow() && by.CallNow().Creates() {
		fs.Counters.refuseWrite(path.Join(dir.Path(), string(name)))
	}
	fs.convoy.misses.Add(1)
}

func (fs *fileSystem) Forget(id, lookups uint64) { fs.inodes.forget(id, lookups) }

func (fs *fileSystem) GetAttr(_ <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	w, n := fs.begin(&in.InHeader)
	node, err := n.find(w)
	if w.Finish(err, item.Entry{}); err != nil {
		return fs.fail(w, err)
	}
	out.Attr, out.AttrValid = fs.attr(node.Entry()), forever
	if in.NodeId == fuse.FUSE_ROOT_ID {
		// Linux caches no ACL for the top inode, which it makes before the mount says that it has ACLs.
		// Only an owner's walk of a path skips the ACL, so any other owner would cost a request in each walk.
		out.Uid = user
	}
	return fuse.OK
}

func (fs *fileSystem) attr(e item.Entry) fuse.Attr {
	if e = owned(e); e.IsSymlink() {
		e.Size = int64(len(fs.target(e)))
	}
	return fuse.Attr{
		Ino: fs.Numbering.Of(e.Volume, e.Ino), Size: uint64(e.Size), Blocks: uint64(e.Blocks), Blksize: blockSize,
		Mode: e.Mode, Nlink: e.Nlink, Owner: fuse.Owner{Uid: e.UID, Gid: e.GID}, Rdev: e.Rdev,
		Atime: uint64(e.Mtime.Sec), Atimensec: e.Mtime.Nsec,
		Mtime: uint64(e.Mtime.Sec), Mtimensec: e.Mtime.Nsec,
		Ctime: uint64(e.Ctime.Sec), Ctimensec: e.Ctime.Nsec,
	}
}

func (fs *fileSystem) Readlink(_ <-chan struct{}, in *fuse.InHeader) ([]byte, fuse.Status) {
	w, n := fs.begin(in)
	target := fs.target(item.Entry{Target: n.link.target, Shared: n.link.shared})
	if len(target) >= unix.PathMax {
		return nil, fs.fail(w, &item.Refusal{Errno: syscall.EIO, Reason: "the link's target is too long with the prefix; use this path without the cache"})
	}
	return []byte(target), fuse.OK
}

// isRankFile reports whether n is in job.RankDir, which every rank reads whether or not it uses the cache.
func isRankFile(n *inode) bool { return n.parent != nil && n.parent.name == job.RankDir[1:] }

func (fs *fileSystem) ReadDir(_ <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	w, dir := fs.begin(&in.InHeader)
	const dotNames = 2
	from := max(min(in.Offset, math.MaxInt32), dotNames) - dotNames
	w.Off, w.End = in.Offset, in.Offset
	var listing item.Listing
	var node view.Node
	above, err := cmp.Or(dir.parent, dir).find(w)
	if err == nil {
		node, err = dir.find(w)
	}
	if err == nil {
		listing, err = view.ReadDir(w, node, int(from))
	}
	if w.Finish(err, item.Entry{}); err != nil {
		return fs.fail(w, err)
	}
	if in.Offset == 0 {
		fs.Counters.listings.Add(1)
	}
	self, up := node.Entry(), above.Entry()
	if self.Volume == fs.Numbering.Main && up.Volume != self.Volume { // as at a mount's top. A larger number would end a 32-bit program's listing
		up = self
	}
	dots := item.Listing{{Name: ".", Ino: self.Ino, Type: syscall.DT_DIR}, {Name: "..", Ino: view.InodeIn(self, up), Type: syscall.DT_DIR}}
	for _, names := range []item.Listing{dots[min(in.Offset, dotNames):], listing} {
		for _, n := range names {
			if !out.AddDirEntry(fuse.DirEntry{Name: n.Name, Mode: uint32(n.Type) << 12, Ino: fs.Numbering.Of(self.Volume, n.Ino)}) {
				return fuse.OK
			}
		}
	}
	return fuse.OK
}

// StatFs shows a full file system. Programs divide by the totals.
func (fs *fileSystem) StatFs(_ <-chan struct{}, _ *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	blocks := uint64(fs.Size / blockSize)
	*out = fuse.StatfsOut{Blocks: blocks, Files: blocks, Bsize: blockSize, Frsize: blockSize, NameLen: unix.NAME_MAX}
	return fuse.OK
}

func (*fileSystem) ListXAttr(<-chan struct{}, *fuse.InHeader, []byte) (uint32, fuse.Status) {
	return 0, fuse.OK
}

// Open, OpenDir and Flush answer ENOSYS, as Fsync does by default. The kernel
// takes that as success, now and for all later calls.

// Open keeps that answer for a rank. Its open may be the only sign that it has used the
// cache, if the file was warmed.
func (fs *fileSystem) Open(_ <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	if fs.IsWarmer(in.Pid) || isRankFile(fs.inodes.get(in.NodeId)) {
		out.OpenFlags = fuse.FOPEN_KEEP_CACHE
		return fuse.OK
	}
	fs.Counters.opened.Store(1)
	return fuse.ENOSYS
}

func (*fileSystem) OpenDir(<-chan struct{}, *fuse.OpenIn, *fuse.OpenOut) fuse.Status {
	return fuse.ENOSYS
}

func (*fileSystem) Flush(<-chan struct{}, *fuse.FlushIn) fuse.Status { return fuse.ENOSYS }
