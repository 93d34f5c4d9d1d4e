package launch

import (
	"os"
	"os/exec"
	"os/signal"
	"syscall"

	"golang.org/x/sys/unix"
)

// Foreground runs the user's command with this process's streams and signals,
// and returns its exit status as a shell would.
func Foreground(argv, environ []string) (int, error) {
	c := exec.Command(argv[0], argv[1:]...)
	c.Env, c.Stdin, c.Stdout, c.Stderr = environ, os.Stdin, os.Stdout, os.Stderr
	// To kill this process is to kill the command that it stands in for.
	c.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}

	signals := make(chan os.Signal, 8)
	signal.Notify(signals, syscall.SIGINT, syscall.SIGQUIT, syscall.SIGTERM, syscall.SIGHUP, syscall.SIGUSR1, syscall.SIGUSR2)
	defer close(signals)
	defer signal.Stop(signals)
	if err := c.Start(); err != nil {
		return 0, err
	}
	go func() {
		for s := range signals {
			// A terminal has sent these to the command already, and to srun a second one means more.
			if typed := s == syscall.SIGINT || s == syscall.SIGQUIT; !typed || !ownsTerminal() {
				_ = c.Process.Signal(s) // it may just have ended
			}
		}
	}()
	if err := c.Wait(); c.ProcessState == nil {
		return 0, err
	}
	if status := c.ProcessState.Sys().(syscall.WaitStatus); status.Signaled() {
		return 128 + int(status.Signal()), nil
	}
	return c.ProcessState.ExitCode(), nil
}

func ownsTerminal() bool {
	tty, err := os.Open("/dev/tty")
	if err != nil {
		return false
	}
	defer tty.Close()
	group, err := unix.IoctlGetInt(int(tty.Fd()), unix.TIOCGPGRP)
	return err == nil && group == unix.Getpgrp()
}
