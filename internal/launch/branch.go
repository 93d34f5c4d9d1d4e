package launch

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"kestrel.example/treecache/internal/control/contact"
	"kestrel.example/treecache/internal/launch/fanout"
	"kestrel.example/treecache/internal/launch/hosts"
	"kestrel.example/treecache/internal/launch/relay"
	"kestrel.example/treecache/internal/launch/wrap"
	"kestrel.example/treecache/internal/sys/timed"
)

// With ssh or flux exec, each host needs a process, a thread and three descriptors on the machine that starts it. So the launcher
// deals a large job's hosts into branches, and starts only the head of each. It then runs a spawner there, which does the same
// for the rest of that branch. A spawner copies its input to all of its hosts and their lines to its output, as srun does.
//
// If a spawner ends or falls silent, the next host of its branch becomes the head. The agents go on meanwhile, and the
// new spawner attaches to them. See journal/branches.md.

// BranchCommand is the subcommand that must call Spawn with its argument.
const BranchCommand = "branch"

const (
	// mostLeaves is how many hosts, or else branches, a spawner starts.
	mostLeaves = 50
	// headWait is how long a head has to start before another host is tried as well. Each further one gets as much more.
	headWait = time.Second
	// A spawner says alive every aliveEvery. It is lost after mostMissed of those, but has firstMissed more to log in.
	// They are counted, and not timed, so that a suspension is no silence.
	aliveEvery              = time.Second
	mostMissed, firstMissed = 4, 10

	alive stage = "alive"
	// lost says that the command which ran a host's agent has ended, and why.
	lost stage = "lost"
)

// These scripts are given the launch's directory. The second attaches to the host's agent, whose shell may
// still be fetching the program, and begins with the line $1. If there is no agent, it runs the remaining arguments.
var (
	spawnScript  = `cd /; ` + wrap.IsOwn("$0") + ` && exec "$0/` + wrap.ProgramName + `" ` + BranchCommand + ` "$0"`
	attachScript = `cd /; n=0; while ` + wrap.IsOwn("$0") + ` && [ $((n += 1)) -le 120 ]; do [ -S "$0/` + contact.Socket + `" ] && break; sleep 1; done; ` +
		wrap.IsOwn("$0") + ` && echo "$1" && exec "$0/` + wrap.ProgramName + `" ` + RejoinCommand + ` "$0" attach; shift; exec "$@"`
)

// A branch is the first line of a spawner's input, as JSON.
type branch struct {
	Dir   string
	Shell hosts.Shell
	// Bootstrap is the command that starts an agent, but for its place in Tree.
	Bootstrap []string
	Tree      relay.Tree
	Members   []member
}

// A member is one of a branch's hosts.
type member struct {
	hosts.Target
	Place int
	// Tried says that an earlier spawner may have started its agent.
	Tried bool
	// WasReady says that it may have had ranks, so that a new agent would hide the loss of their mount.
	WasReady bool
}

// A spawner starts a branch. The launcher has one too.
type spawner struct {
	branch
	input  *fanout.Log
	output func(line string)
	// open is Shell.Open.
	open func(context.Context, hosts.Target, []string) (io.WriteCloser, io.Reader)

	mu sync.Mutex // guards the rest
	// heard has ready or lost for each host that has been so.
	heard map[string]stage
	// canReach says that a host has answered. Until then the fault may be this host's, so the lines about others are held back.
	canReach bool
	held     []string
}

// Spawn runs a spawner until its agents have ended, nobody reads its output, or it has been too long without reaching any host.
func Spawn(dir string, input io.Reader, output io.Writer) error {
	w := &spawner{heard: map[string]stage{}}
	w.open = func(ctx context.Context, on hosts.Target, argv []string) (io.WriteCloser, io.Reader) {
		return w.Shell.Open(ctx, on, argv)
	}
	return w.serve(dir, input, output)
}

func (w *spawner) serve(dir string, input io.Reader, output io.Writer) error {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	w.input, w.output = fanout.NewLog(), func(line string) {
		if _, err := fmt.Fprintln(output, line); err != nil {
			cancel()
		}
	}
	go func() {
		for ; ctx.Err() == nil; time.Sleep(aliveEvery) {
			w.output(tagOf(dir).line(message{stage: alive}))
		}
	}()
	go func() { // if its shells hang, another head may do better
		if !timed.Poll(firstMissed*aliveEvery, w.hasReached) {
			cancel()
		}
	}()
	first := json.NewDecoder(input)
	if err := first.Decode(&w.branch); err != nil {
		return err
	}
	go func() {
		defer w.input.End()
		_, _ = io.Copy(w.input, io.MultiReader(first.Buffered(), input)) // an error is its end too
	}()
	w.reach(ctx, deal(w.Members, mostLeaves, mostLeaves))
	return nil
}

func (w *spawner) hasReached() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.canReach
}

// deal gives each of members a branch of its own or, if they are more than leaves, deals them into at most so many branches.
func deal(members []member, leaves, branches int) [][]member {
	count := len(members)
	if count > leaves {
		count = min(branches, 1+count/mostLeaves)
	}
	dealt := make([][]member, count)
	for i, m := range members { // so heads have the first places in the Tree, and get the program first
		dealt[i%count] = append(dealt[i%count], m)
	}
	return dealt
}

// reach starts branches, and returns when their agents have ended.
func (w *spawner) reach(ctx context.Context, branches [][]member) {
	var reaching sync.WaitGroup
	for _, members := range branches {
		reaching.Go(func() { w.keepHead(ctx, members) })
	}
	reaching.Wait()
}

// keepHead starts members one by one until an agent is up, which then heads the rest. It goes on if that head is lost.
func (w *spawner) keepHead(ctx context.Context, members []member) {
	var agents sync.WaitGroup
	defer agents.Wait()
	up := make(chan member, len(members))
	for patience := headWait; len(members) > 0 && ctx.Err() == nil && w.input.Open().Err() == nil; {
		next, ended := members[0], make(chan struct{})
		agents.Go(func() {
			defer close(ended)
			w.runAgent(ctx, next, up)
		})
		if members = members[1:]; len(members) == 0 {
			return
		}
		select {
		case head := <-up:
			w.runSpawner(ctx, head, members)
			members = w.remaining(members)
		case <-ended:
		case <-time.After(patience):
			patience += headWait
		}
	}
}

// remaining returns those of a lost spawner's members that still have an agent, or may get one.
func (w *spawner) remaining(members []member) (left []member) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, m := range members {
		if w.heard[m.Name] != lost {
			m.Tried, m.WasReady = true, m.WasReady || w.heard[m.Name] == ready
			left = append(left, m)
		}
	}
	return left
}

// runAgent starts m's agent, or attaches to it, and follows it to its end. It sends m to up once the agent has spoken.
func (w *spawner) runAgent(ctx context.Context, m member, up chan<- member) {
	tree, place := w.Tree.For(m.Place)
	argv, tag := atPlace(w.Bootstrap, m.Name, strconv.Itoa(place), tree), tagOf(w.Dir)
	if m.WasReady {
		argv = []string{"echo", "its agent has ended"}
	}
	if m.Tried {
		argv = slices.Concat([]string{"/bin/sh", "-c", attachScript, w.Dir, tag.line(message{reachable, m.Name, ""})}, argv)
	}
	isUp := sync.OnceFunc(func() { up <- m })
	why := w.follow(ctx, m, argv, nil, func(said message, line string) {
		if said.stage == listening || said.stage == ready {
			isUp()
		}
		w.pass(said, line)
	})
	end := message{lost, m.Name, why}
	w.pass(end, tag.line(end))
}

// runSpawner has head start members. It returns when that spawner has ended, or is lost.
func (w *spawner) runSpawner(ctx context.Context, head member, members []member) {
	ctx, lose := context.WithCancel(ctx)
	defer lose()
	var missed atomic.Int32
	missed.Store(-firstMissed)
	go func() {
		defer lose()
		for ctx.Err() == nil && missed.Add(1) <= mostMissed {
			time.Sleep(aliveEvery)
		}
	}()
	below := w.branch
	below.Members = members
	first, _ := json.Marshal(below) // never fails
	w.follow(ctx, head, []string{"/bin/sh", "-c", spawnScript, w.Dir}, first, func(said message, line string) {
		missed.Store(math.MinInt32) // while the output is blocked, the silence is not the head's
		w.pass(said, line)
		missed.Store(0)
	})
}

// pass sends a line up.
func (w *spawner) pass(m message, line string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch m.stage {
	case alive:
		return
	case reachable:
		w.canReach = true
	case ready, lost:
		if w.heard[m.host] == m.stage { // an agent repeats it on each new stream, which would look like a late start
			return
		}
		w.heard[m.host] = m.stage
	}
	w.held = append(w.held, line)
	if w.canReach {
		for _, line := range w.held {
			w.output(line)
		}
		w.held = nil
	}
}

// follow runs argv on a host, and gives each line that it writes to hear. From its first message on, it sends it first, and then all
// input. It gives up on a host that has sent none when the input ends. It returns the likeliest reason for the command's end.
func (w *spawner) follow(ctx context.Context, on member, argv []string, first []byte, hear func(message, string)) (why string) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	input, output := w.open(ctx, on.Target, argv)
	keep := context.AfterFunc(w.input.Open(), cancel)
	defer keep()
	for lines := bufio.NewReader(output); ; {
		line, err := lines.ReadString('\n')
		if err != nil { // a line that is cut short could name another host
			return cmp.Or(why, err.Error())
		}
		line = strings.TrimSpace(line)
		m, isMessage := tagOf(w.Dir).parse(line)
		if !isMessage {
			why = cmp.Or(line, why)
		} else if isFirst := keep(); isFirst {
			go func() {
				defer input.Close()
				_, _ = input.Write(first) // or else the command has ended
				w.input.CopyTo(ctx, input)
			}()
		}
		hear(m, line)
	}
}
