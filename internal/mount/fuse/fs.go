package fuse

import (
	"bytes"
	"cmp"
	"errors"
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
	"kestrel.example/treecache/internal/mount/awake"
	"kestrel.example/treecache/internal/view"
)

// forever is how long the kernel may keep an answer, in seconds.
const forever = 1 << 32

// blockSize is st_blksize, from which stdio and Python size their reads.
const blockSize = 4096

// A fileSystem answers the kernel's requests. The kernel itself refuses writes,
// checks permissions and keeps locks.
type fileSystem struct {
	fuse.RawFileSystem // answers ENOSYS, after which the kernel mostly stops asking
	Options
	inodes  *inodes
	history history
	guard   *guard
	callers pidSpace
	waiters waiters
	convoy  convoy
	// inherited has, by its ID, since when the call of each request has waited that an earlier mount process has left.
	inherited map[uint64]time.Time
	calls     calls
	// reading counts the reads that are under way.
	reading     atomic.Int64
	mostReading int64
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
	// awaitCall is caller.awaitPathCall, but in tests.
	awaitCall func(caller, time.Duration) (pathCall, error)
}

func newFileSystem(st *state, root view.Node, o Options, beforeWait func()) *fileSystem {
	o.Clock = cmp.Or(o.Clock, new(awake.Clock))
	o.Counters.keepIn(st)
	if st.callers != 0 { // one of them could have the warmer's number
		o.IsWarmer = func(uint32) bool { return false }
	}
	fs := &fileSystem{
		RawFileSystem: fuse.NewDefaultRawFileSystem(), Options: o, inodes: newInodes(st, root), history: history{patience: o.Patience, callOf: caller.pathCall, queue: newQueue()},
		guard: newGuard(o), callers: st.callers, mostReading: mostReading(), awaitCall: caller.awaitPathCall,
		beforeWait: beforeWait, writeChecks: rate.NewLimiter(20, 200), secret: fmt.Sprintf("%016x%016x", st.key[0], st.key[1]), waiters: waiters{find: findWaiters},
	}
	fs.calls.cells = slab{state: st, kind: callCells}
	fs.secrets.Store(st.mountProcesses << 40) // the kernel still has an earlier mount process's names
	return fs
}

// begin returns the context of a request.
func (fs *fileSystem) begin(in *fuse.InHeader) *wait {
	arrived, inherited := fs.inherited[in.Unique]
	if !inherited {
		arrived = time.Now()
	}
	return &wait{fs: fs, id: in.Unique, question: question{caller: caller(in.Pid), byWarmer: fs.IsWarmer(in.Pid), inode: fs.inodes.get(in.NodeId), arrived: arrived}}
}

func (fs *fileSystem) Lookup(_ <-chan struct{}, in *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	if len(name) > unix.NAME_MAX {
		return fs.refuseLongName(in, name)
	}
	if number, isBlank := strings.CutPrefix(name, fs.secret); isBlank {
		return fs.lookUpBlank(number, out)
	}
	w := fs.begin(in)
	w.name = name
	dir, byRank := w.inode, !w.byWarmer
	child, err := dir.lookUp(w, name)
	var found item.Entry
	plain := child
	if err == nil {
		found = child.Entry()
	}
	if found.IsSymlink() && (found.Shared || !path.IsAbs(found.Target)) {
		var source bool
		if source, err = fs.leadsToSource(w, path.Join(dir.path(), name)); source {
			child = onStorage(dir.path(), child)
		}
		if err == nil {
			plain, err = fs.withoutLateClimb(w, dir.path(), child)
		}
	}
	w.finish(err, found)
	if byRank {
		fs.Counters.lookups.Add(1)
	}
	out.EntryValid = forever
	switch {
	case err == nil:
		child, byAll, err := fs.linkFor(w, child, plain)
		if err != nil {
			return fs.fail(w.question, err)
		}
		if !byAll || byRank && found.IsFile() && !fs.convoy.pass(w.question) {
			out.EntryValid = 0
		}
		out.NodeId = fs.inodes.hold(dir, name, child)
		out.Attr, out.AttrValid = fs.attr(child.Entry()), forever
	case errno(err) != syscall.ENOENT:
		return fs.fail(w.question, err)
	case byRank: // node ID 0 is a miss that the kernel keeps
		fs.missed(w.caller, dir, []byte(name))
	}
	return fuse.OK
}

// rulesOut reports whether a directory's filter shows that a lookup misses, and then stands for Lookup.
func (fs *fileSystem) rulesOut(in *fuse.InHeader, name []byte, byRank bool) bool {
	dir := fs.inodes.get(in.NodeId)
	filtered, ok := dir.kept().(view.Filtered)
	// The top directory has names of the mount's own.
	if !ok || dir.parent == nil || len(name) > unix.NAME_MAX || !filtered.Miss(name, byRank) {
		return false
	}
	if byRank {
		fs.Counters.lookups.Add(1)
		fs.missed(caller(in.Pid), dir, name)
	}
	return true
}

// missed notes that a rank has not found a name.
func (fs *fileSystem) missed(by caller, dir *inode, name []byte) {
	fs.Counters.miss(name)
	if !bytes.Contains(name, []byte(".so")) && fs.writeChecks.Allow() && parseCall(by.file("syscall")).creates() {
		fs.Counters.refuseWrite(path.Join(dir.path(), string(name)))
	}
	fs.convoy.misses.Add(1)
}

func (fs *fileSystem) Forget(id, lookups uint64) { fs.inodes.forget(id, lookups) }

func (fs *fileSystem) GetAttr(_ <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	w := fs.begin(&in.InHeader)
	node, err := w.inode.find(w)
	if w.finish(err, item.Entry{}); err != nil {
		return fs.fail(w.question, err)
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
		Ino: view.Inode(e.Volume, e.Ino), Size: uint64(e.Size), Blocks: uint64(e.Blocks), Blksize: blockSize,
		Mode: e.Mode, Nlink: e.Nlink, Owner: fuse.Owner{Uid: e.UID, Gid: e.GID}, Rdev: e.Rdev,
		Atime: uint64(e.Mtime.Sec), Atimensec: e.Mtime.Nsec,
		Mtime: uint64(e.Mtime.Sec), Mtimensec: e.Mtime.Nsec,
		Ctime: uint64(e.Ctime.Sec), Ctimensec: e.Ctime.Nsec,
	}
}

func (fs *fileSystem) Readlink(_ <-chan struct{}, in *fuse.InHeader) ([]byte, fuse.Status) {
	q := fs.begin(in).question
	target := fs.target(item.Entry{Target: q.inode.link.target, Shared: q.inode.link.shared})
	if len(target) >= unix.PathMax {
		return nil, fs.fail(q, &item.Refusal{Errno: syscall.ENAMETOOLONG, Reason: "the link's target is too long with the prefix"})
	}
	return []byte(target), fuse.OK
}

// isRankFile reports whether n is in job.RankDir, which every rank reads whether or not it uses the cache.
func isRankFile(n *inode) bool { return n.parent != nil && n.parent.name == job.RankDir[1:] }

func (fs *fileSystem) ReadDir(_ <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	w := fs.begin(&in.InHeader)
	const dotNames = 2
	dir, from := w.inode, max(min(in.Offset, math.MaxInt32), dotNames)-dotNames
	w.off, w.end = in.Offset, in.Offset
	var listing item.Listing
	var node view.Node
	above, err := cmp.Or(dir.parent, dir).find(w)
	if err == nil {
		node, err = dir.find(w)
	}
	if err == nil {
		listing, err = view.ReadDir(w, node, int(from))
	}
	if w.finish(err, item.Entry{}); err != nil {
		return fs.fail(w.question, err)
	}
	if in.Offset == 0 {
		fs.Counters.listings.Add(1)
	}
	self, up := node.Entry(), above.Entry()
	dots := item.Listing{{Name: ".", Ino: self.Ino, Type: syscall.DT_DIR}, {Name: "..", Ino: view.InodeIn(self, up), Type: syscall.DT_DIR}}
	for _, names := range []item.Listing{dots[min(in.Offset, dotNames):], listing} {
		for _, n := range names {
			if !out.AddDirEntry(fuse.DirEntry{Name: n.Name, Mode: uint32(n.Type) << 12, Ino: view.Inode(self.Volume, n.Ino)}) {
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

// fail returns the status for a question that has failed with err. Every failure must
// pass through here before its reply is sent, so that the guard can act first.
func (fs *fileSystem) fail(q question, err error) fuse.Status {
	if q.byExec && errno(err) == syscall.EACCES { // storage would have run it, and a search of PATH would go on to another
		err = &item.Refusal{Errno: syscall.EIO, Reason: "it can be run but not read, so the cache cannot hold it; leave its directory on storage"}
	}
	if !q.byWarmer {
		fs.beforeWait() // looking at the caller takes a while
		began := fs.history.callBegan(q, 0)
		due := began.Add(fs.Patience * 28 / 25)
		q.caller = fs.callers.find(q.caller)
		withheld := errno(err) == syscall.EACCES && fs.withholds(q.file(), time.Until(began.Add(fs.Patience)))
		if (withheld || errno(err) == syscall.ESTALE) && q.name != "" && q.caller.call().writes() {
			return fuse.EROFS // which is the answer whatever the file was at the instant
		}
		if withheld {
			err = &item.Refusal{Errno: syscall.EIO, Reason: err.Error()} // or else it would pass for storage's answer
		}
		fs.guard.failed(q, err, due)
	}
	return fuse.Status(errno(err))
}

// withholds is Withholds, which may ask storage. A denial that it does not confirm in time may be wrong.
func (fs *fileSystem) withholds(file string, patience time.Duration) bool {
	if fs.Withholds == nil {
		return false
	}
	result := make(chan bool, 1)
	go func() { result <- fs.Withholds(file) }()
	withheld, answered := receiveAwake(result, max(patience, procPatience))
	return withheld || !answered
}

// errno returns what a rank sees of err. A failure may wrap any errno, even the
// ENOENT of a socket that is gone, so only a refusal's counts.
func errno(err error) syscall.Errno {
	if refusal, ok := errors.AsType[*item.Refusal](err); ok {
		return refusal.Errno
	}
	return syscall.EIO
}
