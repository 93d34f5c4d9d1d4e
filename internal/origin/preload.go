package origin

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/dustin/go-humanize"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
)

// preload returns once all that is under the job's preload paths is in its caches,
// or refuses the start if that cannot be.
func (r *Root) preload() error {
	if len(r.Spec.Preloads) == 0 {
		return nil
	}
	// A quarter of each cache is for items in transit.
	room := r.allCaches() / 4 * 3
	w := &walk{root: r, required: true, goesOn: func(p progress) bool { return p.found <= room }}
	for _, p := range r.Spec.Preloads {
		resolved, _, err := r.resolve(p)
		if i := slices.IndexFunc(r.Spec.SavedDirs, func(dir string) bool { return job.Within(p, dir) }); i >= 0 && errors.Is(err, syscall.ENOENT) {
			resolved, _, err = r.resolve(r.Spec.Snapshots[i]) // which alone still has it
		}
		if err != nil {
			return fmt.Errorf("--preload %q: %w", p, err)
		}
		w.tops = append(w.tops, resolved)
	}
	// Whether software has room cannot be told while other input has yet to be measured.
	isAll := !slices.ContainsFunc(r.inputs(), func(p string) bool { return !job.WithinAny(p, w.tops) })
	r.loading.Store(w) // before its first fetch, which gets its place in the queue by that
	err := w.start().holdRanks(func(p progress) bool {
		if isAll {
			r.openEarly(p, p.bytes())
		}
		return p.found > room
	})
	if err == nil && w.progress().found <= room {
		err = r.confirm(w.brought)
	}
	if err != nil {
		return fmt.Errorf("--preload: %w", err)
	}
	if w.progress().found <= room {
		return nil
	}
	return &item.Refusal{Errno: syscall.ENOSPC, Reason: fmt.Sprintf(
		"--preload: this job's caches, of %s in all, cannot keep about %s; raise --cache-size, use more nodes, or name it with --path",
		humanize.IBytes(uint64(r.allCaches())), humanize.IBytes(uint64(w.progress().bytes())))}
}

// confirm goes through keys until it finds them all kept, since nodes may have been
// lost meanwhile.
func (r *Root) confirm(keys []item.Key) error {
	const passes = 4
	for range passes {
		var lost atomic.Bool
		err := r.forEachKey(keys, r.Spec.StorageCalls, func(key item.Key) error {
			brought, err := r.ensure(r.ctx, key, item.Demand)
			lost.CompareAndSwap(false, brought)
			return err
		})
		if err != nil || !lost.Load() {
			return err
		}
	}
	return &item.Refusal{Errno: syscall.ENOSPC, Reason: "parts of it are lost as fast as they are fetched: " + r.tooSmall()}
}
