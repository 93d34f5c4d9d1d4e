package root

import (
	"container/list"
	"context"
	"slices"
	"time"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/ledger"
	"kestrel.example/treecache/internal/storage"
)

// This file is a fetch's way through the queue. Those of one urgency go in order of arrival, but reads of one file together.

const (
	// batchSize is how many reads of one file may be admitted in a row.
	batchSize = storage.BusyGroup
	// mergeWait is how long a chunk that no rank waits for may wait for the rest of its request.
	mergeWait = 2 * time.Millisecond
	// mostLead leaves some of the ledger's reservations to other lines.
	mostLead = ledger.MaxReserved * 3 / 4
)

// A resource is what a fetch mainly takes from storage. Each has its own lines, so that slow reads leave no operations unused.
type resource uint8

const (
	operations resource = iota // an entry or a listing
	bandwidth                  // a chunk or a piece
	resources
)

func resourceOf(key item.Key) resource {
	if isRange(key) {
		return bandwidth
	}
	return operations
}

// A request is a range of a file, of several chunks, that storage prefers to give at once.
type request struct {
	file           string
	number, chunks uint32
}

// A stage is how far a turn has come.
type stage uint8

const (
	waiting stage = iota
	atStorage
	answered
	left
)

// A turn is one fetch in the queue. It is a storage.Turn.
type turn struct {
	key     item.Key
	urgency item.Urgency
	// needsNoReplica lets it pass while replicas are behind.
	needsNoReplica bool
	// request is zero unless the fetch may be merged with others.
	request request
	// prepare is run as a task of its own if the fetch has to wait, about early enough to end before it is admitted.
	prepare func()

	queue *queue
	fs    *fileSystem
	wake  func()
	// The queue's lock guards the rest.
	stage              stage
	joined, admitted   time.Time
	place, placeInFile *list.Element
	part               *storage.Part
	// plugged says that mergeWait has yet to pass.
	plugged bool
	// hasCall says that it counts in its file system's calls. Of a merged read, only one part does.
	hasCall bool
	// hung says that it has been taken out of its windows.
	hung bool
}

// awaitTurn waits until f is admitted to storage.
func (r *Root) awaitTurn(ctx context.Context, f *fetch) error {
	f.turn = &turn{key: f.key, urgency: r.priority(f), needsNoReplica: r.checkOf(f.key) != nil, prepare: func() { r.reserve(f) }}
	// A request that fails costs each of its chunks a fetch.
	if f.key.Kind == item.KindChunk {
		if chunks := r.Storage.ChunksPerRequest(f.key.Path); chunks > 1 && r.hasSpareFetch(f) {
			f.turn.request = request{f.key.Path, f.key.Index / chunks, chunks}
		}
	}
	return r.queue.enter(ctx, r.Storage.MountOf(f.key.Path), f.turn)
}

func (t *turn) Part() *storage.Part { return t.part }

func (t *turn) IsUrgent() bool { return t.urgency == item.Demand }

func (t *turn) IsBusy() bool {
	t.queue.mu.Lock()
	defer t.queue.mu.Unlock()
	return t.fs.calls.IsQueueing()
}

func (t *turn) ReadEnded() { t.queue.change(t.endCall) }

func (t *turn) OthersFollow() bool {
	t.queue.mu.Lock()
	defer t.queue.mu.Unlock()
	return t.fs.reading[t.key.Path] > 0
}

// endCall leaves t its place among the most calls that are allowed, since a read has yet to be validated.
func (t *turn) endCall(now time.Time) {
	if t.stage != atStorage {
		return
	}
	if t.stage = answered; !t.hung {
		t.quitOut()
		if t.hasCall {
			t.fs.calls.End(1, now)
			t.fs.calls.AddAside(1)
			t.fs.spare.End(1, now)
		}
	}
	for old := first(&t.fs.out); old != nil && t.admitted.Sub(old.admitted) >= max(hangTime, t.fs.calls.UsualWait()); old = first(&t.fs.out) {
		old.setAside()
	}
	if isRange(t.key) {
		t.fs.reads.Observe(now.Sub(t.admitted), now)
		if t.fs.reading[t.key.Path]--; t.fs.reading[t.key.Path] == 0 {
			delete(t.fs.reading, t.key.Path)
		}
	}
}

func (t *turn) quitOut() {
	if t.fs.out.Remove(t.place); t.IsUrgent() {
		t.fs.demands--
	}
}

// setAside is for a call that hangs while storage answers others. It is no load, and must not keep them out.
func (t *turn) setAside() {
	t.quitOut()
	if t.hung = true; t.hasCall {
		t.fs.calls.Abandon(1)
		t.fs.calls.AddAside(1)
		t.fs.spare.Abandon(1)
	}
	if isRange(t.key) {
		t.fs.reads.Abandon(1)
		t.fs.reads.AddAside(1)
	}
}

// leave ends a turn that has been admitted. It may be called again.
func (t *turn) leave() {
	t.part.Withdraw()
	t.queue.change(func(now time.Time) {
		if t.endCall(now); t.stage != answered {
			return
		}
		if t.stage = left; t.hasCall {
			t.fs.calls.AddAside(-1)
		}
		if isRange(t.key) && t.hung {
			t.fs.reads.AddAside(-1)
		} else if isRange(t.key) {
			t.fs.reads.End(1, now)
		}
	})
}

// A line is the turns of one urgency and resource that wait.
type line struct {
	list.List // of *turn
	// ranges holds those that are for ranges again, by file.
	ranges map[string]*list.List
	// passed counts those that have left it. lead is how many at the front prepare for that.
	passed int
	lead   float64
}

// first returns the turn at the front of a list, which may be nil, or nil.
func first(turns *list.List) *turn {
	if turns == nil || turns.Len() == 0 {
		return nil
	}
	return turns.Front().Value.(*turn)
}

func (t *turn) line() *line { return &t.fs.waiting[t.urgency][resourceOf(t.key)] }

// join puts t at the end of its line.
func (t *turn) join() {
	l := t.line()
	t.place = l.PushBack(t)
	if file := t.key.Path; isRange(t.key) {
		if l.ranges == nil {
			l.ranges = map[string]*list.List{}
		}
		if l.ranges[file] == nil {
			l.ranges[file] = list.New()
		}
		t.placeInFile = l.ranges[file].PushBack(t)
	}
	if t.request != (request{}) {
		t.fs.mergeable[t.request] = append(t.fs.mergeable[t.request], t)
		t.plugged = true
		t.queue.scheduler.After(mergeWait, func() { t.queue.change(func(time.Time) { t.plugged = false }) })
	}
}

func (t *turn) awaitsRestOfRequest() bool {
	return t.plugged && t.urgency != item.Demand && len(t.fs.mergeable[t.request]) < int(t.request.chunks)
}

// quit ends t's wait.
func (t *turn) quit() {
	l, file := t.line(), t.key.Path
	l.Remove(t.place)
	if l.passed++; isRange(t.key) {
		if l.ranges[file].Remove(t.placeInFile); l.ranges[file].Len() == 0 {
			delete(l.ranges, file)
		}
	}
	if t.fs.mergeable[t.request] = slices.DeleteFunc(t.fs.mergeable[t.request], func(other *turn) bool { return other == t }); len(t.fs.mergeable[t.request]) == 0 {
		delete(t.fs.mergeable, t.request)
	}
}

// A batch is a file whose waiting reads pass those of other files, so that one stat validates them all.
type batch struct {
	file string
	// left is how many more may.
	left int
}

// batched returns the turns of l that belong to the current batch, or nil.
func (fs *fileSystem) batched(l *line) *list.List {
	if fs.batch.left == 0 {
		return nil
	}
	return l.ranges[fs.batch.file]
}

// noteRead is told of each read that is admitted. One that has company begins a new batch.
func (fs *fileSystem) noteRead(t *turn) {
	switch file := t.key.Path; {
	case fs.batch.file == file && fs.batch.left > 0:
		fs.batch.left--
	case fs.waiting[item.Ahead][bandwidth].ranges[file] != nil, t.line().ranges[file] != nil:
		fs.batch = batch{file, batchSize - 1}
	}
}

// yields reports whether a demand is to let the batch go on, which has only reads ahead left. Ranks that stream from
// busy storage all wait all the time, so their demands would otherwise be validated one by one. It does so only for a moment,
// and only if reads ahead wait in its own file too, which will then follow it.
func (q *queue) yields(t *turn, now time.Time) bool {
	ahead := &t.fs.waiting[item.Ahead][bandwidth]
	next := first(t.fs.batched(ahead))
	return t.urgency == item.Demand && isRange(t.key) && ahead.ranges[t.key.Path] != nil && now.Sub(t.joined) < turnTimeout/2 &&
		next != nil && next.key.Path != t.key.Path && q.replicasHaveRoom(next)
}

// prepareFront starts the preparations at the front of some of l's turns, which may be nil. By Little's law, as many must be under
// way as get their turn while one runs. The lead is twice the most that has lately been seen.
func (q *queue) prepareFront(l *line, turns *list.List) {
	const decay = 0.99
	if turns == nil {
		return
	}
	// While replicas are behind, storage has time to spare, and more grants would only be lost with the root.
	full := min(float64(q.unkept.Used())/float64(q.unkept.Size()), 1)
	lead := int(l.lead * (1 - full*full))
	for place, n := turns.Front(), 0; place != nil && n <= lead; place, n = place.Next(), n+1 {
		t := place.Value.(*turn)
		prepare, before := t.prepare, l.passed
		if prepare == nil {
			continue
		}
		t.prepare = nil
		q.scheduler.After(0, func() {
			prepare()
			q.mu.Lock()
			defer q.mu.Unlock()
			l.lead = min(max(2*float64(l.passed-before), l.lead*decay), mostLead)
		})
	}
}
