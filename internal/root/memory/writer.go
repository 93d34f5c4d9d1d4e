package memory

import (
	"log/slog"
	"sync"
	"time"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
)

const (
	// maxBacklog is how many bytes may wait to be written. Fetching never waits for
	// the memory, so what comes beyond that is left for a later launch to remember.
	maxBacklog = 256 << 20
	// An update ends when nothing has come for restFor, or it has lasted updateFor.
	restFor, updateFor = 2 * time.Second, 20 * time.Second
	// flushFor is how long a job that has ended goes on with its backlog.
	flushFor = time.Second
)

// A lesson is an item that the job has fetched.
type lesson struct {
	key item.Key
	// ordered says that it goes in the order.
	ordered bool
	// entry is zero if only the item's place in the order is to be remembered.
	entry   item.Entry
	content []byte
	// damaged reports whether the job has failed to read a frame.
	damaged func(frame) bool
}

// A writer adds lessons to a memory in the background.
type writer struct {
	spec job.Memory
	// wake has a token when there may be something to do.
	wake chan struct{}

	mu      sync.Mutex // guards the fields below
	backlog []lesson
	bytes   int
	// done is closed when the goroutine that writes has ended. It is nil if none runs.
	done chan struct{}
	// deadline is set by flush, and notBefore by a failure.
	deadline, notBefore time.Time
}

func newWriter(spec job.Memory) *writer { return &writer{spec: spec, wake: make(chan struct{}, 1)} }

func (w *writer) add(l lesson) {
	w.mu.Lock()
	defer w.mu.Unlock()
	resting := time.Now().Before(w.notBefore)
	if resting || w.bytes+len(l.content) > maxBacklog {
		l = lesson{key: l.key, ordered: l.ordered}
	}
	w.backlog, w.bytes = append(w.backlog, l), w.bytes+len(l.content)
	if w.done == nil && !resting {
		w.done = make(chan struct{})
		go w.run()
	}
	w.nudge()
}

func (w *writer) nudge() {
	select {
	case w.wake <- struct{}{}:
	default:
	}
}

func (w *writer) flush() {
	w.mu.Lock()
	done := w.done
	w.deadline = time.Now().Add(flushFor)
	w.nudge()
	w.mu.Unlock()
	if done != nil {
		<-done
	}
}

// run makes updates until the backlog is empty.
func (w *writer) run() {
	for more := true; more; {
		err := w.update()
		w.mu.Lock()
		if err != nil {
			slog.Info("this launch is not being remembered", "file", w.spec.File, "err", err)
			w.notBefore = time.Now().Add(updateFor)
		}
		if more = err == nil && len(w.backlog) > 0 && w.deadline.IsZero(); !more {
			close(w.done)
			for i, l := range w.backlog { // a later update must not find an order without its start
				w.backlog[i] = lesson{key: l.key, ordered: l.ordered}
			}
			w.bytes, w.done = 0, nil
		}
		w.mu.Unlock()
	}
}

func (w *writer) update() error {
	u, err := beginUpdate(w.spec)
	if err != nil {
		return err
	}
	for until := time.Now().Add(updateFor); u.err == nil; {
		l, ok := w.next(until)
		if !ok {
			break
		}
		u.add(l)
	}
	return u.commit()
}

// next waits for a lesson, unless the update should end.
func (w *writer) next(until time.Time) (l lesson, ok bool) {
	for {
		w.mu.Lock()
		flushing := !w.deadline.IsZero()
		if flushing {
			until = w.deadline
		}
		late := time.Now().After(until)
		if ok = len(w.backlog) > 0 && !late; ok {
			l, w.backlog[0] = w.backlog[0], lesson{}
			w.backlog, w.bytes = w.backlog[1:], w.bytes-len(l.content)
		}
		w.mu.Unlock()
		if ok || late || flushing {
			return l, ok
		}
		select {
		case <-w.wake:
		case <-time.After(restFor):
			return l, false
		}
	}
}
