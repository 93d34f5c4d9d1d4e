package guard

import (
	"encoding/binary"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/sys/procfs"
	"kestrel.example/treecache/internal/sys/timed"
)

// A process gets an error only once the job is sure to fail for it. That holds at once where the supervisor
// is itself the user's command. Elsewhere that command may have ended, or be out of reach, so the mount process asks first.

// A Harm is an error that a process is about to get.
type Harm struct {
	// ID is for the Ruling.
	ID   uint64
	Runs job.Runs
	Why  string
}

// firstHarm makes the ID of each Harm unlike any of an earlier mount process's.
var firstHarm = uint64(timed.InstantOf(time.Now()))

// A Ruling says whether a command that is still running will fail for a Harm.
type Ruling struct {
	ID       uint64
	Reported bool
}

// An error waits for its Ruling as long as its call's deadline allows, but within these bounds.
const (
	shortestRuling = time.Second
	LongestRuling  = 5 * time.Second
)

// An Oversight is a mount process's dealings with a command elsewhere.
type Oversight struct {
	// Ask has the supervisor send a Ruling. It may block.
	Ask func(Harm)
	// Users counts the callers whose errors may count.
	Users Users
	// Used is called when the first process whose errors count has used the mount.
	Used func()
	// EndJob, if set, is called for an error that no command will report. Otherwise its process is killed.
	EndJob func(why error)

	// awaited has a channel for each Harm's ID.
	awaited sync.Map
	asked   atomic.Uint64
	// Until used is set, exempt holds the callers that are being looked at, or take plain errors.
	used   atomic.Bool
	exempt sync.Map
}

func (o *Oversight) isReported(runs job.Runs, why error, patience time.Duration) bool {
	h := Harm{ID: firstHarm + o.asked.Add(1), Runs: runs, Why: why.Error()}
	ruling := make(chan bool, 1)
	o.awaited.Store(h.ID, ruling)
	defer o.awaited.Delete(h.ID)
	go o.Ask(h)
	const ticks = 10
	reported, _ := timed.ReceiveAwake(ruling, ticks, min(max(patience, shortestRuling), LongestRuling)/ticks)
	return reported
}

// Rule passes on the answer to Ask.
func (o *Oversight) Rule(r Ruling) {
	if ruling, ok := o.awaited.LoadAndDelete(r.ID); ok {
		ruling.(chan bool) <- r.Reported
	}
}

// Users is a count of callers that the supervisor shares with its mount processes. A caller is counted before it has any
// answer, so the supervisor knows of it even if the mount process then stalls or dies. Its file is readable unless the count is 0.
type Users struct{ *os.File }

// NewUsers returns a count of 0.
func NewUsers() (Users, error) {
	fd, err := unix.Eventfd(0, unix.EFD_SEMAPHORE|unix.EFD_CLOEXEC)
	if err != nil {
		return Users{}, err
	}
	return Users{os.NewFile(uintptr(fd), "users")}, nil
}

// Neither of these can fail or wait.
func (u Users) add()    { _ = binary.Write(u, binary.NativeEndian, uint64(1)) }
func (u Users) remove() { _, _ = u.Read(make([]byte, 8)) }

// NoteUse is told of each caller that asks about a file, before that is answered.
func (g *Guard) NoteUse(c procfs.Thread) {
	o := g.Ranks.Oversight
	if o == nil || o.used.Load() {
		return
	}
	if _, seen := o.exempt.Load(c); seen || c.IsOwn() { // one of treecache's own may yet become a rank
		return
	}
	o.exempt.Store(c, true)
	o.Users.add()
	go func() { // the caller may hold a lock that this look needs
		if g.identify(c).TakesPlainErrors {
			o.Users.remove()
		} else if !o.used.Swap(true) {
			o.Used()
		}
	}()
}
