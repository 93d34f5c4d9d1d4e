package remember

import (
	"sync"

	"kestrel.example/treecache/internal/image/memory"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
)

// mostOnRoster is about as many names as a packed order holds.
const mostOnRoster = 100_000

// A roster is the files of its software that a job of several nodes has asked for. A trace is one
// node's, and the others may load something else. A roster has wrong guesses too, so it is followed last.
type roster struct {
	// file is "" if the job has no use for a roster.
	file string

	mu   sync.Mutex // guards the fields below
	keys []item.Key
	// saved is how many the file has.
	saved int
}

func rosterFile(spec *job.Spec) string {
	if len(spec.Nodes) < 2 || spec.Memory.Trace == "" {
		return ""
	}
	return spec.Memory.Trace + ".roster"
}

func (r *roster) add(name string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.file != "" && len(r.keys) < mostOnRoster {
		r.keys = append(r.keys, item.EntryOf(name))
	}
}

// unpack returns the keys in an earlier launch's file.
func (r *roster) unpack(packed []byte) []item.Key {
	keys := item.UnpackOrder(packed)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.saved = len(keys)
	return keys
}

// save replaces the file if that lacks much.
func (r *roster) save() {
	if keys := r.takeUnsaved(); keys != nil { // every fetch of software takes the lock, and the write may stall
		_ = memory.WriteFile(r.file, item.PackOrder(keys)) // the memory writer says so if the memory cannot be written
	}
}

// takeUnsaved returns all keys, and counts them as saved, if the file lacks much.
func (r *roster) takeUnsaved() []item.Key {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.keys) <= r.saved+r.saved/16 {
		return nil
	}
	r.saved = len(r.keys)
	return r.keys
}
