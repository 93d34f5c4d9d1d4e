package fuse

import (
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/mount/ask"
	"kestrel.example/treecache/internal/mount/deadline"
	"kestrel.example/treecache/internal/sys/procfs"
	"kestrel.example/treecache/internal/sys/timed"
)

// fail returns the status for a request that has failed with err. Every failure must
// pass through here before its reply is sent, so that the guard can act first.
func (fs *fileSystem) fail(w *deadline.Wait, err error) fuse.Status {
	q := w.Question
	if q.ByExec && ask.Errno(err) == syscall.EACCES { // storage would have run it, and a search of PATH would go on to another
		err = &item.Refusal{Errno: syscall.EIO, Reason: "it can be run but not read, so the cache cannot hold it; leave its directory on storage"}
	}
	if !q.ByWarmer {
		fs.beforeWait() // looking at the caller takes a while
		began := w.CallBegan()
		due := began.Add(fs.Patience * 28 / 25)
		q.Caller = fs.callers.find(q.Caller)
		withheld := ask.Errno(err) == syscall.EACCES && fs.withholds(q.File(), time.Until(began.Add(fs.Patience)))
		if (withheld || ask.Errno(err) == syscall.ESTALE) && q.Name != "" && q.Caller.Call().Writes() {
			return fuse.EROFS // which is the answer whatever the file was at the instant
		}
		if withheld {
			err = &item.Refusal{Errno: syscall.EIO, Reason: err.Error()} // or else it would pass for storage's answer
		}
		fs.guard.Failed(q, err, due)
	}
	return fuse.Status(ask.Errno(err))
}

// withholds is Withholds, which may ask storage. A denial that it does not confirm in time may be wrong.
func (fs *fileSystem) withholds(file string, patience time.Duration) bool {
	if fs.Withholds == nil {
		return false
	}
	withheld, answered := timed.CallAwake(max(patience, procfs.Patience), func() bool { return fs.Withholds(file) })
	return withheld || !answered
}
