package deadline

import (
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// An Alarm tells other processes when the mount process has let a call's deadline pass, and so must be
// hanging. It is a timerfd that they share, which is readable for as long as that is so.
type Alarm struct {
	timer *os.File
	epoch time.Time

	mu sync.Mutex // guards the rest
	// own says that the timer no longer keeps what an earlier mount process has set.
	own bool
	// due counts the calls that are due at each time since the epoch.
	due map[time.Duration]int
}

// NewAlarm returns the Alarm that sets timer.
func NewAlarm(timer *os.File) *Alarm {
	return &Alarm{timer: timer, epoch: time.Now(), due: map[time.Duration]int{}}
}

// set has a go off at t, unless cancel is called first.
func (a *Alarm) set(t time.Time) (cancel func()) {
	if a == nil {
		return func() {}
	}
	const grain = 100 * time.Millisecond // which keeps due small
	at := t.Sub(a.epoch).Truncate(grain) + grain
	a.count(at, 1)
	return func() { a.count(at, -1) }
}

func (a *Alarm) count(at time.Duration, change int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.due[at] += change; a.due[at] == 0 {
		delete(a.due, at)
	}
	if a.own {
		a.program()
	}
}

func (a *Alarm) program() {
	var setting unix.ItimerSpec // zero stops it
	if len(a.due) > 0 {
		first := slices.Min(slices.Collect(maps.Keys(a.due)))
		setting.Value = unix.NsecToTimespec(int64(max(first-time.Since(a.epoch), 1)))
	}
	_ = unix.TimerfdSettime(int(a.timer.Fd()), 0, &setting, nil) // never fails
}

// TakeOver replaces what an earlier mount process has set. Every inherited call must have set its own time by now.
func (a *Alarm) TakeOver() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.own = true
	a.program()
}

// Ringing reports whether a call is overdue.
func (a *Alarm) Ringing() bool {
	if a == nil {
		return false
	}
	n, _ := unix.Poll([]unix.PollFd{{Fd: int32(a.timer.Fd()), Events: unix.POLLIN}}, 0)
	return n > 0
}
