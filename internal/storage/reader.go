package storage

import (
	"context"
	"errors"
	"fmt"
	"path"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/sys/timed"
)

const (
	// defaultPatience is how long a call is retried after its first failure.
	defaultPatience = 10 * time.Second
	firstBackoff    = 5 * time.Millisecond
	longestBackoff  = 500 * time.Millisecond
)

// ErrNothingRead is wrapped by a passing failure for which storage delivered no
// content or names. It need not count as a fetch, unless it wraps ErrUnanswered too.
var ErrNothingRead = errors.New("nothing was read")

// ErrUnanswered is wrapped by the failure of a request for content, names or a miss. Storage may have served it, and its reply been lost.
var ErrUnanswered = errors.New("storage may have sent it")

// ServedNothing reports whether a failure surely need not count as a fetch.
func ServedNothing(err error) bool {
	return errors.Is(err, ErrNothingRead) && !errors.Is(err, ErrUnanswered)
}

// ErrUnvalidated is wrapped by a passing failure for which storage delivered something, and then
// showed that it had, or may have, lost track of the path. Another fetch may succeed at once.
var ErrUnvalidated = errors.New("what it gave could not be proved")

// A Config describes the snapshot that a Reader serves.
type Config struct {
	// Instant is the snapshot's time, and Pinned what was read of storage just then.
	// Both come from Planner.Take.
	Instant time.Time
	Pinned  []byte
	// Skew bounds the difference between any two clocks that matter.
	Skew time.Duration
	// Deadline is the job's. One that is longer than usual is spent on retries.
	Deadline time.Duration
	// MaxFetches, if set, is the job's. Only a Planner needs it, since a root has the ledger.
	MaxFetches int
	// OpsPerSecond is the most storage operations a second, or 0 for no limit.
	OpsPerSecond int
	// ManyMachines says that another machine may become the root, so this
	// one's own file systems are refused.
	ManyMachines bool
	// Timed, if set, is told how long each fresh stat of shared storage took, with
	// any wait for the budget, and on which mount.
	Timed func(point string, took time.Duration)
	// Checked are files whose readers verify each byte, so that no other tree's can pass for theirs.
	Checked []string
	// TestsLocks has the read of a file's last bytes refused with EWOULDBLOCK while a writer has the file locked.
	TestsLocks bool
	// Removals, if set, is shared with the job's earlier and later Readers.
	Removals Removals
}

// A Reader reads storage and validates what it read. It is safe for concurrent use.
type Reader struct {
	config   Config
	patience time.Duration
	user     user
	budget   *rate.Limiter
	mounts   *mountWatch
	handles  *handleCache
	pinned   pinned
	underway underway
	doubts   doubts
	// Calls take turns at walking to one path, and at each step of any walk.
	opening, stepping singleflight.Group
	// pinning marks a Planner's Reader, for which all that is there now is old.
	pinning bool
	// Such a one counts its fetches in tally, and begins no call for an item that has had mostFetches.
	tally       *tally
	mostFetches int

	calls, bytes atomic.Int64
}

// NewReader returns a Reader, without touching storage.
func NewReader(config Config) *Reader {
	pinned := decodePinned(config.Pinned)
	r := &Reader{
		config:   config,
		patience: max(defaultPatience, config.Deadline-2*defaultPatience),
		user:     currentUser(),
		budget:   rate.NewLimiter(rate.Inf, 0),
		mounts:   watchMounts(pinned.description),
		handles:  newHandleCache(),
		pinned:   pinned,
		doubts:   doubts{byWay: map[Way]doubt{}},
	}
	if config.Removals == nil {
		r.config.Removals = new(ownRemovals)
	}
	if config.OpsPerSecond > 0 {
		r.budget = rate.NewLimiter(rate.Limit(config.OpsPerSecond), 1+config.OpsPerSecond/100)
	}
	return r
}

// Counts returns how many lookups, stats, reads and pages of names r has asked
// of storage, and how many bytes of content it got.
func (r *Reader) Counts() (calls, bytes int64) { return r.calls.Load(), r.bytes.Load() }

// Close releases r's descriptors. Calls in progress release theirs as they end.
func (r *Reader) Close() error {
	r.handles.close()
	return r.mounts.close()
}

// A call is one use of a Reader's exported methods.
type call struct {
	*Reader
	ctx  context.Context
	what item.Key
	// began is before its first attempt.
	began time.Time
	// delivered says that storage has given content, names or a miss.
	delivered bool
	// unanswered says that a request for those has failed, and has not been made again.
	unanswered bool
	// void says that storage has since lost the inode, so those may have been another's.
	void bool
	// received counts the bytes of content that it has read by itself.
	received int
	// way is that of the latest attempt's answer, and is checked once the attempt has released its descriptors.
	way Way
	// prepaid counts the operations that the budget has allowed already.
	prepaid  int
	backoff  time.Duration
	paused   time.Duration // the sum of its backoffs
	giveUp   time.Time     // zero until the first failure
	progress progress
}

type beforeRetry struct{}

// BeforeRetry has calls under the returned context run f before they try again, if storage has
// delivered nothing so far, or may have served what is to be asked again. If f fails, so does the call.
func BeforeRetry(ctx context.Context, f func(mayHaveServed bool) error) context.Context {
	return context.WithValue(ctx, beforeRetry{}, f)
}

// A hopeless failure is not worth another attempt in this call. It is still no refusal,
// so a later call may try again.
type hopeless struct{ error }

func (h hopeless) Unwrap() error { return h.error }

// run waits for the snapshot's instant to pass on every clock, and then repeats
// attempt until it succeeds or is refused, or patience runs out. Attempts keep
// what storage has delivered, so only the steps that failed cost anything again.
func (c *call) run(what item.Key, attempt func() error) error {
	if !path.IsAbs(what.Path) || path.Clean(what.Path) != what.Path {
		return fmt.Errorf("%q is not an absolute, clean path; %w", what.Path, ErrNothingRead)
	}
	makeRoomToBlock()
	c.what = what
	var err error
	retry := c.tallied
	if !c.pinning {
		retry = c.retry
		err = AwaitClock(c.ctx, c.config.Instant.Add(c.config.Skew))
	}
	if err == nil {
		defer c.underway.enter(&c.progress, what)()
		c.began = time.Now()
		err = retry(c.withWay(attempt))
	}
	if err == nil || item.IsRefusal(err) {
		c.underway.succeeded(what)
	}
	if refusal, ok := errors.AsType[*item.Refusal](err); ok {
		return refusal
	}
	if err == nil {
		return nil
	}
	// Storage's own errno stays text, so that nobody takes it for an answer.
	if errors.Is(err, ErrUnvalidated) {
		return fmt.Errorf("cannot read %v from storage: %w", what, ErrUnvalidated)
	}
	err = fmt.Errorf("cannot read %v from storage: %s", what, err.Error())
	if cause := c.ctx.Err(); cause != nil {
		err = fmt.Errorf("%w (%w)", err, cause)
	}
	if !c.delivered {
		err = fmt.Errorf("%w; %w", err, ErrNothingRead)
	}
	if c.unanswered {
		err = fmt.Errorf("%w, though %w", err, ErrUnanswered)
	}
	return err
}

func (c *call) retry(attempt func() error) error {
	for {
		c.progress.table.Store(c.mounts.latest.Load())
		err := attempt()
		c.void = c.void || c.delivered && isGone(err)
		if err == nil || item.IsRefusal(err) || errors.As(err, new(hopeless)) || !c.backOff(err) {
			return err
		}
		if refused := c.leaveToRetry(); refused != nil {
			return fmt.Errorf("%w, and %w", err, refused)
		}
	}
}

// leaveToRetry runs the function of BeforeRetry, if that is due.
func (c *call) leaveToRetry() error {
	before, ok := c.ctx.Value(beforeRetry{}).(func(bool) error)
	if c.pinning {
		before, ok = c.tallyRetry, true
	}
	if !ok || c.delivered && !c.unanswered {
		return nil
	}
	err := before(c.unanswered)
	c.unanswered = c.unanswered && err != nil
	return err
}

// noteFailedFetch is told how a request for content, names or a miss has failed. A denial, or word that the inode is gone, is a reply.
func (c *call) noteFailedFetch(err error) { c.unanswered = !isDenial(err) && !isGone(err) }

// stillHolds is called before an attempt uses or adds to what earlier ones were given. If that
// is void the call ends, since to ask again would be a second fetch under one grant.
func (c *call) stillHolds() error {
	if c.void {
		return hopeless{ErrUnvalidated}
	}
	return nil
}

// backOff waits after a failure, and reports whether to try again. A denial may be this machine's alone, which no
// other node can show while storage stalls. So its patience is spent only by pauses, until twice that time has passed.
func (c *call) backOff(failure error) bool {
	if c.giveUp.IsZero() {
		c.giveUp = time.Now().Add(c.patience)
	}
	end := c.giveUp
	if errors.Is(failure, errUnexplained) && c.paused < c.patience {
		end = end.Add(c.patience)
	} else if isOutage(failure) {
		end = end.Add(max(c.config.Deadline*3/5-c.patience, 0)) // a wait for the next fetch may come first, and the rank must still hear the cause
	}
	c.backoff = min(max(2*c.backoff, firstBackoff), longestBackoff)
	c.paused += c.backoff
	return time.Now().Before(end) && timed.Sleep(c.ctx, c.backoff) == nil
}

// isOutage reports whether storage has failed an operation in a way that says nothing of the file.
func isOutage(failure error) bool {
	op, ok := errors.AsType[*opError](failure)
	return ok && !isDenial(op.err) && !isGone(op.err)
}

// spend waits until the budget allows one more storage operation.
func (c *call) spend() error {
	if err := c.prepay(1); err != nil {
		return err
	}
	c.prepaid--
	c.calls.Add(1)
	if c.giveUp.IsZero() {
		c.progress.steps.Add(1)
	}
	return nil
}

// prepay waits until the budget allows so many operations with no wait between them.
func (c *call) prepay(operations int) error {
	for ; c.prepaid < operations; c.prepaid++ {
		if err := c.budget.Wait(c.ctx); err != nil {
			return hopeless{err}
		}
	}
	return nil
}

// prepayValidation is called before storage is asked what dir lacks. Where a descriptor may lead
// elsewhere for a while, that whole while must not fit between the answer and its stat.
func (c *call) prepayValidation(dir *handle) error {
	if !dir.mount.goesByPaths() {
		return nil
	}
	return c.prepay(2)
}
