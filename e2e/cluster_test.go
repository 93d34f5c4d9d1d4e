// Package e2e tests the built program, on real mounts and sockets. This file is
// the set-up that its tests share.
package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/moby/sys/mountinfo"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/image"
	"kestrel.example/treecache/internal/status"
	"kestrel.example/treecache/testbed/standin"
)

// patience bounds every wait, and is enough for a loaded machine.
const patience = 2 * time.Minute

// A transcript is a process's output so far.
type transcript struct {
	mu   sync.Mutex
	text bytes.Buffer
}

func (o *transcript) Write(p []byte) (int, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.text.Write(p)
}

func (o *transcript) String() string {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.text.String()
}

// A process is a running program. It is ended with the test, at the latest.
type process struct {
	cmd            *exec.Cmd
	stdin          io.WriteCloser
	stdout, stderr transcript
	ended          chan struct{}
}

// A result is how a process ended.
type result struct {
	stdout, stderr string
	code           int
}

// mounting keeps programs from starting while this process has a file open on a
// mount that it serves, as it has for a moment in standin.Mount. The child would
// wait for us to close its copy, and our garbage collector for the child.
var mounting sync.RWMutex

// startProgram starts a program and does not wait for it.
func startProgram(t testing.TB, program string, args ...string) *process {
	t.Helper()
	ctx, cancel := context.WithCancel(context.Background())
	p := &process{cmd: exec.CommandContext(ctx, program, args...), ended: make(chan struct{})}
	p.cmd.Stdout, p.cmd.Stderr = &p.stdout, &p.stderr
	p.cmd.Cancel = func() error { return p.cmd.Process.Signal(syscall.SIGTERM) }
	p.cmd.WaitDelay = 20 * time.Second
	var err error
	p.stdin, err = p.cmd.StdinPipe()
	require.NoError(t, err)
	mounting.RLock()
	err = p.cmd.Start()
	mounting.RUnlock()
	require.NoError(t, err)
	go func() {
		defer close(p.ended)
		_ = p.cmd.Wait() // see ProcessState
	}()
	t.Cleanup(func() {
		cancel()
		<-p.ended
	})
	return p
}

// wait closes p's standard input and waits for p to end.
func (p *process) wait(t testing.TB) result {
	t.Helper()
	_ = p.stdin.Close()
	select {
	case <-p.ended:
	case <-time.After(patience):
		require.FailNow(t, "it does not end", "%v\n%s", p.cmd, &p.stderr)
	}
	return result{p.stdout.String(), p.stderr.String(), p.cmd.ProcessState.ExitCode()}
}

// awaitOutput waits until p has printed text so many times.
func (p *process) awaitOutput(t testing.TB, text string, times int) {
	t.Helper()
	for deadline := time.After(patience); strings.Count(p.stdout.String(), text) < times; {
		select {
		case <-time.After(5 * time.Millisecond):
		case <-p.ended:
			require.GreaterOrEqual(t, strings.Count(p.stdout.String(), text), times, "%v ended\n%s", p.cmd, &p.stderr)
		case <-deadline:
			require.FailNow(t, "no "+text, "%v\n%s", p.cmd, &p.stderr)
		}
	}
}

// treecache runs the program to its end.
func treecache(t testing.TB, args ...string) result {
	t.Helper()
	return startProgram(t, treecachePath, args...).wait(t)
}

// ok requires success, and returns standard output.
func (r result) ok(t testing.TB) string {
	t.Helper()
	require.Zero(t, r.code, "%s", r.stderr)
	return r.stdout
}

// runLocal runs a shell script once on each of so many nodes.
func runLocal(t testing.TB, nodes int, script string, flags ...string) result {
	t.Helper()
	return startLocal(t, t.TempDir(), nodes, script, flags...).wait(t)
}

func startLocal(t testing.TB, state string, nodes int, script string, flags ...string) *process {
	t.Helper()
	args := []string{"local", "--nodes", strconv.Itoa(nodes), "--dir", state, "--cache-size", "256MiB"}
	return startProgram(t, treecachePath, slices.Concat(args, alsoInPlace(flags...), []string{"--", "sh", "-c", script})...)
}

// alsoInPlace adds the --in-place that a shell's ranks need for each tree of --software and --snapshot, since the tests' user has a further group.
func alsoInPlace(flags ...string) []string {
	all := slices.Clone(flags)
	for i, flag := range flags {
		var dir string
		switch flag {
		case "--software":
			dir = flags[i+1]
		case "--snapshot":
			info, _ := image.Describe(flags[i+1]) // the launch says what is wrong with it
			dir = info.Dir
		}
		if _, err := os.Stat(dir); err == nil {
			all = append(all, "--in-place", dir)
		}
	}
	return all
}

// A cluster is a local job that runs until the test ends, for the test itself to read from.
type cluster struct {
	*process
	state string
}

// startCluster returns when every node is ready.
func startCluster(t testing.TB, nodes int, flags ...string) *cluster {
	t.Helper()
	c := &cluster{state: t.TempDir()}
	// Rank 0 keeps the job going until its standard input is closed.
	c.process = startLocal(t, c.state, nodes, "echo ready; exec cat", flags...)
	c.awaitOutput(t, "ready\n", nodes)
	return c
}

// prefix returns a node's prefix.
func (c *cluster) prefix(node int) string { return filepath.Join(c.state, strconv.Itoa(node), "mnt") }

// startRank starts a command as a rank of the first node.
func (c *cluster) startRank(t testing.TB, command ...string) *process {
	t.Helper()
	return startProgram(t, treecachePath, append([]string{"exec", "--dir", c.state, "--"}, command...)...)
}

// status returns what `treecache status` says.
func (c *cluster) status(t testing.TB) (j status.Job) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(treecache(t, "status", "--dir", c.state, "--json").ok(t)), &j))
	return j
}

// serveStandin starts a storage stand-in in this process.
func serveStandin(t testing.TB, c standin.Config) *standin.Server {
	t.Helper()
	server, err := standin.Serve(c)
	require.NoError(t, err)
	t.Cleanup(func() { _ = server.Close() })
	return server
}

// mountStandin mounts server as a client whose operations are counted under
// name, and returns where. A test must start programs that live there, or work
// there, through a shell.
func mountStandin(t testing.TB, server *standin.Server, name string) string {
	t.Helper()
	return mountStandinOn(t, server, name, t.TempDir())
}

func mountStandinOn(t testing.TB, server *standin.Server, name, dir string) string {
	t.Helper()
	return mountStandinWith(t, server, dir, standin.MountOptions{Name: name})
}

func mountStandinWith(t testing.TB, server *standin.Server, dir string, options standin.MountOptions) string {
	t.Helper()
	mounting.Lock()
	m, err := standin.Mount(server.Addr(), dir, options)
	mounting.Unlock()
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, m.Close()) })
	return dir
}

// mountsUnder returns the mount points at or below dir.
func mountsUnder(t testing.TB, dir string) (points []string) {
	t.Helper()
	mounts, err := mountinfo.GetMounts(mountinfo.PrefixFilter(dir))
	require.NoError(t, err)
	for _, m := range mounts {
		points = append(points, m.Mountpoint)
	}
	return points
}
