// Package mountns gives a node a mount namespace in which the cache is bound over
// directories of shared storage, and starts ranks in it. Every other path is untouched.
//
// All of a node's ranks share the one namespace, since MPI's single-copy
// transfers fail between user namespaces. The cache process stays outside, and
// so sees real storage. An ordinary user also needs a user namespace, in which
// they keep their own user and group.
package mountns

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/sys/procfs"
)

const nsenter = "/usr/bin/nsenter"

// Attr returns the attributes of the process that must call Keep.
func Attr() syscall.SysProcAttr {
	attr := syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWNS}
	if uid, gid := os.Geteuid(), os.Getegid(); uid != 0 {
		attr.Cloneflags |= unix.CLONE_NEWUSER
		attr.UidMappings = []syscall.SysProcIDMap{{ContainerID: uid, HostID: uid, Size: 1}}
		attr.GidMappings = []syscall.SysProcIDMap{{ContainerID: gid, HostID: gid, Size: 1}}
		attr.AmbientCaps = []uintptr{unix.CAP_SYS_ADMIN} // to mount
	}
	return attr
}

// Check returns why this machine cannot serve a directory in place, if it cannot.
func Check() error {
	// nsenter is needed too, so it serves as the trial's program.
	trial, attr := exec.Command(nsenter, "--version"), Attr()
	attr.Unshareflags = unix.CLONE_NEWNS // for which Go makes a mount
	trial.SysProcAttr, trial.Env = &attr, []string{}
	if _, err := exec.LookPath(nsenter); err != nil {
		return fmt.Errorf("nsenter, from util-linux, is missing (%w)", errors.Unwrap(err))
	}
	if err := trial.Run(); err != nil {
		return fmt.Errorf("this machine refuses mounts in a user namespace (%w)", errors.Unwrap(err))
	}
	return nil
}

// link is the symlink by which ranks find a node's namespace of some kind, or its program.
func link(dir job.Dir, kind string) string { return filepath.Join(dir.MountHolder(), kind) }

// Open returns the same file as Publish has.
func Open(dir job.Dir) (*os.File, error) { return os.Open(link(dir, "mnt")) }

// Publish leads the ranks of the node in dir into the namespaces of process pid.
// Keep the file open for as long as Holds is asked: ranks are known by the number of
// their namespace, and once nothing holds that, the kernel gives it to a stranger.
func Publish(dir job.Dir, pid int) (*os.File, error) {
	own := procfs.Dir(pid) + "/"
	held, err := os.Open(own + "ns/mnt")
	if err != nil {
		return nil, err
	}
	name, err := os.Readlink(own + "ns/mnt")
	origin, originErr := os.Readlink("/proc/self/ns/mnt") // the namespace that it was copied from
	err = errors.Join(err, originErr, os.Symlink(origin, link(dir, "origin")))
	if os.Geteuid() != 0 {
		err = errors.Join(err, os.Symlink(own+"ns/user", link(dir, "user")))
	}
	return held, errors.Join(err, os.Symlink(name, link(dir, "name")), os.Symlink(own+"exe", link(dir, "exe")), os.Symlink(own+"ns/mnt", link(dir, "mnt")))
}
