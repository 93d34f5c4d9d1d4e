package hosts

import (
	"context"
	"io"
	"os/exec"
)

// teeScript copies its input to its output, and goes on reading when that is closed. No signal that is meant for ranks ends it.
const teeScript = `trap "" $(seq 64); exec tee /dev/null`

// runThroughTee runs c with its output going to w, in such a way that c can still write when this process has ended.
// The cache's steps last for as long as ranks do, and srun kills its step when it gets SIGPIPE.
func runThroughTee(c *exec.Cmd, w io.Writer) error {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	tee := Background(ctx, []string{"/bin/sh", "-c", teeScript})
	tee.Stdout, tee.Dir, tee.Env = w, "/", []string{"PATH=/usr/bin:/bin"}
	tee.Cancel = nil // it ends with its input
	toTee, err := tee.StdinPipe()
	if err == nil {
		err = tee.Start()
	}
	if err != nil {
		return err
	}
	c.Stdout, c.Stderr = toTee, toTee
	err = c.Run()
	_ = toTee.Close()
	cancel()       // tee then has its WaitDelay, in case a child of c keeps the pipe open
	_ = tee.Wait() // only c's end says anything about the hosts
	return err
}
