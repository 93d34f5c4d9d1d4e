package relay

import (
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/job"
)

// A shortcut is a directory beside the fixed way that is mounted for real when it is
// first entered, so that calls below it do not pass through the relay. A mount point
// cannot be renamed or removed, and nothing can be renamed out of it. So shortcuts
// are only those that the user could not remove anyway, and the one the job works in.

// offer makes a shortcut of dir, which lies in parent, if it is fit for that.
func (r *relay) offer(parent, dir string, attr fuse.Attr) bool {
	if !attr.IsDir() || !job.Within(r.workDir, dir) && unix.Access(parent, unix.W_OK) == nil {
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.steps[dir], r.shortcuts[dir] = Step{Attr: attr}, nil
	return true
}

// oneCall is how long a thread that was sent back may still be in the same call.
const oneCall = 5 * time.Second

// enter reports whether a thread that enters dir must go back and take the shortcut.
// It has passed the mount point by then, and holds a lock that mounting needs. ESTALE
// makes the kernel walk the path again, but a second ESTALE would reach the rank.
func (r *relay) enter(dir string, thread uint32) (goBack bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	made, ok := r.shortcuts[dir]
	if !ok {
		return false
	}
	if made == nil {
		made = make(chan struct{})
		r.shortcuts[dir] = made
		go func() {
			defer close(made)
			r.bind(dir)
		}()
	}
	if goBack = time.Since(r.sentBack[thread]) > oneCall; goBack {
		r.sentBack[thread] = time.Now()
	}
	return goBack
}

// await gives the shortcut at dir, if one is being mounted, a moment to appear.
func (r *relay) await(dir string) {
	r.mu.Lock()
	made := r.shortcuts[dir]
	r.mu.Unlock()
	if made != nil {
		select {
		case <-made:
		case <-time.After(oneCall / 2):
		}
	}
}
