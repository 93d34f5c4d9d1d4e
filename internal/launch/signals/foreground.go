// Package signals runs the user's command so that it gets each signal once, as it would with no cache.
package signals

import (
	"context"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"time"

	"kestrel.example/treecache/internal/supervisor/proc"
	"kestrel.example/treecache/internal/sys/timed"
)

// This process stands where the user's command would stand with no cache. A signal may be sent to it alone, and
// must be passed on. Or a terminal or a scheduler sends one to many processes, and the command has it already.
// Linux does not say which, so witnesses stand beside the command, and what reaches them is not passed on.

const (
	// spreadTime is how long a sender may take to reach all of a job's processes.
	spreadTime = 250 * time.Millisecond
	// checkEvery is how long a witness may keep a signal that was never sent to this process.
	checkEvery = time.Second
)

// Foreground runs argv with this process's streams and signals, unless ctx has ended, and returns how it ended.
// It stands for the user's command, whose words are typed.
func Foreground(ctx context.Context, argv, environ, typed []string) (syscall.WaitStatus, error) {
	c := exec.Command(argv[0], argv[1:]...)
	c.Env, c.Stdin, c.Stdout, c.Stderr = environ, os.Stdin, os.Stdout, os.Stderr
	// To kill this process is to kill the command that it stands in for.
	c.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}

	f := forwarder{make(chan os.Signal, 64), newWitness(typed, false), newWitness(typed, true)}
	defer f.inGroup.end()
	defer f.apart.end()
	signal.Notify(f.signals, proc.Passable...)
	defer signal.Stop(f.signals)
	err := ctx.Err()
	if err == nil {
		err = proc.WithFirstSignals(c.Start)
	}
	if err != nil {
		return 0, err
	}
	signal.Notify(f.signals, proc.Passable...) // the command may catch one that it began by ignoring
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		err = c.Wait()
	}()
	f.run(c.Process, ended)
	if c.ProcessState == nil {
		return 0, err
	}
	return c.ProcessState.Sys().(syscall.WaitStatus), nil
}

// Interruptible calls clean, which a Ctrl-C must not cut short, and reports whether one came meanwhile.
func Interruptible(clean func()) (interrupted bool) {
	w := newWitness(nil, false)
	defer w.end()
	clean()
	return w.seen().has(syscall.SIGINT) && !proc.IgnoredAtFirst(syscall.SIGINT)
}

// A forwarder passes on the signals that would have reached a command, and have not.
type forwarder struct {
	signals chan os.Signal
	// inGroup is in this process's group, and apart in one of its own.
	inGroup, apart *witness
}

// run returns once ended is closed.
func (f forwarder) run(command *os.Process, ended <-chan struct{}) {
	checks := time.NewTicker(checkEvery)
	defer checks.Stop()
	for {
		var caught []os.Signal
		select {
		case <-ended:
			return
		case s := <-f.signals:
			caught = append(caught, s)
		case <-checks.C:
			if f.inGroup.seen()|f.apart.seen() == 0 {
				continue
			}
		}
		if timed.Wait(ended, spreadTime) {
			return
		}
		seen, seenApart := f.inGroup.take(), f.apart.take()
		if group, _ := syscall.Getpgid(command.Pid); group != syscall.Getpgrp() { // timeout, for one, makes its own
			seen = seenApart
		}
		for len(f.signals) > 0 {
			caught = append(caught, <-f.signals)
		}
		for _, s := range caught {
			if !seen.has(s) {
				_ = command.Signal(s) // it may just have ended
			}
		}
	}
}
