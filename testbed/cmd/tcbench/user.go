package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/testbed/account"
)

// runAsUser has root run this same command as an ordinary user, who is given the
// benchmark's directory and results file.
func (f *flags) runAsUser(ctx context.Context) error {
	user, err := account.Get()
	if err != nil {
		return err
	}
	remove, err := f.makeDir()
	if err != nil {
		return err
	}
	defer remove()
	if err := user.Own(f.Dir); err != nil {
		return err
	}
	if f.json != "" {
		if err := os.WriteFile(f.json, nil, 0o644); err != nil {
			return err
		}
		if err := user.Own(f.json); err != nil {
			return err
		}
	}

	// The mount namespace is this thread's alone, and the child inherits it.
	runtime.LockOSThread()
	if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		return fmt.Errorf("make a mount namespace: %w", err)
	}
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""); err != nil {
		return fmt.Errorf("make mounts private: %w", err)
	}
	if err := account.OpenFUSE(); err != nil {
		return err
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	cmd := exec.CommandContext(ctx, self, slices.Concat(os.Args[1:], []string{"--dir", f.Dir})...)
	cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), user.Env()...), os.Stdout, os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: user.Credential(), Pdeathsig: syscall.SIGTERM}
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	if err := cmd.Run(); err != nil {
		return fmt.Errorf("as %s: %w", account.Name, err)
	}
	return nil
}
