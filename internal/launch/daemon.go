package launch

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/launch/hosts"
	"kestrel.example/treecache/internal/launch/scratch"
	"kestrel.example/treecache/internal/launch/wrap"
	"kestrel.example/treecache/internal/supervisor/proc"
	"kestrel.example/treecache/internal/sys/timed"
)

// `treecache start` must return while its launcher lives on. So it runs itself again as a
// daemon, which `treecache stop` finds by the lock on its directory.

// stopPoll is how often a daemon that has had a signal looks whether StopDaemon has been called since.
const stopPoll = 50 * time.Millisecond

// StartDaemon runs this program with arguments in the background, passes on its
// messages until it calls BecomeDaemon, and returns the exports that it gave there.
func StartDaemon(ctx context.Context, arguments []string) (string, error) {
	program, err := os.Executable()
	if err != nil {
		return "", err
	}
	c := hosts.Background(context.WithoutCancel(ctx), append([]string{program}, arguments...))
	stdout, outErr := c.StdoutPipe()
	stderr, errErr := c.StderrPipe()
	if err := errors.Join(outErr, errErr); err != nil {
		return "", err
	}
	if err := c.Start(); err != nil {
		return "", err
	}
	defer context.AfterFunc(ctx, func() { _ = c.Cancel() })()
	_, _ = io.Copy(os.Stderr, stderr) // it has failed if there are no exports
	exports, err := io.ReadAll(stdout)
	if err != nil || len(exports) == 0 {
		return "", errors.Join(errors.New("the cache was not started"), err)
	}
	return string(exports), nil
}

// BecomeDaemon gives exports to the process that called StartDaemon, sends its own further output
// to the log, which lets that process end, and returns when StopDaemon is called or the job is over.
// Outside a job, it also returns when ctx ends.
// The daemon must pass its result to end, for StopDaemon.
func (f *Fleet) BecomeDaemon(ctx context.Context, exports string) (end func(error) error, err error) {
	over, inJob := f.whenOver() // while the process that called StartDaemon still leads to the job's script
	log, logErr := os.OpenFile(f.DaemonLog(), os.O_WRONLY|os.O_CREATE, 0o600)
	output, outputErr := os.OpenFile(f.DaemonOutput(), os.O_WRONLY|os.O_CREATE, 0o600)
	outcome, err := os.OpenFile(f.DaemonOutcome(), os.O_WRONLY|os.O_CREATE, 0o600)
	// If this process is killed, only its directory tells the caller's later steps that it was not stopped.
	if err := errors.Join(logErr, outputErr, err, f.claim.KeepFor(os.Getppid())); err != nil {
		return nil, err
	}
	defer log.Close()
	defer output.Close()
	_, _ = outcome.WriteString(wrap.Killed)     // which also keeps room on a disk that fills up
	_ = unix.Flock(int(log.Fd()), unix.LOCK_EX) // until this process ends, for StopDaemon to wait on
	if _, err := fmt.Print(exports); err != nil {
		return nil, err
	}
	for stream, file := range map[int]*os.File{unix.Stdout: output, unix.Stderr: log} {
		if err := unix.Dup3(int(file.Fd()), stream, 0); err != nil {
			return nil, err
		}
	}
	select {
	case <-ctx.Done():
	case <-over:
		if f.Job == "" && !inJob { // its directory stays, to tell later steps that it was not stopped
			f.claim = nil
		}
	}
	// A scheduler's signal is for the script, which may catch it and launch a last step.
	for waiting := inJob; waiting && !f.StopAsked(); {
		waiting = !timed.Wait(over, stopPoll)
	}
	return func(result error) error {
		word := wrap.Succeeded
		if result != nil {
			word = result.Error()
		}
		_, err := outcome.WriteAt([]byte(word), 0)
		return errors.Join(err, outcome.Truncate(int64(len(word))))
	}, nil
}

// whenOver returns a channel that is closed when the scheduler's job has ended, which need not kill
// this process. Outside a job, it is closed when no agent is left.
func (f *Fleet) whenOver() (_ <-chan struct{}, inJob bool) {
	script, inJob := proc.JobScript()
	over, goesOn := make(chan struct{}), func() bool { return !script.Exiting() }
	go func() {
		defer close(over)
		if !inJob {
			<-f.ended
			goesOn = f.hasAgentHere // which may have lost only its ssh
		}
		for goesOn() {
			time.Sleep(time.Second)
		}
	}()
	return over, inJob
}

func (f *Fleet) hasAgentHere() bool {
	_, none := scratch.Owner(f.Dir)
	return none == nil && f.OnHost()
}
