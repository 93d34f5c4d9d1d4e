package control

import (
	"context"
	"errors"
	"io"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// width is how many hosts one calls, if they answer. mostCalls is how many it has on the line if they do not.
	width, mostCalls = 16, 256
	// adoptAfter is how long a host has to take a call, before its caller also calls the hosts below it.
	adoptAfter = 500 * time.Millisecond
	// askTime bounds a question to any number of hosts. Each level of the tree keeps hopTime of it, to pass the answers on.
	askTime, hopTime = 8 * time.Second, 250 * time.Millisecond
	// glanceTime is enough for a host that is up to refuse a call.
	glanceTime = 3 * hopTime
)

// A Conn carries values between two processes that have proved the job's key.
type Conn interface {
	Send(value any) error
	Receive(value any, limit time.Duration) error
	Close() error
}

// A Tree puts a question to many hosts. Each passes it on to a few, and merges their answers with its own.
// A host that does not take the call is passed over. A Tree is safe for concurrent use.
type Tree struct {
	// Dial calls the host at a place, which must pass the call to its own tree's Serve. It gives up within a few seconds.
	Dial func(ctx context.Context, place int) (Conn, error)

	// The launcher needs none of the rest.

	// Hosts counts the job's, and Own is this one's place.
	Hosts, Own int
	// State returns this host's, in answer to a Barrier and RefuseRanks. End carries out the launcher's last orders.
	State func(Orders) State
	End   func(Ending)
	// Take is given the orders that Tell brings, before State is.
	Take func(Orders)
	// HasRanks reports whether any process here needs the cache.
	HasRanks func() bool

	// See Linger.
	standing atomic.Int32
	over     atomic.Bool
}

// A question is for the hosts at Places, which need not include the one that it is sent To.
type question struct {
	To          int
	Places      []int
	Barrier     uint64
	RefuseRanks bool
	End         Ending
	Within      time.Duration
	// Orders, if set, is their whole Line.
	Orders string
	// Dismissed says that the host which asks has had its last orders.
	Dismissed bool
}

// An Answer is what a host has said, or else what has been found out about it.
type Answer struct {
	Presence Presence
	State    State
	Standing standing
}

// Ask gives o's Barrier, RefuseRanks and End to the hosts at places, by way of a few of those at heads. So it is
// a host that finds another to be down, and not the launcher, which may have no route to any.
func (t *Tree) Ask(heads, places []int, o Orders) map[int]Answer {
	return t.ask(heads, places, o.asked(askTime))
}

// Tell is Ask that gives the hosts all of o, and always has their states sent back.
func (t *Tree) Tell(heads, places []int, o Orders) map[int]Answer {
	q := o.asked(askTime)
	q.Orders = o.Line()
	return t.ask(heads, places, q)
}

func (o Orders) asked(within time.Duration) question {
	return question{Barrier: o.Barrier, RefuseRanks: o.RefuseRanks, End: o.End, Within: within}
}

// Glance is Ask for hosts that are expected to be silent. Those that are come back Unknown.
func (t *Tree) Glance(heads, places []int, o Orders) map[int]Answer {
	return t.ask(heads, places, o.asked(glanceTime))
}

func (t *Tree) ask(heads, places []int, q question) map[int]Answer {
	g, cancel := t.newGathering(context.Background(), q)
	defer cancel()
	var calls sync.WaitGroup
	for i, branch := range split(places, min(len(heads), width)) {
		calls.Go(func() {
			if c, err := t.Dial(g.ctx, heads[i]); err == nil {
				_ = g.put(c, heads[i], branch) // or else those hosts are Unknown
			}
		})
	}
	calls.Wait()
	return g.answers
}

// Serve answers the question that c brings.
func (t *Tree) Serve(c Conn) {
	var q question
	if c.Receive(&q, askTime) != nil || q.To != t.Own { // hosts that share a machine may have each other's usual port
		return
	}
	answers, isAsked := t.gather(context.Background(), q), slices.Contains(q.Places, t.Own)
	if isAsked && q.End == ifIdle { // before the host that says so can have left
		t.over.Store(true)
	}
	_ = c.Send(answers) // or else the caller asks elsewhere
	if isAsked && q.End != ifIdle && q.End != "" {
		t.End(q.End)
	}
}

// gather returns the answers to q.
func (t *Tree) gather(ctx context.Context, q question) map[int]Answer {
	g, cancel := t.newGathering(ctx, q)
	defer cancel()
	if slices.Contains(q.Places, t.Own) {
		own := Answer{Presence: Present, Standing: standing(t.standing.Load())}
		if q.Dismissed && own.Standing == attended && t.HasRanks() { // it may have been cut off when those were given
			own.Standing = busy
		}
		o, isTold := ParseOrders(q.Orders)
		if isTold {
			t.Take(o)
		}
		if q.Barrier > 0 || isTold {
			own.State = t.State(Orders{Barrier: q.Barrier, RefuseRanks: q.RefuseRanks})
		}
		g.answers[t.Own] = own
	}
	g.spread(slices.DeleteFunc(slices.Clone(q.Places), func(place int) bool { return place == t.Own }))
	return g.answers
}

// A gathering is one host's part in a question.
type gathering struct {
	tree     *Tree
	ctx      context.Context
	question question
	// calls has a value for each that is open.
	calls chan struct{}

	mu      sync.Mutex // guards answers
	answers map[int]Answer
}

func (t *Tree) newGathering(ctx context.Context, q question) (*gathering, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(ctx, q.Within)
	return &gathering{tree: t, ctx: ctx, question: q, calls: make(chan struct{}, mostCalls), answers: map[int]Answer{}}, cancel
}

// split returns up to so many branches of about one size.
func split(places []int, branches int) [][]int {
	if len(places) == 0 {
		return nil
	}
	return slices.Collect(slices.Chunk(places, (len(places)+branches-1)/branches))
}

func (g *gathering) spread(places []int) {
	var reaching sync.WaitGroup
	for _, branch := range split(places, width) {
		reaching.Go(func() { g.reach(branch) })
	}
	reaching.Wait()
}

// reach asks the hosts of a branch by way of its first, or else without it.
func (g *gathering) reach(branch []int) {
	head, adopted := branch[0], make(chan struct{})
	adopt := func() {
		defer close(adopted)
		g.spread(branch[1:])
	}
	g.calls <- struct{}{}
	early := time.AfterFunc(adoptAfter, adopt)
	c, err := g.tree.Dial(g.ctx, head)
	asked, isPrompt := branch[:1], early.Stop()
	if isPrompt {
		asked = branch
	}
	if err == nil {
		err = g.put(c, head, asked)
	}
	<-g.calls
	if err != nil && g.ctx.Err() == nil {
		g.note(map[int]Answer{head: {Presence: presenceAfter(err)}})
	}
	if !isPrompt {
		<-adopted
	} else if err != nil {
		adopt()
	}
}

// put asks the host at the other end of c about places.
func (g *gathering) put(c Conn, to int, places []int) error {
	defer c.Close()
	deadline, _ := g.ctx.Deadline()
	q := g.question
	q.To, q.Places, q.Within = to, places, time.Until(deadline)-hopTime
	if err := c.Send(q); err != nil {
		return err
	}
	var answers map[int]Answer
	err := c.Receive(&answers, time.Until(deadline))
	g.note(answers)
	return err
}

func (g *gathering) note(answers map[int]Answer) {
	g.mu.Lock()
	defer g.mu.Unlock()
	maps.Copy(g.answers, answers)
}

// presenceAfter returns what a failed call shows.
func presenceAfter(err error) Presence {
	_, hasNoAddress := errors.AsType[*net.DNSError](err)
	failed, isNetwork := errors.AsType[*net.OpError](err)
	switch {
	case hasNoAddress:
		return Unknown
	case errors.Is(err, syscall.ECONNREFUSED), errors.Is(err, syscall.ECONNRESET), errors.Is(err, io.EOF):
		return Gone
	case !isNetwork || failed.Op != "dial":
		return Stalled
	case failed.Timeout(), errors.Is(err, syscall.EHOSTUNREACH), errors.Is(err, syscall.ENETUNREACH):
		return Down
	default: // this host may be out of files
		return Unknown
	}
}
