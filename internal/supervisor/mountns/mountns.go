// Package mountns gives a node a mount namespace in which the cache lies over
// paths of shared storage, and starts ranks in it.
//
// All of a node's ranks share the one namespace, since MPI's single-copy
// transfers fail between user namespaces. The cache process stays outside, and
// so sees real storage. An ordinary user also needs a user namespace, in which
// they keep their own user and group.
package mountns

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/supervisor/proc"
)

// BindCommand is the subcommand that must call Bind with its arguments.
const BindCommand = "bind-in-place"

// A Namespace lives until it is closed and its last rank has ended.
type Namespace struct{ handles []*os.File }

// link is the symlink by which ranks find a node's namespace of some kind.
func link(dir job.Dir, kind string) string { return filepath.Join(string(dir), kind+".ns") }

// Files returns the files that Make may leave in dir.
func Files(dir job.Dir) []string { return []string{link(dir, "mnt"), link(dir, "user")} }

// Make makes the namespace of the node in dir, whose mount must be up. No
// directory in paths may be a symlink.
func Make(dir job.Dir, paths []string) (*Namespace, error) {
	kinds := []string{"mnt"}
	attr := syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWNS}
	if uid, gid := os.Geteuid(), os.Getegid(); uid != 0 {
		kinds = append(kinds, "user")
		attr.Cloneflags |= unix.CLONE_NEWUSER
		attr.UidMappings = []syscall.SysProcIDMap{{ContainerID: uid, HostID: uid, Size: 1}}
		attr.GidMappings = []syscall.SysProcIDMap{{ContainerID: gid, HostID: gid, Size: 1}}
		attr.AmbientCaps = []uintptr{unix.CAP_SYS_ADMIN}
	}
	fds, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	ours, theirs := os.NewFile(uintptr(fds[0]), "binder"), os.NewFile(uintptr(fds[1]), "supervisor")
	defer ours.Close()
	binder, err := proc.Start(proc.Command{
		Path:   "/proc/self/exe",
		Args:   append([]string{"treecache", BindCommand, dir.Mount()}, paths...),
		Dir:    "/",
		Files:  []*os.File{theirs, theirs, theirs},
		Attr:   attr,
		Spared: true,
	})
	_ = theirs.Close()
	if err != nil {
		return nil, fmt.Errorf("--in-place needs user namespaces, which this machine refuses (%w); see `treecache doctor`", err)
	}

	// The binder waits while we take hold of its namespaces, and then speaks only to complain.
	ns := new(Namespace)
	for _, kind := range kinds {
		err = errors.Join(err, ns.hold(dir, binder.PID(), kind))
	}
	_ = unix.Shutdown(fds[0], unix.SHUT_WR)
	complaint, _ := io.ReadAll(ours)
	if exit := binder.Wait(); exit.Code() != 0 {
		err = fmt.Errorf("--in-place: the binder %v: %s", exit, complaint)
	}
	if err != nil {
		ns.Close()
		return nil, err
	}
	return ns, nil
}

func (ns *Namespace) hold(dir job.Dir, pid int, kind string) error {
	f, err := os.Open(fmt.Sprintf("/proc/%d/ns/%s", pid, kind))
	if err != nil {
		return err
	}
	ns.handles = append(ns.handles, f)
	return os.Symlink(fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), f.Fd()), link(dir, kind))
}

// Close lets go of ns, which may be nil.
func (ns *Namespace) Close() {
	if ns == nil {
		return
	}
	for _, f := range ns.handles {
		_ = f.Close()
	}
}

// Bind runs in the new namespace, and lays each path's view under prefix over it.
func Bind(prefix string, paths []string) error {
	if _, err := io.Copy(io.Discard, os.Stdin); err != nil {
		return err
	}
	// The machine's later mounts still come in, as automounts must; ours stay here.
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_SLAVE, ""); err != nil {
		return fmt.Errorf("this machine allows no mounts in a user namespace (%w); see `treecache doctor`", err)
	}
	for _, p := range paths {
		if err := unix.Mount(prefix+p, p, "", unix.MS_BIND|unix.MS_REC, ""); err != nil {
			return fmt.Errorf("put the cache over %q: %w", p, err)
		}
	}
	return nil
}
