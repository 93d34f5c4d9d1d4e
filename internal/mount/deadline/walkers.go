package deadline

import (
	"maps"
	"slices"
	"strings"
	"sync"

	"kestrel.example/treecache/internal/sys/procfs"
)

// A mkdir locks its directory, even on a read-only mount, and can wait long for a lookup there. Walks
// then queue behind it in the kernel, and make no request until it ends. Only /proc tells them from later
// calls, which must have a wait of their own, or errors would outlast an outage.

// A Walk tells one of a thread's calls from the next, as far as /proc can.
type Walk struct {
	procfs.SystemCall
	path string
}

func (w Walk) isHidden() bool { return w.Number == procfs.UnknownCall }

func (w Walk) passes(name string) bool { return strings.Contains("/"+w.path+"/", "/"+name+"/") }

func walkOf(c procfs.Thread, call procfs.SystemCall) Walk {
	if call.NamesPath() {
		return Walk{call, c.PathIn(call)}
	}
	return Walk{SystemCall: call}
}

// Walkers are the threads that may be queued for a directory, at one look.
type Walkers map[procfs.Thread]Walker

// A Walker is a thread that sleeps in a walk.
type Walker struct {
	Walk
	// sleeps changes each time that the thread goes to sleep.
	sleeps string
}

func findWalkers() Walkers {
	var looks sync.WaitGroup
	var mu sync.Mutex // guards found
	found := Walkers{}
	for _, c := range procfs.Sleepers() {
		looks.Go(func() {
			call := c.CallNow()
			if _, isRead := c.StartOf(call); !isRead && call.Number != procfs.PageFault {
				sleeps := procfs.StatusOf(int(c)).Field("voluntary_ctxt_switches")
				w := Walker{walkOf(c, call), sleeps}
				mu.Lock()
				defer mu.Unlock()
				found[c] = w
			}
		})
	}
	looks.Wait()
	return found
}

// include reports whether c may have been asleep in the call w.
func (ws Walkers) include(c procfs.Thread, w Walk) bool {
	then, slept := ws[c]
	return slept && (then.Walk == w || then.isHidden())
}

// show reports whether c was seen asleep in the call w.
func (ws Walkers) show(c procfs.Thread, w Walk) bool { return w.path != "" && ws[c].Walk == w }

// through returns those of ws whose path has a name in it.
func (ws Walkers) through(name string) Walkers {
	found := maps.Clone(ws)
	maps.DeleteFunc(found, func(_ procfs.Thread, w Walker) bool { return !w.passes(name) })
	return found
}

// endAt reports whether none of ws names a path that goes on beyond a directory of that name.
func (ws Walkers) endAt(name string) bool {
	for _, w := range ws {
		if w.passes(name) && !endsAt(w.path, name) {
			return false
		}
	}
	return true
}

// endsAt reports whether a path has a name at its end, and only there.
func endsAt(whole, name string) bool {
	names := strings.Split(strings.TrimRight(whole, "/"), "/")
	return slices.Index(names, name) == len(names)-1
}

// mayAwait reports whether any of ws can have come to wait for a lookup of the call w, going by a later look.
// One that has slept on since was queued elsewhere, unless w has locked the directory anew.
func (ws Walkers) mayAwait(w Walk, later func() Walkers) bool {
	for c, then := range ws {
		if then.path == "" {
			continue
		}
		if now := later()[c]; now.Walk == then.Walk && (now.sleeps != then.sleeps || w.Creates()) {
			return true
		}
	}
	return false
}
