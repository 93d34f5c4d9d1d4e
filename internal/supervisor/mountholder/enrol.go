package mountholder

import (
	"encoding/gob"
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/mount/fuse"
	"kestrel.example/treecache/internal/mount/guard"
	"kestrel.example/treecache/internal/sys/procfs"
)

// Enrol makes this process a rank of the node in dir, before it becomes what start says. If it
// has software there, it is tethered to the supervisor. That lasts through exec, and leaves no descriptor open.
func Enrol(dir job.Dir, start procfs.Start) error {
	if err := UnlessFrozen(dir, func() error { return ask(dir, question{Enrolment: guard.EnrolmentOf(start, dir.Prefix())}) }); err != nil {
		return fmt.Errorf("this rank was not started, as the mount on %q cannot take it on: %w", dir.Prefix(), err)
	}
	return nil
}

// call returns a socket whose other end the supervisor has been sent.
func call(dir job.Dir) (*os.File, error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	ours := os.NewFile(uintptr(pair[0]), "enrolment")
	err = fuse.SendToNode(dir.MountHolder(), func() ([]int, error) {
		theirs, err := unix.FcntlInt(uintptr(pair[1]), unix.F_DUPFD_CLOEXEC, 0)
		return []int{theirs}, err
	})
	if err = errors.Join(err, unix.Close(pair[1])); err != nil {
		return nil, errors.Join(err, ours.Close())
	}
	return ours, nil
}

func ask(dir job.Dir, q question) error {
	ours, err := call(dir)
	if err != nil {
		return err
	}
	defer ours.Close()
	var refusal string
	if gob.NewEncoder(ours).Encode(q) != nil || gob.NewDecoder(ours).Decode(&refusal) != nil {
		refusal = "it has ended, or has too many open files (ulimit -n)"
	}
	if refusal != "" {
		return errors.New(refusal)
	}
	return nil
}

const (
	// FilesPerRank is how many of the supervisor's descriptors a rank takes: two for its tether, and one by which it is followed.
	FilesPerRank = 3
	// SpareFiles is how many the supervisor keeps for other uses than ranks and watchers.
	SpareFiles = 64
)

func fileLimit() int {
	var files unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &files) // never fails
	return int(min(files.Cur, 1<<30))
}

func (e *Holder) enrol(rank guard.Rank) error {
	if rank.PID == 0 {
		return nil // it is in another PID namespace, where nothing here can follow it
	}
	e.telling.Lock()
	defer e.telling.Unlock()
	if err := e.add(rank); err != nil {
		return err
	}
	if err := e.enrolled(rank); err != nil {
		return err
	}
	e.mountProcess.Tell(fuse.Notice{Ranks: []guard.Rank{rank}}) // or else the next mount process is told
	return nil
}

func (e *Holder) add(rank guard.Rank) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.closed || !e.mooring.used {
		return errors.New("it is not there")
	}
	most := (fileLimit() - SpareFiles - manyWatchers) / FilesPerRank
	if left := e.ranks.Prune(most, e.tethers.release); left >= most {
		return fmt.Errorf("it has %d ranks, and more would need more open files, but ulimit -Hn is %d", left, fileLimit())
	}
	if e.software.NeededBy(rank.Enrolment) {
		if err := e.tethers.add(rank.PID); err != nil {
			return err
		}
	}
	e.ranks.Add(rank)
	return nil
}
