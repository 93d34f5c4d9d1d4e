package remember

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/semaphore"

	"kestrel.example/treecache/internal/image/format"
	"kestrel.example/treecache/internal/image/memory"
	"kestrel.example/treecache/internal/image/pack"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/view"
)

const (
	// A segment ends when nothing has come for a rest, so that a job which is killed later has
	// been remembered. Each rest is twice the last, and none lasts longer than a segment may.
	firstRest, segmentLife = 2 * time.Second, 30 * time.Second
	// finishFor is how long a job that has ended goes on with what waits.
	finishFor = time.Second
	// So many items, of so many bytes, are on their way from the job's caches at a time.
	gatheredAhead, gatheredBytes = 64, 16 << 20
)

var (
	errFull   = errors.New("it may take no more room")
	errBusy   = errors.New("another job is adding to it")
	errHidden = errors.New("its storage does not show how much of your quota is free")
)

// A Cache is the job's items. It must never fetch one a second time for the memory writer.
type Cache interface {
	view.Items
	// Stored is Whole, but leaves a compressed item as it is.
	Stored(context.Context, item.Key) (item.Answer, error)
}

// A Writer adds to a memory in the background. The root tells it what is new, and it takes the content from the job's
// caches, where most of it is compressed already. So it can run on another machine, and spare the root's cores.
type Writer struct {
	spec  *job.Spec
	cache Cache
	// These are the constants of those names, but in tests.
	firstRest, segmentLife, finishFor time.Duration
	// start starts the goroutines that gather and write.
	start   func()
	started atomic.Bool
	waiting chan *task
	// ahead has the bytes of the tasks that are being gathered, or wait to be written.
	ahead *semaphore.Weighted
	// giveUp ends all waiting for content, for good, when a flush has lasted too long or no more can be written.
	giveUp context.CancelFunc
	used   atomic.Pointer[[]string]
	// compressed counts the bytes that no other node had compressed.
	compressed atomic.Int64

	// The rest belongs to the goroutine that writes.
	draft *draft
	store *store
	live  view.Node
	// stopped says why no more content is written.
	stopped error
}

// A task is an item to write or, if flushed is set, a call to commit.
type task struct {
	fetched
	// gathered is closed once content is set, or entry has been cleared for lack of it.
	gathered chan struct{}
	content  pack.Chunk
	flushed  chan struct{}
}

// NewWriter returns the memory writer of spec's memory, which works until ctx ends.
func NewWriter(ctx context.Context, spec *job.Spec, cache Cache) *Writer {
	s := &Writer{spec: spec, cache: cache, firstRest: firstRest, segmentLife: segmentLife, finishFor: finishFor}
	patient, giveUp := context.WithCancel(ctx)
	s.giveUp = giveUp
	s.start = sync.OnceFunc(func() {
		s.waiting, s.ahead = make(chan *task, mostWaiting), semaphore.NewWeighted(gatheredBytes)
		s.started.Store(true)
		gathering := make(chan *task, gatheredAhead)
		go s.gather(ctx, patient, gathering)
		go s.run(ctx, patient, gathering)
	})
	return s
}

// Take takes a batch from a Reader's Send. It waits only if that is from Finish.
func (s *Writer) Take(ctx context.Context, encoded []byte) error {
	b, err := decodeBatch(encoded)
	if err != nil {
		return err
	}
	s.used.Store(&b.used)
	s.start()
	for _, f := range b.items {
		select {
		case s.waiting <- &task{fetched: f, gathered: make(chan struct{})}:
		default:
		}
	}
	if b.flush {
		s.Flush(ctx)
	}
	return nil
}

// Flush writes what is yet to be written, or as much as it can in about a second.
// Without it that happens soon after fetching comes to rest.
func (s *Writer) Flush(ctx context.Context) {
	if !s.started.Load() {
		return
	}
	defer time.AfterFunc(s.finishFor, s.giveUp).Stop()
	flushed := make(chan struct{})
	select {
	case s.waiting <- &task{flushed: flushed}:
	case <-ctx.Done():
	}
	select {
	case <-flushed:
	case <-ctx.Done():
	}
}

// gather passes tasks on in order, and begins to get what each needs.
func (s *Writer) gather(ctx, patient context.Context, gathering chan<- *task) {
	for {
		select {
		case t := <-s.waiting:
			if s.ahead.Acquire(ctx, int64(t.length)) != nil {
				continue
			}
			if t.flushed == nil {
				go s.fill(patient, t)
			}
			gathering <- t
		case <-ctx.Done():
			close(gathering)
			return
		}
	}
}

// fill gets t's content. A later launch remembers what has gone.
func (s *Writer) fill(ctx context.Context, t *task) {
	defer close(t.gathered)
	ctx, cancel := context.WithTimeout(ctx, s.spec.Patience())
	defer cancel()
	err := ctx.Err()
	if err == nil && t.length > 0 {
		var answer item.Answer
		answer, err = s.cache.Stored(ctx, t.key)
		t.content = pack.ChunkOf(answer)
	}
	if err != nil || t.content.Length != t.length {
		t.entry = item.Entry{}
	}
}

// open reads what the memory had at the job's start.
func (s *Writer) open(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, s.spec.Patience())
	defer cancel()
	live, err := view.Live(ctx, s.cache)
	if err != nil {
		return err
	}
	s.live, s.store = live, newStore(s.spec.Memory, memory.Names(ctx, live, s.spec.Memory))
	return ctx.Err()
}

func (s *Writer) run(ctx, patient context.Context, tasks <-chan *task) {
	opened := s.open(ctx) == nil
	rest, due := s.firstRest, time.NewTimer(0)
	due.Stop()
	for {
		select {
		case t, more := <-tasks:
			switch {
			case !more:
				return
			case t.flushed != nil:
				if s.commit(patient); errors.Is(s.stopped, errFull) {
					s.store.dropUnused(*s.used.Load())
				}
				close(t.flushed)
			case opened:
				s.write(t)
				due.Reset(rest)
				if s.draft != nil && time.Since(s.draft.began) > s.segmentLife {
					s.commit(patient)
				}
			}
			s.ahead.Release(int64(t.length))
		case <-due.C:
			s.commit(patient)
			rest = min(2*rest, s.segmentLife)
		}
	}
}

func (s *Writer) write(t *task) {
	<-t.gathered
	if t.entry.Mode == 0 || s.stopped != nil {
		return
	}
	var err error
	if s.draft == nil {
		s.draft, err = newDraft(s.store, s.compress)
	}
	if err == nil {
		err = s.draft.add(t.key, t.entry, t.content)
	}
	s.stop(err)
}

// compress is light on a launch's first bytes, up to a small share of what memories may take. A launch that small
// is bound by its cores, and its bytes cost later ones little. See journal/first-import-cpu.md.
func (s *Writer) compress(raw []byte) ([]byte, format.Block) {
	const lightShare, mostLight = 16, 512 << 20
	if s.compressed.Add(int64(len(raw))) <= min(s.spec.Memory.Size/lightShare, mostLight) {
		return format.CompressLight(raw)
	}
	return format.CompressFast(raw)
}

// commit makes all that has been written part of the memory.
func (s *Writer) commit(ctx context.Context) {
	if s.draft == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, s.segmentLife)
	defer cancel()
	joined, err := s.join(ctx)
	if err == nil {
		err = s.draft.publish(joined)
	}
	s.stop(err)
	s.draft = nil
}

// stop ends the writing of content if err is not nil, and tells the user once. What has
// been written stays only if the memory has merely reached its size.
func (s *Writer) stop(err error) {
	if err == nil {
		return
	}
	var discarded int64
	if s.draft != nil && (!errors.Is(err, errFull) || s.draft.top.children == nil) {
		discarded = s.draft.pack.Size()
		s.draft.discard()
		s.draft = nil
	}
	advice := fmt.Sprintf("set %s to a directory on shared storage that you can write", memory.Variable)
	switch {
	case errors.Is(err, errHidden):
		advice = fmt.Sprintf("every launch reads all of its software from storage; to avoid that, submit the job with \"treecache submit\", "+
			"or set %s to a size that you can spare, such as 8GiB, which is not checked against your quota", memory.SizeVariable)
	case errors.Is(err, errFull):
		advice = fmt.Sprintf("launch memories take at most %s (%s), and leave as much of your quota and of the disk free as they take", humanize.IBytes(uint64(s.store.Size)), memory.SizeVariable)
	case errors.Is(err, syscall.EDQUOT):
		s.store.giveBack(discarded)
		advice = fmt.Sprintf("it has been removed, and launch memories will take half as much unless you set %s", memory.SizeVariable)
	}
	if s.stopped == nil && s.worthAWarning(err) {
		slog.Warn(fmt.Sprintf("the next launch will read more from storage, since the launch memory %q cannot be added to: %v; %s", s.store.Dir, err, advice))
	}
	s.stopped = err
	s.giveUp()
}

// worthAWarning reports whether the user should hear why no more is written.
func (s *Writer) worthAWarning(err error) bool {
	if errors.Is(err, errHidden) {
		// An environment that comes from a snapshot needs no memory.
		isSaved := func(e job.Environment) bool { return s.spec.Saved(e.Real) }
		return len(s.spec.FrozenEnvironment) == 0 && !slices.ContainsFunc(s.spec.Environments, isSaved)
	}
	return !errors.Is(err, errBusy)
}
