package helper

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"log/syslog"
	"net"
	"os"
	"os/signal"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/site/rpc"
	"kestrel.example/treecache/internal/sys/procfs"
)

// HoldCommand follows "treecache site" in the command that calls Hold.
const HoldCommand = "holder"

// A site helper keeps the prefix for one job on one node.
type helper struct {
	Job        Job                     // as the prolog gave it
	job        atomic.Pointer[rpc.Job] // with its place, once that is known
	watch      *rpc.Watch
	trapDevice uint64
	listener   listener
	// view is nil if the job's mounts do not lie directly on one.
	view *view

	// mounting is held while mounts change, which may take as long as storage stalls. The watch never needs it.
	mounting sync.Mutex
	inJob    atomic.Pointer[namespace]
	tenant   atomic.Pointer[tenant] // nil while the trap shows
}

// readyWord is all that a site helper writes if it has started well.
const readyWord = "ready"

// Hold is the site helper's process. It reads its orders, reports to the prolog, and returns at the epilog.
func Hold() error {
	unix.CloseOnExec(3)
	report := os.NewFile(3, "the prolog's pipe")
	epilog := make(chan os.Signal, 1)
	signal.Notify(epilog, epilogSignal)
	if system, err := syslog.New(syslog.LOG_DAEMON|syslog.LOG_NOTICE, "treecache"); err == nil {
		log.SetOutput(system)
		log.SetFlags(0)
	}
	h := new(helper)
	if err := json.NewDecoder(os.Stdin).Decode(&h.Job); err != nil {
		return err
	}
	h.Job.Holder = os.Getpid()
	for _, p := range procfs.Processes() {
		if p.UID == h.Job.UID {
			h.Job.Bystanders = append(h.Job.Bystanders, p.ID)
		}
	}
	record, err := claimRecord(h.Job.ID)
	if err == nil {
		defer record.Close()
		err = h.start()
	}
	if err != nil {
		fmt.Fprint(report, err)
		return err
	}
	fmt.Fprint(report, readyWord)
	_ = report.Close() // it is a pipe
	go func() {
		if err := h.enterJob(record); err != nil {
			log.Printf("job %s: %v", h.Job.ID, err) // a call on the prefix will end it
			return
		}
		if h.Job.Refusal != "" {
			log.Printf("job %s: %v", h.Job.ID, h.refusal())
			return
		}
		h.listener.keep(*h.job.Load(), *h.inJob.Load(), h.watch)
	}()
	<-epilog
	h.watch.Finish()
	h.listener.stop()
	h.leave()
	if h.listener.untidy.Load() { // a scheduler may kill all that is in the job's cgroup before the epilog
		return h.inJob.Load().do(func() error {
			return h.Job.Run(listenerGrace/2, "", h.Job.AsUser(h.Job.Program, "site", rpc.TidyCommand))
		})
	}
	return nil
}

func (h *helper) start() error {
	_ = os.WriteFile("/proc/self/oom_score_adj", []byte("-1000"), 0) // a container may forbid it
	h.inJob.Store(new(namespace))
	h.listener.program, h.listener.killWait = h.Job.Program, h.Job.KillWait
	build, err := fileOf(unix.Open("/proc/self/exe", unix.O_PATH|unix.O_CLOEXEC, 0))
	if err != nil {
		return fmt.Errorf("open this program: %w", err)
	}
	h.listener.build = build
	mountHolder, err := h.makeSocket()
	if err != nil {
		return err
	}
	// With no default_permissions the kernel asks before a chdir, so the trap can hold that too.
	trap, tree, err := newFUSE(h.Job.Job)
	if err != nil {
		return err
	}
	announce := func(e rpc.Ending) {
		m := rpc.Message{Kind: rpc.KindEnding, Text: e.Reason}
		if e.Uncancelled {
			m.Kind = rpc.KindUncancelled
		}
		h.listener.tell(m)
	}
	h.watch, h.trapDevice = rpc.NewWatch(trap, announce), deviceOf(tree)
	h.watch.Trap.AsksOnlyOfLinks = func(thread int) bool { return procfs.Thread(thread).AsksOnlyOfLinks() }
	h.watch.Trap.AsksNothing = func(thread int) bool { return procfs.Thread(thread).AsksNothing() }
	h.watch.Trap.Expects = func(dir string) bool { return h.tenant.Load() != nil || job.Holds(dir, h.Job.Config.Mounts...) }
	h.watch.Trap.Surveys = surveys
	h.view, _ = findView(h.Job.Config) // the service may never have run, or another job may be suspended
	go h.watch.Trap.Serve(h.caught)
	if err := (namespace{}).attachAt(tree, rpc.Prefix); err != nil {
		return err
	}
	go h.keepWatch()
	go h.serve(mountHolder)
	return h.enterNamespace()
}

// makeSocket fills rpc.Dir, and only then lets users enter it.
func (h *helper) makeSocket() (*net.UnixListener, error) {
	tree, err := newFileSystem("tmpfs", 0, "source="+h.Job.Source(), "mode=700", "size=64m", "nr_inodes=16k")
	if err != nil {
		return nil, err
	}
	if err := (namespace{}).attachAt(tree, rpc.Dir); err != nil {
		return nil, err
	}
	mountHolder, err := net.ListenUnix(rpc.Network, &net.UnixAddr{Name: rpc.Path})
	if err = cmp.Or(err, os.Mkdir(rpc.UserDir, 0o700)); err != nil {
		return nil, err
	}
	h.listener.log, err = os.OpenFile(listenerLog, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	return mountHolder, errors.Join(err, h.giveToUser(listenerLog, 0o600), h.giveToUser(rpc.Path, 0o600), h.giveToUser(rpc.UserDir, 0o700),
		h.publish(h.Job.Job), os.Chmod(rpc.Dir, 0o755))
}

func (h *helper) giveToUser(name string, mode os.FileMode) error {
	return errors.Join(os.Chmod(name, mode), os.Chown(name, int(h.Job.UID), int(h.Job.GID)))
}

// publish writes rpc.JobFile, which root never reads back.
func (h *helper) publish(j rpc.Job) error {
	h.job.Store(&j)
	const draft = rpc.JobFile + ".new"
	text, err := json.Marshal(j)
	return errors.Join(err, os.WriteFile(draft, text, 0o400), h.giveToUser(draft, 0o400), os.Rename(draft, rpc.JobFile))
}

// enterJob waits for the scheduler to make the job's place, which Slurm does after the prolog.
func (h *helper) enterJob(record *os.File) error {
	j := h.Job.Job
	if h.Job.Slurm {
		j.Place = awaitExternStep(j.ID)
	}
	_, err := fmt.Fprint(record, j.Keeper)
	err = errors.Join(err, h.publish(j), h.enterNamespace())
	if j.OwnPIDs = errors.Is(h.inJob.Load().do(findSelf), os.ErrNotExist); j.OwnPIDs {
		err = errors.Join(err, h.publish(j))
	}
	return err
}

// enterNamespace shows its socket and the prefix in the job's own mount namespace, if it has one by now.
func (h *helper) enterNamespace() error {
	h.mounting.Lock()
	defer h.mounting.Unlock()
	name := h.Job.Namespace
	if h.Job.Slurm {
		name = slurmNamespace(h.Job.ID)
	}
	if name == "" || h.inJob.Load().file != nil {
		return nil
	}
	file, err := os.Open(name)
	if err != nil {
		return err
	}
	n := namespace{file}
	h.inJob.Store(&n)
	return errors.Join(n.mirror(rpc.Dir), n.mirror(rpc.Prefix))
}

// caught asks the listener for a cache. Its own processes get an error, since they would wait for themselves.
func (h *helper) caught(thread int) {
	if h.Job.IsCache(thread) {
		h.watch.Trap.Fail(h.Job.IsCache)
	} else if err := h.refusal(); err != nil {
		go h.watch.End(h.Job.Job, fmt.Sprintf("the job is cancelled, since it used %s, and %v", rpc.Prefix, err))
	} else {
		h.listener.tell(rpc.Message{Kind: rpc.KindWanted, Text: strconv.Itoa(thread)})
	}
}

// refusal is nil if the job can have a cache here.
func (h *helper) refusal() error {
	if h.Job.Refusal == "" {
		return nil
	}
	return fmt.Errorf("the centre's installation on %s gives no cache: %s", h.Job.Host, h.Job.Refusal)
}

func (h *helper) keepWatch() {
	go func() { // also while the job is being ended, or the listener would end it again
		for range time.Tick(rpc.Tick) {
			h.listener.tell(rpc.Message{Kind: rpc.KindAlive})
		}
	}()
	for range time.Tick(rpc.Tick) {
		h.watch.Look(*h.job.Load(), false)
		if callers := h.watch.Trap.Callers(); len(callers) > 0 && h.tenant.Load() == nil {
			h.caught(callers[0])
		}
	}
}
