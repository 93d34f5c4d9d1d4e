package fuse

import (
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/sys/procfs"
	"kestrel.example/treecache/internal/view"
)

// SetLk answers flock and fcntl. An exclusive lock could bind only this mount, so it is refused, and shared ones then
// never conflict. So only those are kept that F_GETLK can show.
func (fs *fileSystem) SetLk(_ <-chan struct{}, in *fuse.LkIn) fuse.Status {
	byFcntl := in.LkFlags&fuse.FUSE_LK_FLOCK == 0
	switch in.Lk.Typ {
	case syscall.F_WRLCK:
		return fuse.EROFS
	case syscall.F_UNLCK:
		if byFcntl {
			fs.locks.unlock(lockIn(in))
		}
		return fuse.OK
	}
	status := fs.hasNoWriter(&in.InHeader)
	if status.Ok() && byFcntl {
		if all := fs.locks.lock(fs.callersLock(in)); all != nil {
			go fs.sweep(all)
		}
	}
	return status
}

func (fs *fileSystem) SetLkw(cancel <-chan struct{}, in *fuse.LkIn) fuse.Status {
	return fs.SetLk(cancel, in)
}

func (fs *fileSystem) GetLk(_ <-chan struct{}, in *fuse.LkIn, out *fuse.LkOut) fuse.Status {
	out.Lk = fuse.FileLock{Typ: syscall.F_UNLCK}
	if status := fs.hasNoWriter(&in.InHeader); !status.Ok() || in.Lk.Typ != syscall.F_WRLCK {
		return status
	}
	keepIfHeld := fs.lockChecker()
	for _, k := range fs.locks.inTheWay(fs.callersLock(in)) {
		if fs.beforeWait(); keepIfHeld(k) {
			out.Lk = fuse.FileLock{Typ: syscall.F_RDLCK, Start: k.first, End: k.last, Pid: uint32(k.by.Process)}
			break
		}
	}
	return fuse.OK
}

func lockIn(in *fuse.LkIn) sharedLock {
	return sharedLock{in.NodeId, in.Lk.Start, in.Lk.End, holder{owner: in.Owner, by: procfs.Descriptor{Process: procfs.Thread(in.Lk.Pid)}}}
}

// callersLock is lockIn with what /proc shows of the call.
func (fs *fileSystem) callersLock(in *fuse.LkIn) sharedLock {
	l, caller := lockIn(in), procfs.Thread(in.Pid)
	if l.by.Process == 0 { // as for F_GETLK
		l.by.Process = caller.Process()
	}
	if fs.callers != 0 {
		return l
	}
	key := ownedFile{l.owner, l.file}
	if last, ok := fs.locks.recent.Get(key); ok && last.by.Process == l.by.Process && last.by.IsOn(fs.inodes.get(l.file).Number()) {
		l.holder = last
		return l
	}
	l.by, l.ofOpenFile = caller.Locking(l.by.Process)
	fs.locks.recent.Add(key, l.holder)
	return l
}

func (fs *fileSystem) sweep(locks []*keptLock) {
	keepIfHeld := fs.lockChecker()
	for _, k := range locks {
		keepIfHeld(k)
	}
}

// lockChecker returns a function that drops a lock, and reports false, if its file has been closed.
// That looks at each process only once, so it is for locks that were taken before its first call.
func (fs *fileSystem) lockChecker() (keepIfHeld func(*keptLock) bool) {
	find, open := fs.callers.finder(), procfs.OpenFiles{}
	return func(k *keptLock) bool {
		by := k.by
		by.Process = find(by.Process)
		if n := fs.inodes.get(k.file); n != nil && open.MayHold(by, n.Number()) {
			return true
		}
		fs.locks.drop(k)
		return false
	}
}

// hasNoWriter fails if a writer had the file locked on storage when the job first asked.
func (fs *fileSystem) hasNoWriter(in *fuse.InHeader) fuse.Status {
	if fs.Unlocked == nil {
		return fuse.OK
	}
	w, n := fs.begin(in)
	err := n.byAnyName(w, func(name *inode, node view.Node) error {
		if !node.Entry().IsFile() {
			return nil
		}
		return fs.Unlocked(w, name.Path())
	})
	if w.Finish(err, item.Entry{}); err != nil {
		return fs.fail(w, err)
	}
	return fuse.OK
}
