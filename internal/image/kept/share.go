package kept

import (
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/sys/timed"
)

// A job waits up to patience for its disk, or for a job that may have been suspended. It then does without for a rest.
const patience, rest = 2 * time.Second, 10 * time.Second

// A finding is what a job has found of some work's result. If that is not there, settle may be set. Other jobs
// then wait for this one, until it is told whether the work has succeeded.
type finding struct {
	had    bool
	settle func(succeeded bool)
}

// share calls find. A call to a stalled disk cannot be interrupted, so that and its settle run in a goroutine which may be left behind.
// If find has not ended in time, settle is nil. Otherwise it must be called.
func (s *Store) share(find func() finding) (had bool, settle func(succeeded bool) (inTime bool)) {
	if time.Since(*s.stalled.Load()) < rest {
		return false, nil
	}
	found, worked, ended := make(chan bool, 1), make(chan bool, 1), make(chan bool)
	go func() {
		defer close(ended)
		f := find()
		if found <- f.had; f.settle != nil {
			f.settle(<-worked)
		}
	}()
	had, inTime := s.receive(found)
	if !inTime {
		worked <- false
		return false, nil
	}
	return had, func(succeeded bool) bool {
		worked <- succeeded
		_, inTime := s.receive(ended)
		return inTime
	}
}

func (s *Store) receive(from <-chan bool) (value, inTime bool) {
	value, inTime = timed.Receive(from, s.patience)
	if !inTime {
		s.stalled.Store(new(time.Now()))
	}
	return value, inTime
}

// setLock locks or unlocks all of a file.
func setLock(file *os.File, kind int16) error {
	return unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: kind})
}

// claim returns once read succeeds, or file is locked and it still fails. It polls, since a thread that waits for a lock cannot be called back.
func (s *Store) claim(file *os.File, read func() bool, beforeWait func()) (had, locked bool) {
	const firstPause, longestPause = 100 * time.Microsecond, 2 * time.Millisecond
	if read() {
		return true, false
	}
	err, began := setLock(file, unix.F_WRLCK), time.Now()
	for pause := firstPause; errors.Is(err, unix.EAGAIN) && time.Since(began) < 2*s.patience; pause = min(2*pause, longestPause) {
		beforeWait()
		time.Sleep(pause)
		err = setLock(file, unix.F_WRLCK)
	}
	if err == nil && read() {
		_ = setLock(file, unix.F_UNLCK) // or else others run out of patience
		return true, false
	}
	return false, err == nil
}
