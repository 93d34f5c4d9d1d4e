package view

import (
	"path"
	"sync"
	"sync/atomic"
	"syscall"

	"kestrel.example/treecache/internal/item"
)

const (
	// fullPipeline is how many items on their way keep a node's link busy. Guesses
	// beyond that would only delay the file that is being read.
	fullPipeline = 56
	// longRun is how much of a first file must be read before its end is prepared for.
	longRun = 16 << 20
	// filesAhead is how many files' attributes are asked for together.
	filesAhead = 16
)

// A tour is a node's way through the large files of one directory. The trees
// would run dry at the end of each, so it guesses which comes next: those after
// it by name that are of its kind and not yet read. A wrong guess keeps the link
// just as busy, and costs nothing if the file is read while it is still cached.
// A tour does no I/O, and is safe for concurrent use.
type tour struct {
	budget int64
	// readers counts the reads under way in files that have been asked for to their ends.
	readers atomic.Int32
	// guessing is held by the one goroutine that acts on the guesses.
	guessing sync.Mutex

	mu     sync.Mutex // guards the fields below
	stops  map[string]stop
	unread int64 // the sum of the stops' guessed
	earned int64 // see credit
	// current is the file that was begun last. Its size is 0 once it is finished.
	current     string
	currentSize int64
}

// A stop is what a tour knows of one file.
type stop struct {
	guessed int64 // bytes from its start that are fetched and not yet read
	done    bool  // it has been begun, or enough of it is fetched
}

// newTour returns a tour that has at most budget bytes fetched and unread. So
// many bytes of its first file have been read.
func newTour(budget int64, first string, read int64) *tour {
	return &tour{budget: budget, stops: map[string]stop{first: {done: true}}, earned: read, current: first}
}

// credit returns how many more bytes the files have that were read whole than
// those that were left unfinished, as libraries are. A nil tour has none.
func (t *tour) credit() int64 {
	if t == nil {
		return 0
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return max(t.earned, 0)
}

// begin notes that a file is being read from its start.
func (t *tour) begin(name string, size int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.unread -= t.stops[name].guessed
	t.stops[name] = stop{done: true}
	t.earned -= t.currentSize
	t.current, t.currentSize = name, size
}

// finish notes that a file has been read whole.
func (t *tour) finish(name string, size int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.earned += size; name == t.current {
		t.currentSize = 0
	} else {
		t.earned += size // begin took it for unfinished
	}
}

// room is how many more chunks may be guessed. As with a stream, the use bounds
// the waste. The caller holds t.mu.
func (t *tour) room() int64 {
	return max(min(t.budget, growth*t.earned)-t.unread, 0) / item.ChunkSize
}

func (t *tour) hasRoom() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.room() > 0
}

// after returns the files that are likeliest to follow name.
func (t *tour) after(name string, listing item.Listing) (names []string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	at, _ := listing.Index(name)
	for i := 1; i < len(listing) && len(names) < filesAhead; i++ {
		row := listing[(at+i)%len(listing)]
		if row.Type != syscall.DT_DIR && path.Ext(row.Name) == path.Ext(name) && !t.stops[row.Name].done {
			names = append(names, row.Name)
		}
	}
	return names
}

// guess returns the range to fetch, of at most so many chunks, of a file that after returned.
func (t *tour) guess(name string, size, chunks int64) (from, to int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	s, enough := t.stops[name], min(size, maxWindow)
	if s.done {
		return 0, 0
	}
	from, to = s.guessed, min(s.guessed+min(chunks, t.room())*item.ChunkSize, enough)
	t.stops[name] = stop{guessed: to, done: to == enough}
	t.unread += to - from
	return from, to
}
