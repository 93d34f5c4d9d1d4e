package hosts

import (
	"context"
	"io"
	"os"
	"os/exec"
)

// teeScript copies its input to its output, and goes on reading when that is closed. No signal that is meant for ranks ends it.
const teeScript = `trap "" $(seq 64); exec tee /dev/null`

// StartThroughTee starts c with its output going to w, in such a way that c can still write when this process has ended.
// The cache's steps last for as long as ranks do, and srun kills its step when it gets SIGPIPE. Call wait in place of c.Wait.
func StartThroughTee(c *exec.Cmd, w io.Writer) (wait func() error, err error) {
	in, out, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer in.Close()
	defer out.Close()
	ctx, cancel := context.WithCancel(context.Background())
	tee := Background(ctx, []string{"/bin/sh", "-c", teeScript})
	tee.Stdin, tee.Stdout, tee.Dir, tee.Env = in, w, "/", []string{"PATH=/usr/bin:/bin"}
	tee.Cancel = nil // it ends with its input
	c.Stdout, c.Stderr = out, out
	wait = func() error {
		err := c.Wait()
		cancel()       // tee then has its WaitDelay, in case a child of c keeps the pipe open
		_ = tee.Wait() // only c's end says anything about the hosts
		return err
	}
	if err = tee.Start(); err == nil {
		err = c.Start()
	}
	if err != nil {
		go wait() //nolint:errcheck // c has not started
	}
	return wait, err
}
