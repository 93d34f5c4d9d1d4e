package root

import (
	"encoding/binary"
	"log/slog"
	"path"
	"slices"
	"sync"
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
	// environments holds the paths from which the walk has started. One may lie in another.
	environments sync.Map
	// unseen counts the directories that may yet prove to be environments.
	unseen atomic.Int64
}

// secure returns when the environments are fetched or have no more room, or this node is no longer the root.
func (r *Root) secure() {
	s := &securing{walk: walk{root: r, secures: true}}
	s.goesOn, s.narrow = s.mayStep, s.ownNames
	if r.Spec.SecureAfter == 0 || r.Spec.MaxFetches < job.DefaultMaxFetches || !r.securing.CompareAndSwap(nil, s) {
		return
	}
	defer r.securing.Store(nil)
	if r.sleep(r.untilSecuring()) != nil || !r.Ledger.Leading() {
		return
	}
	s.findEnvironments()
	for goesOn := true; goesOn; {
		mayGrow := s.unseen.Load() > 0
		goesOn = s.takeBatch() || mayGrow && r.sleep(retryEvery) == nil && r.Ledger.Leading()
	}
	switch p := s.progress(); {
	case r.ctx.Err() != nil || !r.Ledger.Leading():
	case p.finished() && p.lacking == 0 && !s.tooMany.Load():
		slog.Info("the job's environments are secured", "names", p.names, "bytes", p.done, "whole", true)
	default:
		slog.Info("only part of the job's environments could be fetched", "names", p.names, "bytes", p.done, "changed or lost", p.lacking, "had room", p.finished())
	}
}

// untilSecuring returns what is left of SecureAfter, which the first root to wait for it has begun.
func (r *Root) untilSecuring() time.Duration {
	id, now := r.id(note("securing")), r.Scheduler.Now()
	if began, ok := r.Ledger.Get(id); ok && len(began) == binary.Size(uint64(0)) {
		waited := now.Sub(time.UnixMilli(int64(binary.BigEndian.Uint64(began))))
		return r.Spec.SecureAfter - min(max(waited, 0), r.Spec.SecureAfter) // roots' clocks differ
	}
	_ = r.Ledger.Put(id, binary.BigEndian.AppendUint64(nil, uint64(now.UnixMilli()))) // fails only when the next root takes over
	return r.Spec.SecureAfter
}

// findEnvironments gives the walk the live conda environments and venvs that the job caches.
// It looks at each directory in a task of its own, so that one which fails holds up no others.
func (s *securing) findEnvironments() {
	r := s.root
	for _, e := range r.Spec.Environments {
		for _, dir := range e.Dirs {
			s.addEnvironment(dir)
		}
	}
	named := slices.Concat(r.Spec.Software, r.Spec.InPlace)
	for _, t := range r.Spec.Trees { // Software has only the outermost of these
		named = append(named, t.Real)
	}
	s.unseen.Store(int64(len(named)))
	for _, dir := range named {
		r.Scheduler.After(0, func() {
			defer s.unseen.Add(-1)
			_, d, err := r.resolveLive(dir)
			for mayPass(err) && r.Ledger.Leading() && r.sleep(retryEvery) == nil {
				_, d, err = r.resolveLive(dir)
			}
			if err == nil && isEnvironment(d.names) {
				s.addEnvironment(dir)
			}
		})
	}
}

// addEnvironment passes over any but a real path, which alone lies within those of the cached directories.
func (s *securing) addEnvironment(dir string) {
	if spec := s.root.Spec; !job.WithinAny(dir, slices.Concat(spec.Software, spec.InPlace)) || spec.Saved(dir) {
		return
	}
	if _, known := s.environments.LoadOrStore(dir, nil); !known {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.addDir(dir)
	}
}

func (s *securing) startsFrom(dir string) bool {
	_, ok := s.environments.Load(dir)
	return ok
}

func isEnvironment(names item.Listing) bool {
	return slices.ContainsFunc(job.EnvironmentMarks, func(mark string) bool { _, has := names.Index(mark); return has })
}

// takeBatch lets the walk take some steps, and then rests. It reports whether there may be more.
func (s *securing) takeBatch() bool {
	r, before := s.root, s.progress()
	// Content that the caches cannot keep would cost a fetch for nothing, or cost the input its room.
	s.mostBytes.Store(min(r.keepable()/5, mostSecuredBytes))
	crowded := r.Peers.Crowded() || r.fetchedBytes.Load() > r.keepable() // which may pass, as after a stall of a disk
	if crowded {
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
		case s.startsFrom(p), isTop && (n.Name == "pkgs" || !s.startsFrom(dir)), slices.Contains(spec.Paths, p), spec.Saved(p):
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
