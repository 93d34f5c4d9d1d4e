package helper

import (
	"errors"
	"log"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/site/rpc"
	"kestrel.example/treecache/internal/sys/procfs"
)

const listenerLog = rpc.UserDir + "/listener.log"

// A listener is the site helper's side of the process that runs as the job's user. Root reads nothing from it.
type listener struct {
	program  string
	build    *os.File      // what program was when the job began
	killWait time.Duration // see Job
	log      *os.File
	socket   atomic.Pointer[net.UnixConn]
	pid      atomic.Int64 // 0 while none runs
	stopped  atomic.Bool
	untidy   atomic.Bool // one has started, and none has ended well
}

// keep runs one listener after another, for as long as the job lasts.
func (l *listener) keep(j rpc.Job, inJob namespace, watch *rpc.Watch) {
	_ = unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) // so that stop finds what a listener has left
	go l.reap()
	goesOn := func() bool { return !l.stopped.Load() && (j.Keeper == 0 || alive(j.Keeper)) }
	for pause := rpc.Tick; goesOn(); pause = min(pause+rpc.Tick, rpc.Patience/4) {
		err := l.run(j, inJob, watch)
		time.Sleep(pause)
		if err != nil && pause == rpc.Tick && goesOn() { // a scheduler may kill it with the job
			log.Printf("job %s: its listener: %v", j.ID, err)
		}
	}
}

func alive(pid int) bool {
	state := procfs.ProcessOf(pid).State
	return state != "" && state != "Z"
}

func (l *listener) run(j rpc.Job, inJob namespace, watch *rpc.Watch) error {
	socket, theirs, err := rpc.SocketPair()
	if err != nil {
		return err
	}
	defer socket.Close()
	program, files := l.program, []*os.File{theirs}
	if l.isReplaced() { // the job's other hosts would refuse the new build
		program, files = "/proc/self/fd/4", append(files, l.build) // its standby inherits that
	}
	argv := j.AsUser(program, "site", rpc.ListenerCommand)
	c := &exec.Cmd{Path: argv[0], Args: argv, Dir: "/", Stderr: l.log, ExtraFiles: files, SysProcAttr: &syscall.SysProcAttr{Setsid: true}}
	if err := errors.Join(inJob.start(c), theirs.Close()); err != nil {
		return err
	}
	l.pid.Store(int64(c.Process.Pid))
	defer l.pid.Store(0)
	// It starts nothing until it has been sent the trap.
	if err = l.confine(c.Process.Pid, j); err == nil {
		err = rpc.Send(socket, rpc.Message{Kind: rpc.KindTrap, Text: l.killWait.String(), Files: watch.Trap.Files()})
	}
	if err != nil {
		return errors.Join(err, c.Process.Kill(), c.Wait())
	}
	l.socket.Store(socket)
	watch.Each(func(f *rpc.MountProcess) {
		if f != watch.Trap.MountProcess {
			l.tell(rpc.Message{Kind: rpc.KindMountProcess, Files: f.Files()})
		}
	})
	l.untidy.Store(true)
	err = c.Wait()
	l.untidy.Store(err != nil)
	return err
}

// isReplaced reports whether the centre has upgraded or removed the program.
func (l *listener) isReplaced() bool {
	then, _ := l.build.Stat()    // it is open
	now, _ := os.Stat(l.program) // it may be gone
	return !os.SameFile(then, now)
}

// confine puts a process within the job's limits.
func (l *listener) confine(pid int, j rpc.Job) error {
	cgroups, err := lodge(j, l.killWait)
	err = errors.Join(err, os.WriteFile(procfs.Path(pid, "oom_score_adj"), []byte("0"), 0))
	for _, dir := range cgroups {
		err = errors.Join(err, os.WriteFile(dir+"/cgroup.procs", []byte(strconv.Itoa(pid)), 0))
	}
	return err
}

func (l *listener) tell(m rpc.Message) {
	if socket := l.socket.Load(); socket != nil {
		_ = rpc.Send(socket, m) // it may be dead or frozen
	}
}

// adopted returns the site helper's children that it did not start itself.
func (l *listener) adopted() (children []procfs.Process) {
	for _, p := range procfs.Processes() {
		if session, _ := unix.Getsid(p.ID); p.Parent == os.Getpid() && session != os.Getpid() && int64(p.ID) != l.pid.Load() {
			children = append(children, p)
		}
	}
	return children
}

// reap collects the adopted children as they end.
func (l *listener) reap() {
	ended := make(chan os.Signal, 1)
	signal.Notify(ended, unix.SIGCHLD)
	for range ended {
		for _, p := range l.adopted() {
			_, _ = unix.Wait4(p.ID, nil, unix.WNOHANG, nil) // it may be running still
		}
		time.Sleep(epilogPoll)
	}
}

// stop gives the listener time to outlast the job's ranks and to tidy up, and then kills it and all that it has started.
func (l *listener) stop() {
	l.stopped.Store(true)
	began := time.Now()
	await(l.killWait+listenerGrace, func() bool {
		l.tell(rpc.Message{Kind: rpc.KindOver})
		pid := int(l.pid.Load())
		return pid == 0 || time.Since(began) > listenerGrace && procfs.ProcessOf(pid).State == "T" // one that is stopped waits for no rank
	})
	await(listenerGrace/2, func() bool {
		left := l.adopted()
		if pid := int(l.pid.Load()); pid != 0 {
			left = append(left, procfs.Process{ID: pid})
		}
		for _, p := range left {
			_ = unix.Kill(p.ID, unix.SIGKILL) // its own children are adopted next
		}
		return len(left) == 0
	})
}
