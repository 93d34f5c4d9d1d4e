package bench

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"kestrel.example/treecache/testbed/bench/usage"
	"kestrel.example/treecache/testbed/crashes"
)

// stopPatience is how long a child has to end before it is killed.
const stopPatience = 20 * time.Second

// self is this program, which is also the rank, the stand-in and the staging node.
func self() string {
	path, _ := os.Executable() // /proc is there, or nothing here would work
	return path
}

// A child is a process that runs until it is stopped.
type child struct {
	cmd *exec.Cmd
	// lines has its standard output, and is closed when that ends.
	lines chan string
	// ended is closed when it has exited.
	ended chan struct{}
	// crash is the first that it or a descendant has reported.
	crash atomic.Pointer[error]
}

// startChild starts cmd, which may print up to so many lines that nobody reads.
func startChild(cmd *exec.Cmd, lines int) (*child, error) {
	r, w, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer w.Close()
	messages, stderr, err := os.Pipe()
	if err != nil {
		r.Close()
		return nil, err
	}
	defer stderr.Close()
	c := &child{cmd: cmd, lines: make(chan string, lines), ended: make(chan struct{})}
	go c.relay(messages)
	cmd.Stdout, cmd.Stderr = w, stderr
	// In its own group it is spared Ctrl-C, so that things are stopped in order.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGTERM}
	if err := cmd.Start(); err != nil {
		r.Close()
		return nil, err
	}
	go func() {
		defer r.Close()
		defer close(c.lines)
		for scanner := bufio.NewScanner(r); scanner.Scan(); {
			c.lines <- scanner.Text()
		}
	}()
	go func() {
		defer close(c.ended)
		_ = cmd.Wait() // ProcessState has it
	}()
	return c, nil
}

// relay passes on the child's messages, and notes a crash among them.
func (c *child) relay(messages *os.File) {
	defer messages.Close()
	for lines := bufio.NewReader(messages); ; {
		line, err := lines.ReadBytes('\n')
		_, _ = os.Stderr.Write(line) // there is nowhere else to say so
		if crash := crashes.In(line); crash != nil {
			c.crash.CompareAndSwap(nil, &crash)
		}
		if err != nil {
			return
		}
	}
}

func (c *child) pid() int { return c.cmd.Process.Pid }

// line returns the next line that the child prints.
func (c *child) line(ctx context.Context) (string, error) {
	select {
	case line, ok := <-c.lines:
		if ok {
			return line, nil
		}
		<-c.ended
		return "", fmt.Errorf("%s ended early: %v", nameOf(c.cmd), c.cmd.ProcessState)
	case <-ctx.Done():
		return "", fmt.Errorf("%s is not ready: %w", nameOf(c.cmd), context.Cause(ctx))
	}
}

// stop ends the child and waits for it. It fails if the child or a descendant has ever crashed.
func (c *child) stop() error {
	_ = c.cmd.Process.Signal(syscall.SIGTERM) // it may have ended
	select {
	case <-c.ended:
		if crash := c.crash.Load(); crash != nil {
			return fmt.Errorf("%s: %w", nameOf(c.cmd), *crash)
		}
		return nil
	case <-time.After(stopPatience):
		signalAll(usage.Family(c.pid()), syscall.SIGKILL)
		return fmt.Errorf("%s did not stop within %v", nameOf(c.cmd), stopPatience)
	}
}

func signalAll(pids []int, signal syscall.Signal) {
	for _, pid := range pids {
		_ = syscall.Kill(pid, signal) // it may have ended
	}
}

// output runs a program to its end, and returns what it printed.
func output(ctx context.Context, env []string, argv ...string) ([]byte, error) {
	return observedOutput(ctx, env, func(int) {}, argv)
}

// observedOutput is output for a caller that wants to know the process.
func observedOutput(ctx context.Context, env []string, started func(pid int), argv []string) ([]byte, error) {
	cmd := exec.CommandContext(ctx, argv[0], argv[1:]...)
	var stdout, stderr bytes.Buffer
	cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), env...), &stdout, &stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGTERM}
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	cmd.WaitDelay = stopPatience
	err := cmd.Start()
	if err == nil {
		started(cmd.Process.Pid)
		err = errors.Join(cmd.Wait(), crashes.In(stderr.Bytes()))
	}
	if err != nil {
		said := strings.TrimSpace(stderr.String())
		return nil, fmt.Errorf("%s: %w: %s", nameOf(cmd), err, said[max(0, len(said)-400):])
	}
	return stdout.Bytes(), nil
}

// nameOf returns the first two words of a command, or of the one that it starts through env or taskset.
func nameOf(cmd *exec.Cmd) string {
	words := cmd.Args
	for {
		switch {
		case words[0] == "taskset":
			words = words[3:]
		case words[0] == "env" || strings.Contains(words[0], "="):
			words = words[1:]
		default:
			return filepath.Base(words[0]) + " " + words[1]
		}
	}
}

// A cleanup is a list of things to undo.
type cleanup []func() error

func (c *cleanup) later(f func() error) { *c = append(*c, f) }

// undo undoes them all, the last first.
func (c *cleanup) undo() (err error) {
	for _, f := range slices.Backward(*c) {
		err = errors.Join(err, f())
	}
	return err
}
