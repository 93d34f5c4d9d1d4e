package site

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/door"
	"kestrel.example/treecache/internal/job"
)

const (
	// records has a file for each job between its prolog and its epilog. The holder locks it, and writes the ID of the job's keeper there.
	records = "/run/treecache/holders/"
	// epilogSignal is not SIGTERM, which must not take a running job's mounts away.
	epilogSignal = unix.SIGUSR1

	listenerGrace = 5 * time.Second
	epilogPoll    = 10 * time.Millisecond
)

func claimRecord(id string) (*os.File, error) {
	if err := errors.Join(os.MkdirAll(door.Dir, 0o755), os.MkdirAll(records, 0o700)); err != nil {
		return nil, err
	}
	record, err := os.Create(records + id)
	if err != nil {
		return nil, err
	}
	return record, unix.FcntlFlock(record.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK})
}

// signalHolder reports whether the job has a holder still.
func signalHolder(id string, signal unix.Signal) bool {
	record, err := os.Open(records + id)
	if err != nil {
		return false
	}
	defer record.Close()
	lock := unix.Flock_t{Type: unix.F_WRLCK}
	return unix.FcntlFlock(record.Fd(), unix.F_GETLK, &lock) == nil && lock.Pid > 0 && unix.Kill(int(lock.Pid), signal) == nil
}

// Epilog ends a job's holder, if it has one, and removes its mounts.
func Epilog(id string) error {
	if err := checkID(id); err != nil {
		return err
	}
	dismiss(id)
	return sweep()
}

func dismiss(id string) {
	signalHolder(id, epilogSignal)
	await(2*listenerGrace, func() bool { return !signalHolder(id, unix.SIGCONT) })
	await(listenerGrace, func() bool { return !signalHolder(id, unix.SIGKILL) })
	_ = os.Remove(records + id) // a job on shared nodes has none
}

// clearFor removes what is left of jobs whose epilog never ran here. A job that is only suspended stays, beneath the new one.
func clearFor(id string) error {
	others, _ := os.ReadDir(records) // there is none before the first job
	for _, other := range others {
		text, _ := os.ReadFile(records + other.Name()) // then it has no keeper
		if keeper, _ := strconv.Atoi(string(text)); other.Name() == id || !alive(keeper) {
			dismiss(other.Name())
		}
	}
	return sweep()
}

func await(limit time.Duration, done func() bool) {
	for began := time.Now(); !done() && time.Since(began) < limit; {
		time.Sleep(epilogPoll)
	}
}

// sweep removes the mounts of every job that has no record. One that lies beneath another job's goes after that.
func sweep() error {
	mounts, err := mountinfo.GetMounts(func(m *mountinfo.Info) (skip, stop bool) {
		name, ours := strings.CutPrefix(m.Source, door.SourcePrefix)
		id, _, _ := strings.Cut(name, "@")
		return !ours || checkID(id) != nil || unix.Access(records+id, unix.F_OK) == nil, false
	})
	// A user can give a mount of their own any source, but cannot put it on these two directories.
	for dir, flags := range map[string]int{door.Prefix: unix.MNT_FORCE | unix.MNT_DETACH, door.Dir: unix.MNT_DETACH} {
		onTop := func(m *mountinfo.Info) bool { return m.Mountpoint == dir && deviceIn(m) == deviceAt(dir) }
		for err == nil && slices.ContainsFunc(mounts, onTop) {
			err = os.NewSyscallError("unmount "+dir, unix.Unmount(dir, flags)) // by force, all calls that wait fail
		}
	}
	uncovered := make(chan struct{})
	go func() {
		defer close(uncovered)
		for _, m := range slices.Backward(mounts) {
			if m.FSType == "fuse.treecache" && !job.Within(m.Mountpoint, door.Prefix) {
				_ = onOwnThread(func() error { return removeCover(m) }) // the next sweep tries again
			}
		}
	}()
	select {
	case <-uncovered:
	case <-time.After(listenerGrace): // storage has stalled, which is no fault of this node's
	}
	return err
}

func deviceIn(m *mountinfo.Info) uint64 { return unix.Mkdev(uint32(m.Major), uint32(m.Minor)) }

// removeCover is for one whose holder died. Only its path leads there, so this thread walks that with the user's rights.
func removeCover(m *mountinfo.Info) error {
	var uid, gid int
	_, ids, _ := strings.Cut(m.VFSOptions, "user_id=")
	if _, err := fmt.Sscanf(ids, "%d,group_id=%d", &uid, &gid); err != nil {
		return err
	}
	groups := []int{gid}
	list, _ := exec.Command("/usr/bin/id", "--groups", strconv.Itoa(uid)).Output() // the one may do
	for word := range strings.FieldsSeq(string(list)) {
		if group, err := strconv.Atoi(word); err == nil {
			groups = append(groups, group)
		}
	}
	if err := cmp.Or(unix.Setgroups(groups), unix.Setfsgid(gid), unix.Setfsuid(uid)); err != nil {
		return err
	}
	top, err := openPath(m.Mountpoint)
	if err != nil {
		return err
	}
	defer top.Close()
	if deviceOf(top) != deviceIn(m) {
		return errors.New("it has moved")
	}
	return unix.Unmount(door.ByDescriptor(top), unix.MNT_FORCE|unix.MNT_DETACH)
}
