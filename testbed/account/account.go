// Package account lets root run programs as users really do: with an ordinary
// uid, a project group beside their own, and a /dev/fuse that is open to all.
// Root skips user namespaces and fusermount, and the uid of "nobody" is also what
// an unmapped owner shows as, so either would hide faults.
package account

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"
)

// The account's names. They are those of scripts/as-user.
const (
	Name    = "tcuser"
	Project = "tcproject"
)

// A User is the ordinary account.
type User struct {
	UID, GID, ProjectGID int
	Home                 string
}

// Get returns the account, and makes it if it is missing, which takes root.
func Get() (User, error) {
	const create = `getent passwd $0 || flock /etc sh -c "groupadd --force $1; getent passwd $0 || useradd --create-home --groups $1 $0"`
	if out, err := exec.Command("sh", "-c", create, Name, Project).CombinedOutput(); err != nil {
		return User{}, fmt.Errorf("make the account %s: %w: %s", Name, err, out)
	}
	who, userErr := user.Lookup(Name)
	project, groupErr := user.LookupGroup(Project)
	if err := errors.Join(userErr, groupErr); err != nil {
		return User{}, err
	}
	number := func(id string) int { n, _ := strconv.Atoi(id); return n } // always a number on Linux
	return User{number(who.Uid), number(who.Gid), number(project.Gid), who.HomeDir}, nil
}

// Credential is for a command's SysProcAttr.
func (u User) Credential() *syscall.Credential {
	return &syscall.Credential{Uid: uint32(u.UID), Gid: uint32(u.GID), Groups: []uint32{uint32(u.GID), uint32(u.ProjectGID)}}
}

// Env is what to add to the environment of a command that runs as u.
func (u User) Env() []string { return []string{"HOME=" + u.Home, "USER=" + Name, "LOGNAME=" + Name} }

// Argv returns a command line by which root runs argv as u, in the same process.
// It is for where something must come first, such as nsenter.
func (u User) Argv(argv ...string) []string {
	become := []string{"setpriv", "--reuid", Name, "--regid", Name, "--init-groups", "env"}
	return append(append(become, u.Env()...), argv...)
}

// Own gives u the files or directories, though not what is in them.
func (u User) Own(paths ...string) (err error) {
	for _, p := range paths {
		err = errors.Join(err, os.Lchown(p, u.UID, u.GID))
	}
	return err
}

// OpenFUSE covers /dev/fuse with one that any user may open, as a compute node's
// is. The caller must be root, in a mount namespace that shares no mounts.
func OpenFUSE() error {
	dir, err := os.MkdirTemp("", "devices")
	if err != nil {
		return err
	}
	defer os.Remove(dir)
	if err := unix.Mount("devices", dir, "tmpfs", 0, ""); err != nil {
		return fmt.Errorf("mount a directory for devices: %w", err)
	}
	device := filepath.Join(dir, "fuse")
	return errors.Join(
		unix.Mknod(device, unix.S_IFCHR, int(unix.Mkdev(10, 229))),
		os.Chmod(device, 0o666),
		unix.Mount(device, "/dev/fuse", "", unix.MS_BIND, ""),
		unix.Unmount(dir, 0),
	)
}
