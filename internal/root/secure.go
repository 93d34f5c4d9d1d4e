package root

import (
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

// A securing is one root's pass over the job's environments. What an earlier root has fetched, it gets from the job.
type securing struct {
	root *Root
	tops []string
	// underWay holds the paths of the batch that is being fetched.
	underWay sync.Map
	// bytes counts the content that it has come to, and asked says that the batch has needed storage.
	bytes atomic.Int64
	asked atomic.Bool

	mu sync.Mutex // guards the fields below
	// Directories go first, since they are few and a miss needs them too.
	dirs, content []item.Key
	names         int
}

// secure returns when the environments are fetched, or this node is no longer the root.
func (r *Root) secure() {
	s := &securing{root: r}
	if r.Spec.SecureAfter == 0 || r.Spec.MaxFetches < job.DefaultMaxFetches || !r.securing.CompareAndSwap(nil, s) {
		return
	}
	defer r.securing.Store(nil)
	if r.sleep(r.Spec.SecureAfter) != nil || !r.Ledger.Leading() {
		return
	}
	s.tops = r.environments()
	for _, top := range s.tops {
		s.dirs = append(s.dirs, item.ListingOf(top, 0))
	}
	for batch := s.next(); len(batch) > 0; batch = s.next() {
		began := r.Scheduler.Now()
		if r.forEachKey(batch, securedAtOnce, s.fetch) != nil {
			return
		}
		s.underWay.Clear()
		if s.asked.Swap(false) && r.sleep(max(time.Second, restFactor*r.Scheduler.Now().Sub(began))) != nil {
			return
		}
	}
	slog.Info("the job's environments are secured", "names", s.names, "bytes", s.bytes.Load(), "whole", len(s.dirs)+len(s.content) == 0)
}

// environments returns the real paths of the live conda environments and venvs that the job caches.
func (r *Root) environments() (tops []string) {
	cached := slices.Concat(r.Spec.Software, r.Spec.InPlace)
	for _, e := range r.Spec.Environments {
		tops = append(tops, e.Dirs...)
	}
	for _, dir := range cached {
		if _, d, err := r.resolveLive(dir); err == nil && isEnvironment(d) {
			tops = append(tops, dir)
		}
	}
	// Only a real path lies within those of the cached directories.
	return job.Outermost(slices.DeleteFunc(tops, func(dir string) bool { return !job.WithinAny(dir, cached) || r.Spec.Saved(dir) }))
}

func isEnvironment(d *directory) bool { return slices.ContainsFunc(job.EnvironmentMarks, d.has) }

// next takes a batch off the lists, or none if there is no room for more.
func (s *securing) next() (batch []item.Key) {
	r, from, count := s.root, &s.dirs, int64(securedAtOnce)
	if len(s.dirs) == 0 || s.names > mostSecuredNames {
		from = &s.content
		// Content that the caches cannot keep would cost a fetch for nothing, or cost the input its room.
		count = min(count, (min(r.keepable()/5, mostSecuredBytes)-s.bytes.Load())/item.ChunkSize)
		if count <= 0 || r.fetchedBytes.Load() > r.keepable() || r.Peers.Crowded() {
			return nil
		}
	}
	left := max(len(*from)-int(count), 0)
	*from, batch = (*from)[:left], slices.Clone((*from)[left:])
	for _, key := range batch {
		s.underWay.Store(key.Path, nil)
	}
	return batch
}

// fetch brings an item into the job, and notes what it leads to. A failure is left to the rank that needs the item.
func (s *securing) fetch(key item.Key) error {
	switch key.Kind {
	case item.KindListing:
		s.list(key)
	case item.KindChunk:
		s.note(key)
		_, _ = s.root.ensure(s.root.ctx, key, item.Idle)
		s.bytes.Add(item.ChunkSize)
	default:
		s.fetchFile(key)
	}
	return nil
}

// note is called before an item is asked for.
func (s *securing) note(key item.Key) {
	if s.root.Ledger.Fetches(s.root.id(key)) == 0 {
		s.asked.Store(true)
	}
}

func (s *securing) list(key item.Key) {
	r, dir := s.root, key.Path
	s.note(key)
	d, err := r.items(item.Idle).directory(r.ctx, dir)
	if err != nil || isEnvironment(d) && !slices.Contains(s.tops, dir) || r.Spec.Saved(dir) || job.WithinAny(dir, r.Spec.Paths) {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.names += len(d.names)
	for _, n := range d.names {
		switch p := path.Join(dir, n.Name); {
		case n.Type != syscall.DT_DIR:
			s.content = append(s.content, item.EntryOf(p))
		case n.Name != "pkgs" || !isEnvironment(d): // conda's store of packages, from which nothing is run
			s.dirs = append(s.dirs, item.ListingOf(p, 0))
		}
	}
}

// fetchFile fetches a file's attributes, and leaves to later batches the chunks that the launch memory lacks.
func (s *securing) fetchFile(key item.Key) {
	r := s.root
	entryOf := func(key item.Key) item.Entry {
		s.note(key)
		answer, _ := r.items(item.Idle).Whole(r.ctx, key)
		entry, _ := answer.Entry() // it is zero after any failure
		s.bytes.Add(int64(len(answer.Body)))
		return entry
	}
	chunks, remembered := r.Memory.Unremembered(key.Path, func() item.Entry { return entryOf(item.StatOf(key.Path)) })
	if !remembered {
		for index := range entryOf(key).Chunks() {
			chunks = append(chunks, item.ChunkOf(key.Path, index))
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.content = append(s.content, chunks...)
}

// isSecuring reports whether f is only for the securing.
func (r *Root) isSecuring(f *fetch) bool {
	s := r.securing.Load()
	if s == nil || f.urgency != item.Idle {
		return false
	}
	_, ok := s.underWay.Load(f.key.Path)
	return ok
}
