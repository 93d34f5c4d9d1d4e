package rig

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/testbed/account"
)

const (
	// scratch is a file system in memory that only the sandbox sees.
	scratch = "/run"
	// self is a copy of this program that any user can run.
	self = scratch + "/tcfault"
)

// RunSandboxed runs this program as the first process of new process, mount and
// network namespaces. However it ends, the kernel then removes every process,
// mount and link that it made. It must call EnterSandbox first.
func RunSandboxed(ctx context.Context, stdout, stderr io.Writer, args ...string) error {
	own, err := ownCgroup()
	if err != nil {
		return err
	}
	group, err := own.child()
	if err != nil {
		return err
	}
	cmd := exec.CommandContext(ctx, "/proc/self/exe", args...)
	cmd.Stdout, cmd.Stderr = stdout, stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags: unix.CLONE_NEWPID | unix.CLONE_NEWNS | unix.CLONE_NEWNET, Pdeathsig: unix.SIGKILL, Setpgid: true,
	}
	if err = group.start(cmd); err == nil {
		err = cmd.Wait()
	}
	return errors.Join(err, group.remove())
}

// EnterSandbox prepares the namespaces of a process that RunSandboxed started.
func EnterSandbox() error {
	if os.Getpid() != 1 {
		return errors.New("this command only runs inside the harness's sandbox")
	}
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""); err != nil {
		return fmt.Errorf("make mounts private: %w", err)
	}
	return errors.Join(
		unix.Mount("proc", "/proc", "proc", 0, ""),
		unix.Mount("scratch", scratch, "tmpfs", 0, "mode=755"),
		account.OpenFUSE(),
		os.Mkdir(scratch+"/cache", 0), os.Chmod(scratch+"/cache", 0o777),
		install("/proc/1/exe", self),
		os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("1"), 0),
		batch(exec.Command("ip", "-batch", "-"), "link set lo up"),
	)
}

// install copies a program to where any user can run it.
func install(from, to string) error {
	_, err := output(exec.Command("install", from, to))
	return err
}

// batch runs cmd with lines as its input.
func batch(cmd *exec.Cmd, lines ...string) error {
	cmd.Stdin = strings.NewReader(strings.Join(lines, "\n") + "\n")
	_, err := output(cmd)
	return err
}

// output runs cmd, and puts what it complains of in the error.
func output(cmd *exec.Cmd) ([]byte, error) {
	var complaint strings.Builder
	cmd.Stderr = &complaint
	out, err := cmd.Output()
	if err != nil {
		return out, fmt.Errorf("%q: %w: %s", cmd.Args, err, strings.TrimSpace(complaint.String()))
	}
	return out, nil
}
