package launch

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"kestrel.example/treecache/internal/launch/relay"
	"kestrel.example/treecache/internal/launch/scratch"
	"kestrel.example/treecache/internal/launch/wrap"
	"kestrel.example/treecache/internal/site/rpc"
	"kestrel.example/treecache/internal/sys/owned"
	"kestrel.example/treecache/internal/sys/timed"
)

// serveAgent runs an agent for a launcher.
func (s *server) serveAgent(r agentRequest, sources []string, input io.Reader, output io.Writer) {
	if r.Lasting {
		s.own.use.CompareAndSwap(nil, r.Use)
		input = s.untilOutvoted(r.Dir, input)
		defer s.becomeDue()
	}
	if r.SitePrefix {
		s.onPrefix.Lock()
		defer s.onPrefix.Unlock()
	}
	if r.SitePrefix && !r.Lasting {
		s.run.Store(new(idOf(r.Dir)))
		defer s.run.Store(nil)
	}
	if err := s.runAgent(r, sources, input, output); err != nil {
		_, _ = fmt.Fprintln(output, tagOf(r.Dir).line(message{failed, s.job.Host, err.Error()})) // only a host's first failure counts
	}
}

// runAgent runs one until it ends. If it has the centre's prefix, the caller holds s.onPrefix.
func (s *server) runAgent(r agentRequest, sources []string, input io.Reader, output io.Writer) error {
	tag := tagOf(r.Dir)
	if r.Program != s.program() {
		return errors.New("its treecache is another build than on the job's other hosts")
	}
	if err := checkGroups(r.Groups, ownGroups()); err != nil {
		return err
	}
	if r.SitePrefix && prefixIsTaken() {
		return rpc.ErrTaken
	}
	if r.Lasting {
		if _, err := scratch.Owner(r.Dir); err == nil {
			return nil // an earlier listener's agent is still starting
		}
		scratch.Discard(r.Dir) // that listener or its agent may have been killed
		if err := os.WriteFile(lastingMark, nil, 0o600); err != nil {
			return err
		}
	}
	link := filepath.Join(agentLinks, string(tag))
	_ = os.Symlink(r.Dir, link) // or else the site helper kills the agent, and a later launch sweeps
	defer func() {
		if owned.Private(r.Dir) != nil { // one that was killed leaves its directory to Tidy
			_ = os.Remove(link)
		}
	}()
	if err := install(r); errors.Is(err, owned.ErrForeign) {
		_, _ = fmt.Fprintln(output, tag.line(message{harmed, s.job.Host, "--tmp-dir: " + err.Error()})) // ranks would look for treecache there
		return err
	} else if err != nil {
		return fmt.Errorf("--tmp-dir cannot hold treecache: %w", err)
	}

	settings, _ := json.Marshal(r.Settings) // never fails
	c := ownCommand(context.Background(), AgentCommand, r.Dir, string(settings), s.job.Host)
	c.Env = append(os.Environ(), relay.PassVariable+"="+r.Pass, relay.SourcesVariable+"="+strings.Join(sources, " "))
	stdin, inErr := c.StdinPipe()
	stdout, err := c.StdoutPipe()
	if c.Stderr = c.Stdout; cmp.Or(inErr, err) == nil {
		err = c.Start()
	}
	if err := cmp.Or(inErr, err); err != nil {
		withdraw(r.Dir)
		return err
	}
	s.running.Store(c.Process, r.Dir)
	defer s.running.Delete(c.Process)
	go func() {
		_, _ = io.Copy(stdin, input) // either way the agent has lost its launcher
		_ = stdin.Close()
	}()
	running, ended := context.WithCancel(context.Background())
	defer ended()
	s.record.follow(running, r.Dir, s.job.Nodes)
	defer s.record.forget(r.Dir)
	if r.SitePrefix && r.Holds {
		go postpone(running)
	}
	failure := s.forward(r, stdout, output)
	return cmp.Or(failure, c.Wait())
}

// forward passes an agent's lines on until they end, and acts on them. It returns the last failure that they have told of.
func (s *server) forward(r agentRequest, stdout io.Reader, output io.Writer) (failure error) {
	lines := bufio.NewReader(stdout)
	for logged, serving := 0, false; ; {
		line, err := lines.ReadString('\n')
		if err != nil {
			return failure
		}
		m, isMessage := tagOf(r.Dir).parse(strings.TrimSpace(line))
		switch {
		case m.stage == failed:
			failure = errors.New(m.detail)
		case m.stage == ready:
			serving = true
		case m.stage == harmed && r.Lasting && serving && !timed.IsClosed(s.over):
			_ = rpc.EndJob(m.detail) // with no site helper, the job is ending anyway
		case !isMessage:
			if logged++; logged > maxLogLines {
				continue
			}
			_, _ = os.Stderr.WriteString(line) // there may be no launcher
		}
		_, _ = io.WriteString(output, line) // never fails
	}
}

// install makes an agent's private directory, and puts this program there. It fails if the directory exists, so nobody else can have prepared it.
func install(r agentRequest) error {
	if err := owned.Guarded(filepath.Dir(r.Dir)); err != nil {
		return err
	}
	if err := os.Mkdir(r.Dir, 0o700); err != nil {
		if errors.Is(err, os.ErrExist) {
			return cmp.Or(owned.Private(r.Dir), err)
		}
		return err
	}
	file := wrap.Cache{Dir: r.Dir}.Program()
	program, err := readProgram(ownProgram)
	if err = cmp.Or(err, os.Mkdir(filepath.Dir(file), 0o700), os.WriteFile(file, program, 0o700)); err != nil { //nolint:gosec // a program
		withdraw(r.Dir)
	}
	return err
}

// postpone keeps the site helper from ending the job while ranks are held, which is until a mount process takes the prefix or ctx ends.
// The root itself ends a hold that has stalled, and an agent gives up if there is no root.
func postpone(ctx context.Context) {
	for ; ctx.Err() == nil && !prefixIsTaken(); time.Sleep(rpc.BeatInterval) {
		_ = rpc.Postpone() // with no site helper, no mount process can come
	}
}
