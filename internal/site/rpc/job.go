package rpc

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"log"
	"math/bits"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
	"unicode"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/sys/procfs"
)

// A Job is what a site helper knows of its job.
type Job struct {
	ID       string
	Restarts int
	UID, GID uint32
	Key      job.Key
	// Hosts is the scheduler's list, such as "n[1-3]". Nodes is its length, and Host is this node's name in it.
	Hosts, Host string
	Nodes       int
	// Heterogeneous says that this is one component of a job, which has other hosts too.
	Heterogeneous bool
	// Cancel is a command that puts one more argument in the job's output, and cancels the job.
	// It works for root and for the job's user, with the variables in Env.
	Cancel, Env []string
	// Needs are files that root must be able to read during the job, so that no cover may hide them.
	Needs []string
	// WorkDir is where the job was told to start, and Input is its standard input, if the scheduler says. Root only passes them on.
	WorkDir, Input string
	// Comment is that of Slurm's job as it began, or NoComment, so that the job need not ask for it. It is "" if that is not known.
	Comment string
	// Began is when the prolog ran. Records is the directory for the job's record, if the centre has one.
	Began   time.Time
	Records string
	// Holder is the ID of that process, from which all of the cache's own descend.
	Holder int
	// Bystanders are the user's processes that were here before the job, such as those of one that is suspended.
	Bystanders []int
	// OwnPIDs says that the job has a PID namespace, in which it sees neither the site helper nor the listener.
	OwnPIDs bool
	Place
}

// These follow "treecache site" in the commands by which the prolog has the user check WorkDir and Input and, if that fails, tell a batch job why it is refused.
const (
	WorkDirCommand = "workdir"
	RefuseCommand  = "refuse"
)

// RefusedStatus is how WorkDirCommand refuses a job. It is not 1, which setpriv gives for a user whom the name service cannot find.
const RefusedStatus = 77

// A Place is where the scheduler keeps a job on this node. Any part may be missing.
type Place struct {
	// Keeper is a process of the scheduler's that is stopped and ended with the job's own.
	Keeper int
	// Cgroups are directories that limit the job.
	Cgroups []string
}

// ReadJob returns the job of this user that holds the prefix here, also if its site helper has died.
func ReadJob() (j Job, err error) {
	text, err := os.ReadFile(JobFile)
	if err != nil {
		return j, fmt.Errorf("%w (%w)", ErrNoHelper, err)
	}
	err = json.Unmarshal(text, &j)
	return j, err
}

// IsCache reports whether a thread is of the cache's own processes, such as its prefetcher. Only one of those, or the site helper, may ask.
func (j Job) IsCache(thread int) bool {
	for thread > 1 && thread != j.Holder && thread != os.Getpid() && !j.isInOwnSession(thread) {
		thread = procfs.ProcessOf(thread).Parent
	}
	return thread > 1
}

// isInOwnSession tells the cache's processes, to one of them, also when the site helper has died.
func (j Job) isInOwnSession(thread int) bool {
	if j.UID == 0 || int(j.UID) != os.Getuid() {
		return false
	}
	session, err := unix.Getsid(thread)
	return err == nil && ownSessions()[session]
}

// ownSessions are those of this process and of its user's ancestors, the last of which is the listener.
var ownSessions = sync.OnceValue(func() map[int]bool {
	sessions := map[int]bool{}
	for p := procfs.ProcessOf(os.Getpid()); p.State != "" && int(p.UID) == os.Getuid(); p = procfs.ProcessOf(p.Parent) {
		session, err := unix.Getsid(p.ID)
		sessions[session] = err == nil
	}
	return sessions
})

// isOver reports whether the scheduler has ended the keeper, and all of the job's processes here are gone or killed.
func (j Job) isOver() bool {
	state := procfs.ProcessOf(j.Keeper).State
	return j.Keeper != 0 && (state == "" || state == "Z") && !slices.ContainsFunc(j.processes(), func(p procfs.Process) bool { return !p.Killed() })
}

// suspended reports whether the scheduler has frozen the job's cgroup, or stopped the keeper.
func (p Place) suspended() bool {
	for _, dir := range p.Cgroups {
		for file, frozen := range map[string]string{"/cgroup.freeze": "1", "/freezer.state": "FR"} { // FROZEN or FREEZING
			if state, _ := os.ReadFile(dir + file); bytes.HasPrefix(state, []byte(frozen)) {
				return true
			}
		}
	}
	return procfs.ProcessOf(p.Keeper).State == "T"
}

const (
	cancelTimeout = 4 * time.Second
	dyingTime     = 100 * time.Millisecond
	staggerStep   = 100 * time.Millisecond
	// headStart lets the job's script be killed before it can see its worker on this host end.
	headStart = 500 * time.Millisecond
)

// An Ending says why a job is being ended.
type Ending struct {
	Reason string
	// Uncancelled says that the scheduler has failed to, so that the job's script still runs.
	Uncancelled bool
}

// End has the scheduler cancel the job, and goes on trying that for as long as this process lives.
// It also kills the job's processes on this host, since the scheduler would leave them time to exit 0.
// Announce is told meanwhile, and again if the scheduler fails.
func (j Job) End(reason string, announce func(Ending)) {
	reason = oneLine(reason)
	line := "treecache: " + reason
	// Every node may come here at once. Twice as many go in each step, and most find the job cancelled.
	stagger := time.Duration(bits.Len(rand.UintN(uint(max(j.Nodes, 1))))) * staggerStep
	time.Sleep(stagger)
	go announce(Ending{Reason: reason})
	if j.cancel(line, cancelTimeout-stagger) {
		j.kill()
		return
	}
	go announce(Ending{reason, true})
	time.Sleep(headStart)
	j.Halt(reason)
	go func() {
		for wait := time.Second; !j.cancel(line, cancelTimeout+wait); wait = min(2*wait, 5*time.Minute) {
			time.Sleep(wait + rand.N(wait))
		}
	}()
}

// Halt kills the job's processes on this host in the scheduler's place, and tells them why.
func (j Job) Halt(reason string) {
	j.tell("treecache: " + reason + " (the scheduler did not cancel the job, so its processes on this host are killed)")
	j.kill()
}

func oneLine(text string) string {
	return strings.Join(strings.FieldsFunc(fmt.Sprintf("%.900s", text), unicode.IsControl), " ")
}

func (j Job) cancel(line string, limit time.Duration) bool {
	err := j.Run(limit, "", slices.Concat(j.Cancel, []string{line}))
	log.Printf("job %s: %q; error in cancelling it: %v", j.ID, line, err)
	return err == nil
}

// Run runs a command with Env, and kills all that it has started at the limit.
// It then waits no longer, since no signal ends a process that storage has stalled.
func (j Job) Run(limit time.Duration, input string, argv []string) error {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	c := exec.CommandContext(ctx, argv[0], argv[1:]...)
	c.Env, c.Dir, c.Stdin, c.SysProcAttr = j.Env, "/", strings.NewReader(input), &syscall.SysProcAttr{Setpgid: true}
	c.Cancel = func() error { return syscall.Kill(-c.Process.Pid, syscall.SIGKILL) }
	result := make(chan error, 1)
	go func() { result <- c.Run() }()
	select {
	case err := <-result:
		return err
	case <-time.After(limit + dyingTime):
		return os.ErrDeadlineExceeded
	}
}

// AsUser returns a command that runs argv as the job's user, with their groups, their HOME and Env.
// setpriv finds those by the machine's name service, which a static program cannot ask.
func (j Job) AsUser(argv ...string) []string {
	if os.Getuid() != 0 {
		return argv
	}
	become := []string{"/usr/bin/setpriv", fmt.Sprint("--reuid=", j.UID), fmt.Sprint("--regid=", j.GID), "--init-groups", "--reset-env", "/usr/bin/env"}
	return slices.Concat(become, j.Env, argv)
}

// tell writes line where the first few of the job's processes send their errors.
func (j Job) tell(line string) {
	tee, seen := []string{"/usr/bin/tee", "--append", "--output-error=warn"}, map[string]bool{"": true, os.DevNull: true}
	for _, p := range j.processes() {
		errors := procfs.Path(p.ID, "fd/2")
		if name, _ := os.Readlink(errors); !seen[name] && len(seen) < 10 {
			seen[name], tee = true, append(tee, errors)
		}
	}
	_ = j.Run(cancelTimeout, line+"\n", j.AsUser(tee...)) // there is no other way to tell
}

func (j Job) kill() {
	for range 3 { // any of them may have forked
		victims := j.processes()
		signalAll(victims, syscall.SIGSTOP) // so that none sees another end
		signalAll(victims, syscall.SIGKILL)
	}
}

func signalAll(processes []procfs.Process, signal syscall.Signal) {
	for _, p := range processes {
		_ = syscall.Kill(p.ID, signal) // it may have ended
	}
}

// processes returns the user's that see this job's prefix. It leaves out the cache's own, for which a killed caller must still wait.
func (j Job) processes() []procfs.Process {
	return slices.DeleteFunc(procfs.Processes(), func(p procfs.Process) bool {
		return p.UID == 0 || !j.Has(p) // root's job cannot be told from the machine's daemons
	})
}

// Has reports whether p is the user's, sees this job's prefix, and is not one of the cache's own.
func (j Job) Has(p procfs.Process) bool {
	return p.UID == j.UID && !slices.Contains(j.Bystanders, p.ID) && sees(p, j.Source()+" ") && !j.IsCache(p.ID)
}

// Source is what the mount table gives as the source of all that the job's site helper on this node has mounted.
func (j Job) Source() string { return SourcePrefix + j.ID + "@" + j.Host }
