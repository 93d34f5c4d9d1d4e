package helper

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/site/rpc"
	"kestrel.example/treecache/internal/sys/fstype"
	"kestrel.example/treecache/internal/sys/mounttable"
	"kestrel.example/treecache/internal/sys/procfs"
	"kestrel.example/treecache/internal/sys/timed"
)

const (
	// records has a file for each job between its prolog and its epilog. The site helper locks it, and writes the ID of the job's keeper there.
	records = "/run/treecache/holders/"
	// epilogSignal is not SIGTERM, which must not take a running job's mounts away.
	epilogSignal = unix.SIGUSR1

	listenerGrace = 5 * time.Second
	epilogPoll    = 10 * time.Millisecond
)

func claimRecord(id string) (*os.File, error) {
	if err := errors.Join(os.MkdirAll(rpc.Dir, 0o755), makePrefix(), os.MkdirAll(records, 0o700)); err != nil {
		return nil, err
	}
	record, err := os.Create(records + id)
	if err != nil {
		return nil, err
	}
	return record, unix.FcntlFlock(record.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK})
}

// makePrefix is for a machine on which the view's service has never run. It does not ask a file system that is mounted there.
func makePrefix() error {
	if err := os.Mkdir(rpc.Prefix, 0o755); !errors.Is(err, os.ErrExist) {
		return err
	}
	return nil
}

// signalHelper reports whether the job has a site helper still.
func signalHelper(id string, signal unix.Signal) bool {
	record, err := os.Open(records + id)
	if err != nil {
		return false
	}
	defer record.Close()
	lock := unix.Flock_t{Type: unix.F_WRLCK}
	return unix.FcntlFlock(record.Fd(), unix.F_GETLK, &lock) == nil && lock.Pid > 0 && unix.Kill(int(lock.Pid), signal) == nil
}

// Epilog ends a job's site helper, if it has one, and removes its mounts.
func Epilog(id string) error {
	if err := checkID(id); err != nil {
		return err
	}
	if _, err := os.Lstat(records + id); err == nil { // the job has the node to itself
		defer unmountIdleBases()
	}
	by := epilogsDeadline(lodgingOf(id).KillWait)
	dismiss(id, by)
	defer evict(id, by) // a listener that has outlived its site helper tidies up during the sweep
	return sweep(by)
}

// A deadline cuts short all of a hook's waits, which add up if storage has stalled a process that no signal ends. Its zero value cuts none.
type deadline struct{ time.Time }

// epilogsDeadline comes a little before the least limit to which slurmConf.fitted gives that killWait.
func epilogsDeadline(killWait time.Duration) deadline {
	const spare = 2 * time.Second
	return deadline{time.Now().Add(2*cmp.Or(killWait, listenerGrace) + 2*listenerGrace - spare)}
}

func (d deadline) cut(wait time.Duration) time.Duration {
	if d.IsZero() {
		return wait
	}
	return min(wait, time.Until(d.Time))
}

func dismiss(id string, by deadline) {
	signalHelper(id, epilogSignal)
	await(by.cut(lodgingOf(id).KillWait+2*listenerGrace), func() bool { return !signalHelper(id, unix.SIGCONT) })
	await(by.cut(listenerGrace), func() bool { return !signalHelper(id, unix.SIGKILL) })
	_ = os.Remove(records + id) // a job on shared nodes has none
}

// ClearFor removes what is left of jobs whose epilog never ran here. A job that is only suspended stays, beneath the new one.
func ClearFor(id string) error {
	others, _ := os.ReadDir(records) // there is none before the first job
	for _, other := range others {
		text, _ := os.ReadFile(records + other.Name()) // then it has no keeper
		if keeper, _ := strconv.Atoi(string(text)); other.Name() == id || !alive(keeper) {
			dismiss(other.Name(), deadline{})
			defer evict(other.Name(), deadline{})
		}
	}
	return sweep(deadline{})
}

func await(limit time.Duration, done func() bool) bool {
	for began := time.Now(); !done(); time.Sleep(epilogPoll) {
		if time.Since(began) > limit {
			return false
		}
	}
	return true
}

// leftMounts returns those of every job that has no record.
func leftMounts() ([]*mountinfo.Info, error) {
	return mounttable.Read(func(m *mountinfo.Info) (skip, stop bool) {
		name, ours := strings.CutPrefix(m.Source, rpc.SourcePrefix)
		id, _, _ := strings.Cut(name, "@")
		return !ours || checkID(id) != nil || unix.Access(records+id, unix.F_OK) == nil, false
	})
}

// sweep removes them. One that lies beneath another job's goes after that.
func sweep(by deadline) error {
	mounts, err := leftMounts()
	removeCovers(mounts, by) // first, since they may hide the place for the job's record
	// A user can give a mount of their own any source, but cannot put it on these two directories.
	isLeft := func(dir string) bool {
		top := deviceAt(dir)
		now, _ := leftMounts() // a dead site helper's mount can land meanwhile, if it has waited for a call in the trap
		return slices.ContainsFunc(now, func(m *mountinfo.Info) bool { return m.Mountpoint == dir && deviceIn(m) == top })
	}
	for err == nil && isLeft(rpc.Dir) {
		// A listener that has outlived its site helper takes this as the job's end, and keeps the mount busy until it has tidied up.
		_ = os.Remove(rpc.Path)
		if !await(by.cut(listenerGrace), func() bool { return unix.Unmount(rpc.Dir, 0) == nil }) {
			err = os.NewSyscallError("unmount "+rpc.Dir, unix.Unmount(rpc.Dir, unix.MNT_DETACH))
		}
	}
	for err == nil && isLeft(rpc.Prefix) { // by force, all calls that wait fail
		err = os.NewSyscallError("unmount "+rpc.Prefix, unix.Unmount(rpc.Prefix, unix.MNT_FORCE|unix.MNT_DETACH))
	}
	restoreView(by)
	return err
}

func removeCovers(mounts []*mountinfo.Info, by deadline) {
	uncovered := make(chan struct{})
	go func() {
		defer close(uncovered)
		for _, m := range slices.Backward(mounts) {
			if fstype.Of(m.FSType).Class == fstype.Own && !job.Within(m.Mountpoint, rpc.Prefix) {
				_ = removeCover(m) // the next sweep tries again
			}
		}
	}()
	timed.Wait(uncovered, by.cut(listenerGrace)) // storage has stalled, which is no fault of this node's
}

func deviceIn(m *mountinfo.Info) uint64 { return unix.Mkdev(uint32(m.Major), uint32(m.Minor)) }

// UncoverCommand follows "treecache site" in the command that calls Uncover.
const UncoverCommand = "uncover"

// removeCover is for one whose site helper died. Only its path leads there, so a process of the user's walks that, with the right to unmount.
func removeCover(m *mountinfo.Info) error {
	var owner rpc.Job
	_, ids, _ := strings.Cut(m.VFSOptions, "user_id=")
	if _, err := fmt.Sscanf(ids, "%d,group_id=%d", &owner.UID, &owner.GID); err != nil {
		return err
	}
	program, err := os.Executable()
	argv := slices.Insert(owner.AsUser(program, "site", UncoverCommand), 1, "--inh-caps=+sys_admin", "--ambient-caps=+sys_admin")
	return cmp.Or(err, owner.Run(listenerGrace, fmt.Sprintf("%d %q", deviceIn(m), m.Mountpoint), argv))
}

// Uncover is that process. It unmounts nothing but the device that root has named.
func Uncover() error {
	device, path := uint64(0), ""
	_, _ = fmt.Scanf("%d %q", &device, &path) // or else there is nothing to open
	top, err := openPath(path)
	if err != nil || deviceOf(top) != device {
		return cmp.Or(err, errors.New("it has moved"))
	}
	return unix.Unmount(procfs.ByDescriptor(top), unix.MNT_FORCE|unix.MNT_DETACH)
}
