package mount

import (
	"maps"
	"regexp"
	"sync"
	"sync/atomic"
	"time"
)

// importers recognises Python as it tries a directory that a program has put on
// sys.path, where neither a listing nor the environment says that it is one.
//
// Python first takes each entry for a place in a zip file. So when its stat fails,
// Python stats the parent, and then the entry again. A program that only retries does
// not. The parent's stat is seen because the kernel may keep no attributes of a
// directory that is watched.
type importers struct {
	active atomic.Bool // tries is not empty

	mu    sync.Mutex      // guards tries
	tries map[uint32]*try // by thread
}

// A try is a thread's latest failed lookup.
type try struct {
	question
	failed time.Time
	// looks counts the requests for the directory's attributes since then.
	looks     int
	importing bool
}

const (
	// importLooks are one for the parent's stat, and one for the walk through it.
	importLooks = 2
	// watchTime outlasts the wait of the next lookup.
	watchTime = time.Minute
)

var (
	pythons  = regexp.MustCompile(`(?m)/(lib)?python[^/]*$`)
	fileLike = regexp.MustCompile(`.\.[[:alpha:]]\w*$`)
	archives = regexp.MustCompile(`\.(egg|zip|whl)$`)
)

// failed notes a failed lookup in dir, and reports whether it is part of an import.
func (m *importers) failed(thread uint32, dir *inode, q question) bool {
	python := pythons.MatchString(about(thread, "maps"))
	m.mu.Lock()
	defer m.mu.Unlock()
	last := m.tries[thread]
	_, below := dir.node.(*placeholder)
	switch {
	case last != nil && (last.question == q && last.looks == importLooks || last.importing && (last.question == q || below)):
		last.importing, last.failed = true, time.Now()
		return true
	case python && (!fileLike.MatchString(q.name) || archives.MatchString(q.name)):
		m.tries[thread] = &try{question: q, failed: time.Now()}
		m.active.Store(true)
	default:
		delete(m.tries, thread)
	}
	return false
}

// told ends a thread's import, which has got its error.
func (m *importers) told(thread uint32) {
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.tries, thread)
}

// watches reports whether the kernel must ask for a directory's attributes at each
// use. asker is the thread that does so now, or 0.
func (m *importers) watches(dir uint64, asker uint32) (watched bool) {
	if !m.active.Load() {
		return false
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	maps.DeleteFunc(m.tries, func(_ uint32, t *try) bool { return time.Since(t.failed) > watchTime })
	m.active.Store(len(m.tries) > 0)
	for thread, t := range m.tries {
		if t.inode == dir {
			if watched = true; thread == asker {
				t.looks++
			}
		}
	}
	return watched
}

// attrValid returns for how many seconds the kernel may keep an inode's attributes.
func (m *importers) attrValid(id uint64, asker uint32) uint64 {
	if m.watches(id, asker) {
		return 0
	}
	return forever
}
