package root

import (
	"log/slog"
	"path"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
)

// A new hard link or __pycache__ moves a stamp, and storage can then no longer vouch for what the job has yet
// to read. So once a job has proved long, the root slowly fetches the rest of its environments. Listings stay
// in the ledger, and content with the replicas. See journal/long-jobs.md.

const (
	// securedAtOnce items are fetched together. The root then rests for a second, or for restFactor times as long as they took.
	securedAtOnce, restFactor = 32, 4
	// What lies beyond these is left on storage.
	mostSecuredNames, mostSecuredBytes = 200_000, 32 << 30
)

// A securing is one root's walk of the job's environments. What an earlier root has fetched, it gets from the job.
type securing struct {
	walk
	// The walk may take steps up to mostSteps, and content up to mostBytes.
	mostSteps, mostBytes atomic.Int64
	// tooMany says that some directories were left out for their number.
	tooMany atomic.Bool
}

// secure returns when the environments are fetched or have no more room, or this node is no longer the root.
func (r *Root) secure() {
	s := &securing{walk: walk{root: r, secures: true}}
	s.goesOn, s.narrow = s.mayStep, s.ownNames
	if r.Spec.SecureAfter == 0 || r.Spec.MaxFetches < job.DefaultMaxFetches || !r.securing.CompareAndSwap(nil, s) {
		return
	}
	defer r.securing.Store(nil)
	if r.sleep(r.Spec.SecureAfter) != nil || !r.Ledger.Leading() {
		return
	}
	s.tops = r.environments()
	s.start()
	for s.takeBatch() {
	}
	switch p := s.progress(); {
	case r.ctx.Err() != nil || !r.Ledger.Leading():
	case p.finished() && p.lacking == 0 && !s.tooMany.Load():
		slog.Info("the job's environments are secured", "names", p.names, "bytes", p.done, "whole", true)
	default:
		slog.Info("only part of the job's environments could be fetched", "names", p.names, "bytes", p.done, "changed or lost", p.lacking, "had room", p.finished())
	}
}

// environments returns the real paths of the live conda environments and venvs that the job caches. One may lie in another.
func (r *Root) environments() (tops []string) {
	cached := slices.Concat(r.Spec.Software, r.Spec.InPlace)
	for _, e := range r.Spec.Environments {
		tops = append(tops, e.Dirs...)
	}
	named := slices.Clone(cached)
	for _, t := range r.Spec.Trees { // Software has only the outermost of these
		named = append(named, t.Real)
	}
	for _, dir := range named {
		_, d, err := r.resolveLive(dir)
		for mayPass(err) && r.Ledger.Leading() && r.sleep(retryEvery) == nil {
			_, d, err = r.resolveLive(dir)
		}
		if err == nil && isEnvironment(d.names) {
			tops = append(tops, dir)
		}
	}
	// Only a real path lies within those of the cached directories.
	return slices.DeleteFunc(tops, func(dir string) bool { return !job.WithinAny(dir, cached) || r.Spec.Saved(dir) })
}

func isEnvironment(names item.Listing) bool {
	return slices.ContainsFunc(job.EnvironmentMarks, func(mark string) bool { _, has := names.Index(mark); return has })
}

// takeBatch lets the walk take some steps, and then rests. It reports whether there may be more.
func (s *securing) takeBatch() bool {
	r, before := s.root, s.progress()
	// Content that the caches cannot keep would cost a fetch for nothing, or cost the input its room.
	s.mostBytes.Store(min(r.keepable()/5, mostSecuredBytes))
	crowded := r.Peers.Crowded() // which may pass, as after a stall of a disk
	if crowded || r.fetchedBytes.Load() > r.keepable() {
		s.mostBytes.Store(0)
	}
	s.mostSteps.Store(before.steps + securedAtOnce)
	s.resume()
	var took time.Duration
	for ; s.progress().workers > 0 && took < r.Spec.Patience(); took += watchEvery { // a read that hangs holds up no others
		if r.sleep(watchEvery) != nil {
			return false
		}
	}
	after := s.progress()
	switch isIdle := after.ops == before.ops && took < retryEvery; { // storage has had no work, and has not failed
	case isIdle && after.steps == before.steps && crowded && !after.finished():
		took = r.Spec.Patience()
	case isIdle:
		return after.steps > before.steps
	}
	return r.sleep(max(time.Second, restFactor*took)) == nil && r.Ledger.Leading()
}

// mayStep is the walk's goesOn. Directories take no room in the caches, and a miss needs them too.
func (s *securing) mayStep(p progress) bool {
	return p.steps < s.mostSteps.Load() && (len(s.dirs) > 0 || p.done+int64(p.workers+1)*item.ChunkSize <= s.mostBytes.Load())
}

// ownNames leaves out other environments, input, snapshots, and conda's store of packages, from which nothing is run.
func (s *securing) ownNames(dir string, names item.Listing) item.Listing {
	spec, isTop, isFull := s.root.Spec, isEnvironment(names), s.progress().names > mostSecuredNames
	return slices.DeleteFunc(slices.Clone(names), func(n item.Name) bool {
		switch p := path.Join(dir, n.Name); {
		case job.Holds(p, s.tops...):
			return false
		case isTop && (n.Name == "pkgs" || !slices.Contains(s.tops, dir)), slices.Contains(spec.Paths, p), spec.Saved(p):
			return true
		case isFull && n.Type != syscall.DT_REG && n.Type != syscall.DT_LNK:
			s.tooMany.Store(true)
			return true
		}
		return false
	})
}

// isSecuring reports whether f is only for the securing.
func (r *Root) isSecuring(f *fetch) bool {
	s := r.securing.Load()
	return s != nil && f.urgency == item.Idle && (s.fetches(f.key) || s.fetches(item.EntryOf(f.key.Path)))
}
