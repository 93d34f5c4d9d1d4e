package hosts

import (
	"cmp"
	"context"
	"debug/elf"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"al.essio.dev/pkg/shellescape"

	"kestrel.example/treecache/internal/launch/hostlist"
	"kestrel.example/treecache/internal/supervisor/proc"
)

// A Shell reaches one host at a time. It can be sent to another of the job's hosts, and used there.
type Shell struct {
	// Words are a command such as ssh, or else the path of flux.
	Words  []string
	IsFlux bool
}

// A Target is a host, and under Flux the rank of its broker.
type Target struct {
	Name string
	Rank int
}

// Command returns the one that runs argv on a host, which may be this machine.
func (s Shell) Command(ctx context.Context, on Target, argv []string) *exec.Cmd {
	if IsLocal(on.Name) {
		return Background(ctx, argv)
	}
	c := Background(ctx, s.remote(on, argv))
	if !s.IsFlux { // PBS signals a job's whole session, whose script may go on. An ssh ends with its agent.
		c.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	}
	return c
}

func (s Shell) remote(on Target, argv []string) []string {
	if s.IsFlux {
		return fluxExec(s.Words[0], on.Rank, argv)
	}
	return slices.Concat(s.Words, []string{on.Name, shellescape.QuoteCommand(argv)})
}

// Open starts argv on a host, and returns what Start does.
func (s Shell) Open(ctx context.Context, on Target, argv []string) (input io.WriteCloser, output io.Reader) {
	return Start(s.Command(ctx, on, argv), false)
}

// Start starts c. Its output has its errors too, and ends with an error that tells how it ended. If c is an srun, it can write even when this process has ended.
func Start(c *exec.Cmd, isSrun bool) (input io.WriteCloser, output io.Reader) {
	output, w := io.Pipe()
	input, err := c.StdinPipe()
	if err != nil {
		w.CloseWithError(err)
		return w, output // so that writes fail too
	}
	go func() {
		if isSrun {
			err = runThroughTee(c, w)
		} else {
			c.Stdout, c.Stderr = w, w
			if err = proc.WithoutWarnings(c.Start); err == nil {
				err = c.Wait()
			}
		}
		w.CloseWithError(fmt.Errorf("%s ended: %w", filepath.Base(c.Path), cmp.Or(err, io.EOF)))
	}()
	return input, output
}

// Hops reports whether any of the first few hosts can use s to reach the next one, within patience.
func (s Shell) Hops(ctx context.Context, hosts []Target, patience time.Duration) bool {
	const tries = 8
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	count := min(tries, len(hosts)-1)
	worked := make(chan bool, count)
	for i := range count {
		go func() { worked <- s.Command(ctx, hosts[i], s.remote(hosts[i+1], []string{"true"})).Run() == nil }()
	}
	for range count {
		if <-worked {
			return true
		}
	}
	return false
}

// Background returns a command that the terminal's signals do not reach, since
// the cache must outlast the ranks that Ctrl-C ends.
func Background(ctx context.Context, argv []string) *exec.Cmd {
	c := exec.CommandContext(ctx, argv[0], argv[1:]...)
	c.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	c.Cancel = func() error { return c.Process.Signal(syscall.SIGTERM) } // srun then ends its step
	c.WaitDelay = time.Second
	return c
}

// IsLocal reports whether host is this machine.
func IsLocal(host string) bool {
	name, _ := os.Hostname()
	return hostlist.IsLoopback(host) || hostlist.Same(host, name)
}

// SystemShell returns the command that runs /bin/sh with the system's libraries. Run
// plainly in a rank's environment, it would search LD_LIBRARY_PATH on shared storage.
func SystemShell() []string {
	const sh = "/bin/sh"
	if program, err := elf.Open(sh); err == nil {
		defer program.Close()
		if section := program.Section(".interp"); section != nil {
			name, _ := section.Data()
			loader := strings.TrimRight(string(name), "\x00")
			return []string{loader, "--library-path", shellLibraries(loader), sh}
		}
	}
	return []string{sh}
}

// plainPath matches the paths that any shell on the way takes for one word.
var plainPath = regexp.MustCompile(`^/[\w/.+@=-]*$`)

// shellLibraries returns a search path on which the system's shell finds its own libraries at once. The user's
// directories follow, for what a library in LD_PRELOAD needs.
func shellLibraries(loader string) string {
	system, _ := filepath.EvalSymlinks(loader) // this machine's shell runs by it
	own := slices.DeleteFunc(filepath.SplitList(os.Getenv("LD_LIBRARY_PATH")), func(dir string) bool { return !plainPath.MatchString(dir) })
	return strings.Join(append([]string{filepath.Dir(system)}, own...), ":")
}
