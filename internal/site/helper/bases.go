package helper

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/launch/scratch"
	"kestrel.example/treecache/internal/site/rpc"
	"kestrel.example/treecache/internal/sys/mounttable"
	"kestrel.example/treecache/internal/sys/owned"
)

// A launch that does not get rpc.Prefix has its prefix in its user's scratch.SiteBase, which only root can make.
// Each is a small tmpfs of its own, so a user who fills theirs stops nobody else. It holds mount points, sockets and locks.
const baseLimits = "size=16m,nr_inodes=64k"

// MakeBaseFor makes the base of a job's user before the job has a mount namespace, which may show no later mount.
// A failure is only logged, since it must not drain the node. A launch that lacks its base says so.
func MakeBaseFor(j rpc.Job) {
	if err := makeBase(int(j.UID)); err != nil {
		log.Print(err)
	}
}

// unmountIdleBases is for the end of a job that had the node to itself. On a shared node, another job may just have been given one.
// The mount points stay, since to remove one would also unmount it in the namespace of a job that is suspended.
func unmountIdleBases() {
	for _, m := range mountedBases() {
		_ = unix.Unmount(m.Mountpoint, unix.UMOUNT_NOFOLLOW) // one that is in use stays
	}
}

// mountedBases reads the mount table, since a user can put a FUSE mount over their base, and stall whoever looks at it.
func mountedBases() []*mountinfo.Info {
	mounts, _ := mounttable.Read(func(m *mountinfo.Info) (skip, stop bool) { // without /proc nothing runs
		return filepath.Dir(m.Mountpoint) != owned.SiteBases, false
	})
	return mounts
}

func makeBase(uid int) error {
	if err := makeBasesDir(); err != nil {
		return err
	}
	lock, err := os.Open(owned.SiteBases)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX); err != nil {
		return err
	}
	base := string(scratch.SiteBase(uid))
	for _, m := range mountedBases() {
		if m.Mountpoint == base {
			return nil
		}
	}
	if err := os.Mkdir(base, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	options := fmt.Sprintf("uid=%d,mode=700,%s", uid, baseLimits)
	return os.NewSyscallError("mount "+base, unix.Mount("treecache-user", base, "tmpfs", unix.MS_NOSUID|unix.MS_NODEV|unix.MS_NOEXEC, options))
}

// makeBasesDir makes a directory that users can enter but not open, so that none can hold its lock.
func makeBasesDir() error {
	unix.Umask(0o022)
	return cmp.Or(os.MkdirAll(filepath.Dir(owned.SiteBases), 0o755), os.MkdirAll(owned.SiteBases, 0o711))
}

// ServeBases starts to make a base for each user who connects to scratch.SiteSocket. It reads nothing from them.
func ServeBases() error {
	_ = os.Remove(scratch.SiteSocket) // an earlier service's
	if err := makeBasesDir(); err != nil {
		return err
	}
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: scratch.SiteSocket})
	if err != nil {
		return err
	}
	go func() {
		for {
			if c, err := listener.AcceptUnix(); err == nil {
				answerForBase(c)
			} else {
				time.Sleep(rpc.Tick)
			}
		}
	}()
	return os.Chmod(scratch.SiteSocket, 0o666) //nolint:gosec // every user may ask
}

func answerForBase(c *net.UnixConn) {
	defer c.Close()
	if err := makeCallersBase(c); err != nil {
		_, _ = io.WriteString(c, err.Error()) // the caller may have gone
	}
}

func makeCallersBase(c *net.UnixConn) (err error) {
	var caller *unix.Ucred
	raw, _ := c.SyscallConn() // never fails, and nor does Control
	_ = raw.Control(func(fd uintptr) { caller, err = unix.GetsockoptUcred(int(fd), unix.SOL_SOCKET, unix.SO_PEERCRED) })
	if err != nil {
		return err
	}
	ranges, _ := os.ReadFile("/etc/subuid") // a machine need have none
	if isSubordinate(int(caller.Uid), string(ranges)) && !isUser(int(caller.Uid)) {
		return fmt.Errorf("user %d is in a range of /etc/subuid, and `getent passwd` does not know it", caller.Uid)
	}
	return makeBase(int(caller.Uid))
}

// isUser asks the name service, whose IDs may overlap the ranges that useradd gives to local accounts.
func isUser(uid int) bool {
	ctx, cancel := context.WithTimeout(context.Background(), listenerGrace)
	defer cancel()
	return exec.CommandContext(ctx, "/usr/bin/getent", "passwd", strconv.Itoa(uid)).Run() == nil
}

// isSubordinate reports whether /etc/subuid lends uid to a user's containers. With those, one user could ask for 65,536 mounts.
func isSubordinate(uid int, subuid string) bool {
	for line := range strings.Lines(subuid) {
		_, numbers, _ := strings.Cut(line, ":")
		var first, count int
		if _, err := fmt.Sscanf(numbers, "%d:%d", &first, &count); err == nil && uid >= first && uid-first < count {
			return true
		}
	}
	return false
}
