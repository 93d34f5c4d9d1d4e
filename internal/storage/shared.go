package storage

import (
	"path"
	"time"

	"golang.org/x/sys/unix"
)

// MayShare reports whether req only checks a known file, in a way that jobs can do for each other. If it does,
// req.Known is the answer once anybody has seen just that at the path from now on. And Entry will ask storage during the call.
func (r *Reader) MayShare(req EntryRequest) bool {
	e, row := req.Known, req.Listed
	// The listing says that the name led to that inode at the instant, and its stamps that it has not changed since before.
	if req.Inline || !e.IsFile() || row == nil || row.Type != unix.DT_REG || row.Ino != e.Ino || e.Volume != req.Parent.Volume {
		return false
	}
	if dir := r.handles.get(path.Dir(req.Path), true); dir != nil {
		defer dir.release()
		if dir.wasUncached(row.Name) { // its attributes came with the listing
			return false
		}
	}
	table, err := r.mounts.current()
	return err == nil && table[req.Path] == nil && r.Lasting(req.Path, e) && time.Since(r.config.Instant) > r.config.Skew+jiffy
}
