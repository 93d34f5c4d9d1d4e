// Package contact is an agent's end of package control. It sends the host's state to the launcher, and carries out the orders.
package contact

import (
	"bufio"
	"cmp"
	"context"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"kestrel.example/treecache/internal/control"
	"kestrel.example/treecache/internal/control/runs"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/site/rpc"
	"kestrel.example/treecache/internal/supervisor"
)

// Socket is in an agent's directory, and takes further streams from the launcher.
const Socket = "rejoin.socket"

// Config is what a Contact needs from the start.
type Config struct {
	Dir, Host string
	// Output belongs to the stream by which the agent was started. It is also used when there is no stream.
	Output io.Writer
	// StateMark begins each line that has a state.
	StateMark string
	// Other is given each line that has no orders.
	Other func(line string)
	// Finish is called for control.AfterLeftovers.
	Finish func()
}

// A Role is what a Contact learns from the job's description.
type Role struct {
	// Place is the host's in the job.
	Place int
	// MayDoubt says that only wrapped ranks see what is in place.
	MayDoubt bool
	// Batch, if set, is the job to end for an error that no command can report.
	Batch *rpc.Job
}

// A Contact is safe for concurrent use.
type Contact struct {
	Config
	// Role must be set before the nodes start, and Nodes once they have.
	Role
	Nodes atomic.Pointer[supervisor.Host]
	// Stopped ends at control.Now. Alone ends at any last orders, and when the agent first has no stream.
	Stopped, Alone context.Context

	stop, abandon context.CancelFunc
	dismissed     atomic.Bool
	// wasSound says that the mount was there at control.Now, so that its end is no loss.
	wasSound atomic.Bool
	// missedBeats counts the seconds since the last line, once the agent has had SIGTERM.
	missedBeats atomic.Int32
	// local has the runs on this host, unless the launcher is here too.
	local            runs.Book
	toFile           chan string
	ending, counting sync.Once

	// writing is held for each write to a stream, and guards stage and untold. It is taken before mu.
	writing sync.Mutex
	// stage is the last line of Say.
	stage string
	// untold says that a write has failed.
	untold bool

	mu sync.Mutex // guards the rest
	// The slices of state are replaced, and never changed.
	state  control.State
	orders control.Orders
	// streams are the outputs of those that are open. The last is used.
	streams []io.Writer
	told    toldErrors
}

// New returns one that can already Say.
func New(config Config) *Contact {
	c := &Contact{Config: config, toFile: make(chan string, fileBacklog), streams: []io.Writer{config.Output}, told: toldErrors{}}
	c.Stopped, c.stop = context.WithCancel(context.Background())
	c.Alone, c.abandon = context.WithCancel(c.Stopped)
	c.expectBeats()
	return c
}

// Open begins to follow input, and any stream that comes later. The agent's directory must be claimed.
func (c *Contact) Open(input io.Reader) error {
	listener, err := job.ListenIn(c.Dir, Socket)
	if err := cmp.Or(err, c.openFile(), c.local.Serve(c.Dir, c)); err != nil {
		return err
	}
	go func() {
		for stream, err := listener.Accept(); err == nil; stream, err = listener.Accept() {
			go c.attach(stream)
		}
	}()
	go c.follow(input, c.Output)
	return nil
}

// attach makes stream the way to the launcher, for as long as it lasts. After control.Now it stays open until the agent has ended.
func (c *Contact) attach(stream net.Conn) {
	c.mu.Lock()
	c.streams = append(c.streams, stream)
	c.mu.Unlock()
	c.repeat()
	c.follow(stream, stream)
	if c.Stopped.Err() == nil {
		_ = stream.Close()
		c.repeat()
	}
}

// follow reads a stream until it ends or has given last orders.
func (c *Contact) follow(input io.Reader, output io.Writer) {
	lines := bufio.NewReader(input)
	for line, err := lines.ReadString('\n'); err == nil; line, err = lines.ReadString('\n') {
		c.missedBeats.Store(0)
		o, isOrders := control.ParseOrders(line)
		if !isOrders {
			c.Other(line)
			continue
		}
		c.obey(o)
		if o.End != "" {
			c.End(o.End)
			break
		}
	}
	c.detach(func(w io.Writer) bool { return w == output && c.Stopped.Err() == nil })
}

// detach drops the streams that match.
func (c *Contact) detach(match func(io.Writer) bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.streams = slices.DeleteFunc(c.streams, match); len(c.streams) == 0 {
		c.abandon()
	}
}

// obey carries out all of o but its End.
func (c *Contact) obey(o control.Orders) {
	c.Take(o)
	if s, _, _ := c.now(); o.Barrier > s.Barrier {
		c.StateAt(o)
		c.send()
	}
}

// Take carries out all of o but its Barrier and End. It does not wait for a stream.
func (c *Contact) Take(o control.Orders) {
	c.missedBeats.Store(0)
	for id, ruling := range o.Rulings {
		if ruling.Why != "" {
			c.local.Fail(id, ruling.Why)
		}
	}
	c.mu.Lock()
	doubts := c.orders.Doubts
	if o.Seq > c.orders.Seq {
		c.orders = o
	}
	c.mu.Unlock()
	if h := c.Nodes.Load(); h != nil && o.Doubts > doubts && slices.Contains(o.Witnesses, c.Host) {
		h.AskStorage()
	}
}

// End carries out the launcher's last orders.
func (c *Contact) End(e control.Ending) {
	switch e {
	case control.Now:
		c.wasSound.Store(!c.hasLostMount())
		c.stop()
	case control.AfterLeftovers:
		c.Finish()
	default: // see control.Tree.Linger
		if h := c.Nodes.Load(); h != nil {
			h.RefuseRanks(false)
		}
	}
	c.dismissed.Store(true)
	c.abandon()
}

// IsDismissed reports whether the launcher has given its last orders.
func (c *Contact) IsDismissed() bool { return c.dismissed.Load() }

// IsAttended reports whether the launcher may still give any.
func (c *Contact) IsAttended() bool {
	_, _, attended := c.now()
	return attended
}

func (c *Contact) now() (_ control.State, _ control.Orders, attended bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.state, c.orders, len(c.streams) > 0 && !c.dismissed.Load()
}

func (c *Contact) hasLostMount() bool {
	h := c.Nodes.Load()
	return h != nil && h.HasLostMount() && !c.wasSound.Load()
}

// countRanks makes State.Occupied final, but for ranks that end.
func (c *Contact) countRanks() {
	if h := c.Nodes.Load(); h != nil {
		h.RefuseRanks(true)
		h.FollowChildren()
	}
}

// StateAt returns the answer to o's barrier. It does not wait for a stream.
func (c *Contact) StateAt(o control.Orders) control.State {
	if o.RefuseRanks && !c.dismissed.Load() {
		c.counting.Do(c.countRanks)
	}
	h, lost := c.Nodes.Load(), c.hasLostMount()
	return c.change(func(s *control.State) {
		s.Barrier = max(s.Barrier, o.Barrier)
		s.MountLost = s.MountLost || lost
		s.Used = s.Used || h != nil && h.WasUsed()
	})
}

func (c *Contact) change(f func(*control.State)) control.State {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.state.Seq++
	f(&c.state)
	return c.state
}

// Update changes the state, and sends it.
func (c *Contact) Update(f func(*control.State)) {
	c.change(f)
	c.send()
}

// send writes the latest state.
func (c *Contact) send() {
	c.writing.Lock()
	defer c.writing.Unlock()
	s, _, _ := c.now()
	c.write(s.Lines(c.StateMark))
}

// Say sends a line about the start.
func (c *Contact) Say(line string) {
	c.writing.Lock()
	defer c.writing.Unlock()
	c.stage = line
	c.write(line)
}

// repeat sends all that another stream may have lost.
func (c *Contact) repeat() {
	c.writing.Lock()
	c.write(c.stage)
	c.writing.Unlock()
	c.send()
}

// write needs c.writing.
func (c *Contact) write(text string) {
	c.mu.Lock()
	output := c.Output
	if len(c.streams) > 0 {
		output = c.streams[len(c.streams)-1]
	}
	c.mu.Unlock()
	if _, err := io.WriteString(output, text); err != nil {
		c.untold = true
	}
}
