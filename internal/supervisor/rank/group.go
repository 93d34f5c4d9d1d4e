package rank

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/supervisor/mountns"
	"kestrel.example/treecache/internal/supervisor/proc"
	"kestrel.example/treecache/internal/sys/timed"
)

// A Group is all the ranks of a job on one machine. They stay in this program's
// process group, so the terminal's signals reach them.
type Group struct {
	command []string
	size    int
	null    *os.File
	// throttle bounds the ranks that are being started at one time.
	throttle chan struct{}

	stdout, stderr *sink
	copying        sync.WaitGroup
	copied         chan struct{} // closed after End, when copying is done
}

// NewGroup returns a group of size ranks that will each run command.
func NewGroup(command []string, size int) (*Group, error) {
	if _, err := Find(job.Fill(command, "")[0]); err != nil {
		return nil, err
	}
	null, err := os.Open(os.DevNull)
	if err != nil {
		return nil, err
	}
	writing := new(sync.Mutex) // both streams may lead to one file
	return &Group{
		command: command, size: size, null: null,
		copied:   make(chan struct{}),
		throttle: make(chan struct{}, runtime.GOMAXPROCS(0)),
		stdout:   &sink{writing: writing, to: os.Stdout},
		stderr:   &sink{writing: writing, to: os.Stderr, failurePrefix: []byte("treecache: " + cannotRun(command[0]))},
	}, nil
}

// Start starts a rank on the node in dir. Rank 0 reads standard input.
func (g *Group) Start(dir job.Dir, node, rank int) (*proc.Process, error) {
	g.throttle <- struct{}{}
	defer func() { <-g.throttle }()
	args, environ, err := Prepare(dir, node, g.command, fmt.Sprint("TREECACHE_RANK=", rank), fmt.Sprint("TREECACHE_RANKS=", g.size))
	if err != nil {
		return nil, err
	}
	c := proc.Command{Path: args[0], Args: args, Env: environ, Files: []*os.File{g.null, os.Stdout, os.Stderr}}
	if !slices.Contains(args, mountns.EnterCommand) {
		// The program may be on storage, and this process, which also looks after
		// the nodes, would be held up for as long as its child's exec waited there.
		c.Path, c.Args = "/proc/self/exe", append([]string{"treecache", ExecCommand}, args...)
	}
	if rank == 0 {
		c.Files[0] = os.Stdin
	}
	if g.size > 1 { // a lone rank can tear no lines, and may want the terminal
		for i, s := range []*sink{g.stdout, g.stderr} {
			r, w, err := os.Pipe()
			if err != nil {
				return nil, fmt.Errorf("make a pipe for rank %d: %w", rank, err)
			}
			defer w.Close()
			c.Files[1+i] = w
			g.copying.Go(func() {
				defer r.Close()
				s.copyLines(r)
			})
		}
	}
	p, err := proc.Start(c)
	if err != nil {
		return nil, Failed(g.command[0], err)
	}
	return p, nil
}

const (
	// grace is how long ranks have to end once they are told to.
	grace = 2 * time.Second
	// linger is how long what ranks leave behind has to finish its output.
	linger = 500 * time.Millisecond
)

// End leaves no rank running, nor anything that one has started. If ctx has
// ended, they are first asked to end by themselves. No more may be started.
func (g *Group) End(ctx context.Context) {
	go func() {
		defer close(g.copied)
		g.copying.Wait()
	}()
	if ctx.Err() != nil {
		signalUntilGone(syscall.SIGTERM, 0)
	} else {
		timed.Wait(g.copied, linger)
	}
	signalUntilGone(syscall.SIGKILL, syscall.SIGKILL)
	_ = g.null.Close()
}

// Flush waits, after End, until all output has been passed on.
func (g *Group) Flush(ctx context.Context) error {
	select {
	case <-g.copied:
	case <-ctx.Done():
		select {
		case <-g.copied:
		case <-time.After(linger):
			return ctx.Err()
		}
	}
	if err := errors.Join(g.stdout.err, g.stderr.err); err != nil && !errors.Is(err, syscall.EPIPE) {
		return fmt.Errorf("some of the ranks' output was lost: %w", err)
	}
	return nil
}

func signalUntilGone(first, then syscall.Signal) {
	end := time.Now().Add(grace)
	for sig := first; proc.SignalDescendants(sig) > 0 && time.Now().Before(end); sig = then {
		time.Sleep(10 * time.Millisecond)
	}
}
