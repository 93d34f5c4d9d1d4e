package fuse

import (
	"syscall"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/mount/ask"
	"kestrel.example/treecache/internal/mount/deadline"
	"kestrel.example/treecache/internal/sys/timed"
)

// Loaders has, by its real path, the libraries that a frozen binary loads from live storage.
// The kernel keeps no lookup of such a binary, since it opens a file without asking the mount.
type Loaders map[string][]*job.Library

// LoadersOf returns the Loaders of libraries.
func LoadersOf(libraries []job.Library, isFrozen func(path string) bool) Loaders {
	all := Loaders{}
	for i, l := range libraries {
		for _, binary := range l.Loaders {
			if isFrozen(binary) {
				all[binary] = append(all[binary], &libraries[i])
			}
		}
	}
	return all
}

func (all Loaders) of(q ask.Question, found item.Entry) []*job.Library {
	if len(all) == 0 || !found.IsFile() {
		return nil
	}
	return all[q.File()]
}

// checkLibraries refuses a caller that may be about to load a binary, if one of its libraries has changed.
func (fs *fileSystem) checkLibraries(w *deadline.Wait, libraries []*job.Library) error {
	fs.beforeWait()
	caller := fs.callers.find(w.Caller)
	if call := caller.Call().Number; call >= 0 && call != unix.SYS_EXECVE && call != unix.SYS_EXECVEAT && !caller.Opens() {
		return nil
	}
	why, answered := timed.CallAwake(w.OwnLeft(), func() string {
		for _, l := range libraries {
			if err := l.Check(); err != nil {
				return err.Error()
			}
		}
		return ""
	})
	if !answered {
		why = "storage did not say in time whether the libraries of this frozen binary have changed"
	} else if why == "" {
		return nil
	}
	return &item.Refusal{Errno: syscall.EIO, Reason: why}
}
