package launch

import (
	"bufio"
	"context"
	"io"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

// maxLogLines bounds what hosts add to the job's output, whatever their number.
const maxLogLines = 100

// background returns a command that the terminal's signals do not reach, since
// the cache must outlast the ranks that Ctrl-C ends.
func background(ctx context.Context, argv []string) *exec.Cmd {
	c := exec.CommandContext(ctx, argv[0], argv[1:]...)
	c.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	c.Cancel = func() error { return c.Process.Signal(syscall.SIGTERM) } // srun then ends its step
	c.WaitDelay = time.Second
	return c
}

// spawn starts c, which speaks for hosts, and returns a channel that is closed
// when it has ended. A roll call is done once they have reached goal. Agents
// have no goal: they are sent program, if any, then the job, and must last.
func (f *Fleet) spawn(c *exec.Cmd, hosts []string, goal stage, program []byte) <-chan struct{} {
	ended := make(chan struct{})
	output, w := io.Pipe()
	c.Stdout, c.Stderr = w, w
	input, err := c.StdinPipe()
	if err == nil {
		err = c.Start()
	}
	f.spawned.Go(func() {
		defer close(ended)
		last := "it ended"
		if err == nil {
			go func() { w.CloseWithError(c.Wait()) }()
			go f.attend(c, hosts, goal, input, program)
			last, err = f.listen(output)
		}
		if err != nil && last == "it ended" {
			last = filepath.Base(c.Path) + ": " + err.Error()
		}
		for _, host := range hosts {
			f.mu.Lock()
			done := goal != "" && f.roll.states[host].reached(goal)
			f.mu.Unlock()
			if !done {
				f.hear(message{failed, host, last})
			}
		}
	})
	return ended
}

// attend feeds c, and tells it when to end. A write fails only if c has ended,
// which spawn reports.
func (f *Fleet) attend(c *exec.Cmd, hosts []string, goal stage, input io.WriteCloser, program []byte) {
	if goal == "" {
		go func() {
			_, _ = input.Write(program)
			select {
			case <-f.planned:
				_, _ = input.Write(f.jobLine)
			case <-f.stopping:
			}
		}()
	}
	<-f.stopping
	input.Close()

	// Only hosts that have answered have anything to clean up.
	time.Sleep(patience / 4)
	f.mu.Lock()
	defer f.mu.Unlock()
	if goal != "" || !slices.ContainsFunc(hosts, func(h string) bool { return f.roll.states[h].address.Port != 0 }) {
		_ = c.Cancel()
	}
}

// listen handles a command's output, and returns the last line that was no message.
func (f *Fleet) listen(output io.Reader) (last string, err error) {
	last = "it ended"
	for lines := bufio.NewReader(output); err == nil; {
		var line string
		line, err = lines.ReadString('\n')
		if line = strings.TrimSpace(line); line == "" {
			continue
		}
		if m, ok := parseMessage(line); ok {
			f.hear(m)
		} else {
			last = line
			f.relay(line)
		}
	}
	if err == io.EOF {
		err = nil
	}
	return last, err
}

func (f *Fleet) hear(m message) {
	f.mu.Lock()
	lost := f.roll.record(m, time.Now()) && m.stage == failed && f.serving
	f.mu.Unlock()
	if lost {
		f.relay("no cache on " + m.host + ": " + m.detail)
	}
}

func (f *Fleet) relay(line string) {
	select {
	case <-f.stopping:
		return // what a host says as its peers go is no news
	default:
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	switch f.logged++; {
	case f.logged <= maxLogLines:
		f.notify("%s", strings.TrimPrefix(line, "treecache: "))
	case f.logged == maxLogLines+1:
		f.notify("further messages from hosts are left out")
	}
}
