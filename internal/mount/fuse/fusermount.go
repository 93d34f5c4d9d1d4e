package fuse

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// ErrMountPoint says that the directory is at fault, and not FUSE.
var ErrMountPoint = errors.New("fusermount allows no mount on this kind of file system, such as ramfs; choose another with --tmp-dir or --dir")

// fusermount returns a command for the setuid helper of libfuse 3, or else 2. PATH
// comes last, since a user's mostly begins on shared storage.
func fusermount(args ...string) *exec.Cmd {
	return firstRunnable([]string{"/usr/bin/fusermount3", "/usr/bin/fusermount", "fusermount3", "fusermount"}, args)
}

// firstRunnable returns a command for the first of programs that the user may run, or else one that fails and says why.
func firstRunnable(programs, args []string) *exec.Cmd {
	why := errors.New("fusermount3 is not installed: ask staff for the package fuse3")
	for _, program := range programs {
		path, err := exec.LookPath(program)
		if err == nil {
			return exec.Command(path, args...)
		}
		if errors.Is(err, os.ErrPermission) && !errors.Is(why, os.ErrPermission) {
			why = fmt.Errorf("%s is installed, but you may not run it (%w): ask staff for leave, which often comes with the group fuse", program, os.ErrPermission)
		}
	}
	return &exec.Cmd{Path: programs[0], Args: programs[:1], Err: why}
}

// run runs cmd, and puts what it said into its error.
func run(cmd *exec.Cmd) error {
	out, err := cmd.CombinedOutput()
	if err != nil && len(out) > 0 {
		return errors.New(strings.TrimSpace(string(out)))
	}
	return err
}

// mountAsUser mounts a FUSE file system on dir and returns its connection.
func mountAsUser(dir string) (int, error) {
	// fusermount examines the mount point, so it will not cover a dead mount.
	if err := Detach(dir); err != nil {
		return 0, err
	}
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	defer unix.Close(pair[0])
	theirs := os.NewFile(uintptr(pair[1]), "fusermount")
	defer theirs.Close()

	cmd := fusermount("-o", "ro,default_permissions,fsname="+name+",subtype="+name, "--", dir)
	if filepath.Base(cmd.Path) == "fusermount" { // libfuse 3 needs no leave to cover the supervisor's symlinks
		cmd.Args[2] += ",nonempty"
	}
	cmd.Env, cmd.ExtraFiles = []string{"_FUSE_COMMFD=3"}, []*os.File{theirs}
	if err := run(cmd); err != nil {
		if strings.Contains(err.Error(), "filesystem type") { // "mounting over filesystem type 0x858458f6 is forbidden"
			err = fmt.Errorf("%w: %w", ErrMountPoint, err)
		}
		return 0, err
	}
	fds, err := ReceiveDescriptors(pair[0], unix.MSG_DONTWAIT)
	if err != nil {
		return 0, fmt.Errorf("receive a FUSE connection: %w", err)
	}
	return fds[0], nil
}
