package mount

import (
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/view"
)

// Supervision joins a front to the processes that act when it cannot. Any part may be nil.
type Supervision struct {
	// Serve is how the front gets its mount: by Serve, or by Take.
	Serve func(view.Node, Options) (*Mount, error)
	Ranks *Ranks
	// Lifeline is a socket on which a copy of each FUSE connection is sent.
	Lifeline *os.File
	Alarm    *Alarm
	// Watched is called before a watcher starts. See Watch.
	Watched func()
}

// Ranks are the processes that have called Enrol with a node's front.
type Ranks struct {
	Software Software
	// Everyone says that any other process which uses the mount counts as a rank too.
	Everyone bool
	// Enrolled is called before a rank starts, and Failed before one gets an error that must fail the job.
	Enrolled func(pid int, takesPlainErrors bool)
	Failed   func(error)

	mu       sync.Mutex // guards the rest
	enrolled []enrolled
	// pruned is how many were left when those that had ended were last dropped.
	pruned int
	// failed says that Failed has been called since the last rank came.
	failed bool
}

type enrolled struct {
	pid   int
	since time.Time
	enrolment
	tether tether
}

// An enrolment is what a process tells the front. The answer is why it may not start, or "".
type enrolment struct {
	// Named are the directories that it names by the prefix. See Start.named.
	Named            []string
	TakesPlainErrors bool
	// Leaving is set by the supervisor alone. See Untether.
	Leaving bool
	// Watching is set by Watch alone, and has another answer.
	Watching Watched
}

func (s Start) enrolment(prefix string) enrolment {
	return enrolment{Named: s.named(prefix), TakesPlainErrors: s.TakesPlainErrors()}
}

// Enrol makes this process a rank of the node in dir, before it becomes what start says. If it
// has software there, it is tethered to the front. That lasts through exec, and leaves no descriptor open.
func Enrol(dir job.Dir, start Start) error {
	if err := askFront(dir, start.enrolment(dir.Prefix())); err != nil {
		return fmt.Errorf("this rank was not started, as the mount on %q cannot take it on: %w", dir.Prefix(), err)
	}
	return nil
}

// Untether lets ranks outlive the front, and waits for that no longer than patience. It is for the
// front's parent, at the job's end, when ranks may still be writing their output.
func Untether(dir job.Dir, patience time.Duration) {
	done := make(chan error, 1)
	go func() { done <- askFront(dir, enrolment{Leaving: true}) }()
	select {
	case <-done:
	case <-time.After(patience):
	}
}

// callFront returns a socket whose other end the front has been sent.
func callFront(dir job.Dir) (*os.File, error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	ours := os.NewFile(uintptr(pair[0]), "enrolment")
	err = sendToFront(dir.Entrance(), func() (int, error) { return unix.FcntlInt(uintptr(pair[1]), unix.F_DUPFD_CLOEXEC, 0) })
	if err = errors.Join(err, unix.Close(pair[1])); err != nil {
		return nil, errors.Join(err, ours.Close())
	}
	return ours, nil
}

func askFront(dir job.Dir, e enrolment) error {
	ours, err := callFront(dir)
	if err != nil {
		return err
	}
	defer ours.Close()
	var refusal string
	if gob.NewEncoder(ours).Encode(e) != nil || gob.NewDecoder(ours).Decode(&refusal) != nil {
		refusal = "it has ended, or has too many open files (ulimit -n)"
	}
	if refusal != "" {
		return errors.New(refusal)
	}
	return nil
}

// take answers the enrolment on fd, which it takes over. It reports false if fd is no socket.
func (r *Ranks) take(fd int, serveWatcher func(socket *os.File, asker int, whom Watched)) bool {
	sender, err := unix.GetsockoptUcred(fd, unix.SOL_SOCKET, unix.SO_PEERCRED)
	if err != nil {
		return false
	}
	_ = unix.SetNonblock(fd, true) // never fails
	socket := os.NewFile(uintptr(fd), "enrolment")
	go func() { // a sender that is stopped must not hold up the others
		defer socket.Close()
		var e enrolment
		if gob.NewDecoder(socket).Decode(&e) != nil {
			return
		}
		if e.Watching != 0 {
			serveWatcher(socket, int(sender.Pid), e.Watching)
			return
		}
		refusal := ""
		if e.Leaving {
			r.untether()
		} else if err := r.enrol(int(sender.Pid), e); err != nil {
			refusal = err.Error()
		}
		_ = gob.NewEncoder(socket).Encode(refusal) // it may have been killed
	}()
	return true
}

// spareFiles is how many descriptors the front keeps for other uses than tethers and watchers.
const spareFiles = 96

func fileLimit() int {
	var files unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &files) // never fails
	return int(min(files.Cur, 1<<30))
}

func (r *Ranks) enrol(pid int, e enrolment) (err error) {
	if pid == 0 {
		return nil // it is in another PID namespace, where nothing here can follow it
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	most := (fileLimit() - spareFiles - mostWatchers()) / 2
	if len(r.enrolled) >= min(2*r.pruned, most) {
		r.enrolled = slices.DeleteFunc(r.enrolled, enrolled.dropIfEnded)
		r.pruned = len(r.enrolled)
	}
	if len(r.enrolled) >= most {
		return fmt.Errorf("it has %d ranks, and more would need more open files, but ulimit -Hn is %d", len(r.enrolled), fileLimit())
	}
	added := enrolled{pid: pid, since: time.Now(), enrolment: e}
	if !e.TakesPlainErrors && len(r.Software.with(e.Named).trees) > 0 {
		if added.tether, err = newTether(pid); err != nil {
			return err
		}
	}
	r.enrolled = append(r.enrolled, added)
	r.failed = false
	r.Enrolled(pid, e.TakesPlainErrors)
	return nil
}

// dropIfEnded releases e if its rank and that rank's group have ended, and reports whether it did.
func (e enrolled) dropIfEnded() bool {
	ended := errors.Is(unix.Kill(e.pid, 0), unix.ESRCH) && errors.Is(unix.Kill(-e.pid, 0), unix.ESRCH)
	if ended {
		e.tether.release()
	}
	return ended
}

// Running returns how many ranks have not ended.
func (r *Ranks) Running() (n int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, e := range r.enrolled {
		if unix.Kill(e.pid, 0) == nil {
			n++
		}
	}
	return n
}

func (r *Ranks) untether() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i := range r.enrolled {
		r.enrolled[i].tether.release()
		r.enrolled[i].tether = nil
	}
}

// fail passes on the first error of each step.
func (r *Ranks) fail(err error) {
	r.mu.Lock() // no other rank may have its error before the first is on record
	defer r.mu.Unlock()
	if !r.failed {
		r.failed = true
		r.Failed(err)
	}
}

// enrolmentOf returns what c's own process said when it enrolled, if it did. That needs no
// descriptor, and so stands in for /proc when the front has run out of them.
func (r *Ranks) enrolmentOf(c caller) (e enrolment, ok bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, rank := range slices.Backward(r.enrolled) {
		if unix.Tgkill(rank.pid, int(c), 0) == nil { // signal 0 only looks
			return rank.enrolment, true
		}
	}
	return e, false
}

// inheritedBy stands in for an environment that c does not show. It returns what
// the nearest of c and its ancestors has enrolled with, or still shows.
func (r *Ranks) inheritedBy(c caller, prefix string) enrolment {
	for ; c != 0; c = caller(c.stat().number(parentField)) {
		if c.showsEnviron() {
			return c.start().enrolment(prefix)
		}
		if e, enrolled := r.enrolmentOf(c); enrolled {
			return e
		}
	}
	return enrolment{}
}

// isRank reports whether c, which was started so, has been enrolled with the mount at prefix, or descends from a process that has.
func (r *Ranks) isRank(c caller, start Start, prefix string) bool {
	if job.Getenv(start.Environ, job.PrefixVariable) == prefix && job.Getenv(start.Environ, job.NodeVariable) != "" {
		return true
	}
	if unix.Access(c.path("environ"), unix.R_OK) != nil { // so it may take plain errors
		return false
	}
	if r.Everyone {
		return true
	}
	r.mu.Lock()
	running := slices.Clone(r.enrolled)
	r.mu.Unlock()
	running = slices.DeleteFunc(running, func(e enrolled) bool { return caller(e.pid).age() < time.Since(e.since) })
	lineage := c.lineage()
	// The supervisor adopts what the ranks that it has started leave behind.
	return slices.Contains(lineage, os.Getppid()) || slices.ContainsFunc(running, func(e enrolled) bool { return slices.Contains(lineage, e.pid) })
}
