package rig

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// scratch is a file system in memory that only the sandbox sees.
const scratch = "/run"

// Sandboxed returns a command that runs this program as the first process of new
// process, mount and network namespaces. However it ends, the kernel then removes
// every process, mount and link that it made. It must call EnterSandbox first.
func Sandboxed(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, "/proc/self/exe", args...)
	cmd.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags: unix.CLONE_NEWPID | unix.CLONE_NEWNS | unix.CLONE_NEWNET, Pdeathsig: unix.SIGKILL, Setpgid: true,
	}
	return cmd
}

// EnterSandbox prepares the namespaces of a process that Sandboxed started.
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
		os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("1"), 0),
		batch(exec.Command("ip", "-batch", "-"), "link set lo up"),
	)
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
