package launch

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"kestrel.example/treecache/internal/control"
	"kestrel.example/treecache/internal/control/contact"
	"kestrel.example/treecache/internal/launch/fanout"
	"kestrel.example/treecache/internal/launch/scratch"
	"kestrel.example/treecache/internal/launch/wrap"
	"kestrel.example/treecache/internal/site/handover"
	"kestrel.example/treecache/internal/site/listener"
	"kestrel.example/treecache/internal/site/rpc"
	"kestrel.example/treecache/internal/sys/owned"
	"kestrel.example/treecache/internal/sys/timed"
)

const (
	// DefaultParent is Options.Parent, unless the user chooses another.
	DefaultParent = "/tmp"

	// ownProgram stays the same when the centre upgrades its installation under a job.
	ownProgram = "/proc/self/exe"

	// A listener keeps these for the one that may replace it: its voter's file, a link to each
	// running agent's directory, and a mark that an agent of the job's own cache has started.
	votesFile, agentLinks, lastingMark = rpc.UserDir + "/votes", rpc.UserDir + "/agents", rpc.UserDir + "/lasting"
)

// A server is a listener's side of a site.
type server struct {
	site
	job rpc.Job
	// over is closed when the job has ended.
	over <-chan struct{}
	// program returns the hash of this one.
	program func() string
	// voter is nil on most hosts.
	voter    *listener.Voter
	own      ownStart
	agents   fanout.Server[agentRequest]
	handover *handover.Server
	tree     *control.Tree
	// record is nil on all hosts but one.
	record *recorder
	// running has each agent's directory, by its *os.Process.
	running sync.Map

	// onPrefix is locked while an agent runs that has the centre's prefix, and run is its launch's ID unless it is of the job's own cache.
	onPrefix sync.Mutex
	run      atomic.Pointer[string]
	// due gives a token when this host should be in the job's own cache, and is not.
	due chan struct{}
}

// Listen is a host's listener. It starts agents for the job's launchers, and for the
// job's own cache once that is wanted. When the job has ended it stops them, and returns.
func Listen(helper *rpc.Listener, version string) (err error) {
	s := &server{job: helper.Job, over: helper.Ended, due: make(chan struct{}, 1), program: sync.OnceValue(func() string {
		program, _ := readProgram(ownProgram) // then no launcher has the same
		return fmt.Sprintf("%x", sha256.Sum256(program))
	})}
	s.own.known = make(chan struct{})
	if s.site, err = newSite(s.job); err != nil {
		return err
	}
	s.record, s.tree = s.newRecorder(version), s.newTree()
	s.agents.Dial, s.agents.Run = s.sendOrder, s.serveAgent
	if slices.Contains(listener.Voters(s.hosts.Names()), s.job.Host) {
		if s.voter, err = listener.NewVoter(votesFile, s.prefixIsARuns, s.learn); err != nil {
			return err
		}
	}
	if s.handover, err = handover.Listen(s.sendHandover); err != nil {
		return err
	}
	port, err := s.Listen()
	if err := cmp.Or(err, os.MkdirAll(agentLinks, 0o700)); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	for _, dir := range agentDirs() { // of a listener that has died
		s.record.follow(ctx, dir, s.job.Nodes)
	}
	go s.Serve(port, func(c *listener.Conn) { s.answer(ctx, c) })
	go s.joinWhenDue(ctx, helper.Wanted)
	<-helper.Ended
	s.outlastRanks(helper.KillWait)
	s.own.endStarter(cancel)
	err = errors.Join(port.Close(), Tidy())
	s.killAgents()
	return err
}

// killAgents is for those that Tidy could not reach, since the site helper may have died. One has no socket if
// the scheduler has removed the job's own /tmp, or if it is half-way through removing its directory.
func (s *server) killAgents() {
	const dyingTime = 2 * time.Second
	var clearing sync.WaitGroup
	for agent, dir := range s.running.Range {
		_ = agent.(*os.Process).Kill() // it may have ended
		clearing.Go(func() {
			timed.Poll(dyingTime, func() bool {
				scratch.Discard(dir.(string))
				return owned.Private(dir.(string)) != nil
			})
		})
	}
	clearing.Wait()
}

// answer reports no error, since the caller sees the connection end.
func (s *server) answer(ctx context.Context, c *listener.Conn) {
	var r request
	switch err := c.Receive(&r, askTime); {
	case err != nil:
	case r.Compare != "":
		_ = c.Send(likeness{s.program(), owned.Private(wrap.Cache{Dir: r.Compare}.LauncherDir()) == nil, ownGroups()})
	case r.Claim && s.voter != nil:
		s.voter.Serve(c)
	case r.Handover != nil:
		s.handover.Serve(*r.Handover, c)
	case r.Agents != nil:
		s.agents.Serve(*r.Agents, c)
	case r.Question != nil && slices.Contains([]string{OrderCommand, SummaryCommand, StatusCommand}, r.Question.Text):
		_ = c.Send(replyOf(OutputOf(ownCommand(ctx, r.Question.Text, r.Question.Dir), os.Stderr)))
	case r.Rejoin != nil:
		dir := r.Rejoin.Dir
		_, _ = fmt.Fprintln(c, tagOf(dir).line(message{reachable, s.job.Host, ""}))
		if owned.Private(dir) == nil {
			_ = contact.Rejoin(dir, strings.NewReader(r.Rejoin.Text+"\n"), c)
		}
		if left := contact.LeftDir(dir); owned.Private(left) == nil {
			file := filepath.Join(left, contact.File)
			state, _ := os.ReadFile(file)
			_, _ = c.Write(state)
			_, _ = os.Remove(file), os.Remove(left)
		}
	case r.Describe != nil:
		answer := replyOf(s.describe(ctx, *r.Describe))
		answer.Progresses = s.own.progresses()
		_ = c.Send(answer)
	case r.Start != nil && s.voter != nil:
		answer := replyOf(s.start(ctx, *r.Start))
		answer.Progresses = starterProgresses()
		_ = c.Send(answer)
	case r.Note != nil:
		s.record.note(ctx, r.Note.Reason)
		_ = c.Send(true)
	case r.Halt != nil:
		s.job.Halt(r.Halt.Reason)
		_ = c.Send(true)
	case r.Tree:
		s.tree.Serve(c)
	case r.Join:
		s.becomeDue()
		_ = c.Send(true)
	}
}

// ownCommand runs this program.
func ownCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	c := exec.CommandContext(ctx, ownProgram, arguments...)
	c.Args[0] = os.Args[0]
	return c
}

// OutputOf is c.Output, whose error is the last message that c gave. All that c says goes to log.
func OutputOf(c *exec.Cmd, log io.Writer) ([]byte, error) {
	var stderr bytes.Buffer
	c.Stderr = &stderr
	out, err := c.Output()
	_, _ = log.Write(stderr.Bytes())
	if messages := strings.Split("\n"+strings.TrimSpace(stderr.String()), "\ntreecache: "); err != nil && len(messages) > 1 {
		err = errors.New(messages[len(messages)-1])
	}
	return out, err
}

// prefixIsTaken reports whether a mount process, dead or alive, has the prefix here.
func prefixIsTaken() bool {
	state, _ := rpc.Ask() // with no site helper, any call on the prefix ends the job
	return state.Owner != ""
}

// prefixIsARuns reports whether a `treecache run` or `start` has the prefix here.
func (s *server) prefixIsARuns() bool {
	_, notLasting := os.Stat(lastingMark)
	return s.hasRunsAgent() || notLasting != nil && prefixIsTaken()
}

// hasRunsAgent reports whether such a launch's agent runs here, and has the prefix or may take it.
func (s *server) hasRunsAgent() bool {
	id := s.run.Load()
	return id != nil && !handover.IsOver(*id)
}
