package supervisor

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"runtime"
	"strconv"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/mount/fuse"
	"kestrel.example/treecache/internal/supervisor/proc"
)

// The subcommands by which the supervisor starts a node's processes. Each takes
// the node's directory as its argument, and must call Inherit.
const (
	CacheCommand        = "cache-process"
	MountProcessCommand = "front-process"
	LifelineCommand     = "lifeline-process"
	NamespaceCommand    = "namespace-process"
)

// processNames are what users are told.
var processNames = map[string]string{
	CacheCommand: "cache process", MountProcessCommand: "mount process", LifelineCommand: "watchdog process", NamespaceCommand: "namespace process",
}

// A child reads its childConfig from standard input, and inherits these descriptors. All
// is there before it starts, so that it never waits for a supervisor that is starved.
const (
	statusFD = 3 + iota
	alarmFD
	specFD
	heartbeatFD
	cacheFD
	extraFD
	diskFD
	restartStateFD
	ledgerFD
	listenerFD
	usersFD
)

// News is what a child writes on statusFD, as a line with a quoted detail.
type news string

const (
	isReady news = "ready"
	// hasHarmed gives an error that a rank is about to get.
	hasHarmed news = "harmed"
	// These are for a fuse.Oversight. wouldHarm gives a fuse.Harm, as JSON.
	wouldHarm, wasUsed news = "harming", "used"
	// sawOutage gives a failure of storage above a tree in place.
	sawOutage news = "outage"
	// isEnding gives the reason.
	isEnding news = "ending"
)

// A childConfig and the Spec make up a job.Local.
type childConfig struct {
	Node, CacheSize, DiskReserve int64
	Incarnation                  uint64
	IgnoreTerm                   bool
	// Passed says which of the descriptors from heartbeatFD are there.
	Passed [usersFD + 1 - heartbeatFD]bool
}

// A child is one of a node's processes, as the supervisor sees it.
type child struct {
	*proc.Process
	node *Node
	// command is its subcommand, and name what the user is told.
	command, name string
	// ready delivers true if the child says so, and is closed when it has ended.
	ready chan bool
	// heard is closed once all its news is in, and exitReason is set.
	heard      chan struct{}
	exitReason string
	// It is killed if either of these delivers. Only the mount process has them. See Node.watchAlarm and gap.
	overdue, expired <-chan struct{}
	// input is its standard input, which stays open for a namespace process until the job ends.
	input *os.File
	// Only the mount process and the cache process have a heartbeat. It belongs to watch, as does silence.
	heartbeat heartbeat
	silence   silence
}

// spawn starts command with files as its descriptors from cacheFD.
func (n *Node) spawn(ctx context.Context, command string, files ...*os.File) (*child, error) {
	c := &child{node: n, command: command, name: processNames[command], ready: make(chan bool, 1), heard: make(chan struct{})}
	o := childConfig{Node: int64(n.Node), CacheSize: n.CacheSize, DiskReserve: n.DiskReserve, Incarnation: n.Incarnation, IgnoreTerm: n.host.ignoreTerm}
	start := func() (err error) {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if command == MountProcessCommand || command == CacheCommand {
			if c.heartbeat, err = newHeartbeat(); err != nil {
				return err
			}
		}
		files := append([]*os.File{c.heartbeat.File}, files...)
		for i, f := range files {
			o.Passed[i] = f != nil
		}
		configIn, configOut, err := os.Pipe()
		if err != nil {
			return err
		}
		defer configIn.Close()
		if c.input = configOut; command != NamespaceCommand {
			defer configOut.Close()
		}
		_ = binary.Write(configOut, binary.LittleEndian, o) // an empty pipe has room
		statusIn, statusOut, err := os.Pipe()
		if err != nil {
			return err
		}
		defer statusOut.Close()
		go c.listen(statusIn)

		var attr syscall.SysProcAttr
		switch command {
		case NamespaceCommand:
			attr = attachmentOf(n.Spec).bindsAttr()
		case LifelineCommand: // it has work to do when the supervisor dies, even if it was stopped
			attr.Pdeathsig = syscall.SIGCONT
		}
		attr.Setsid = true // Ctrl-C is for the supervisor, which ends ranks before their mounts
		c.Process, err = proc.Start(proc.Command{
			Path:   "/proc/self/exe",
			Args:   []string{"treecache", command, string(n.Dir)},
			Env:    n.host.environ,
			Dir:    "/", // and not on shared storage
			Files:  append([]*os.File{configIn, os.Stderr, os.Stderr, statusOut, n.alarm, n.host.spec}, files...),
			Attr:   attr,
			Spared: true, TimerSlack: n.host.timerSlack,
		})
		return err
	}
	var err error
	if n.isReady() { // its ranks cannot wait until other nodes have started
		err = start()
	} else {
		err = n.host.throttled(start)
	}
	if err != nil {
		_ = c.heartbeat.Close() // it may be nil
		return nil, fmt.Errorf("start its %s: %w", c.name, err)
	}
	return c, nil
}

// whenReady calls f, in the background, if the child says that it is ready.
func (c *child) whenReady(f func()) *sync.WaitGroup {
	called := new(sync.WaitGroup)
	called.Go(func() {
		if <-c.ready {
			f()
		}
	})
	return called
}

// listen acts on the child's news.
func (c *child) listen(status *os.File) {
	defer status.Close()
	defer close(c.ready)
	defer close(c.heard)
	for r := bufio.NewReaderSize(status, 64); ; {
		var what news
		var detail string
		if _, err := fmt.Fscanf(r, "%s %q\n", &what, &detail); err != nil {
			return
		}
		switch what {
		case isReady:
			c.ready <- true
		case hasHarmed:
			c.node.noteFailure(errors.New(detail))
		case sawOutage:
			c.node.sawOutage(errors.New(detail))
		case wouldHarm:
			c.node.rule(detail)
		case wasUsed:
			c.node.host.verdict.overseer.Used()
		case isEnding:
			c.exitReason = detail
		}
	}
}

// childEnviron returns the environment of the children of a machine with so many nodes.
func childEnviron(nodes int) []string {
	environ := os.Environ()
	if os.Getenv("GOMAXPROCS") == "" {
		environ = append(environ, "GOMAXPROCS="+strconv.Itoa(coreShare(runtime.GOMAXPROCS(0), nodes, limit(unix.RLIMIT_NPROC))))
	}
	return environ
}

// timerSlack returns that of the children of a machine with so many nodes. Go's monitor thread wakes every
// 20 µs in a process that has just been busy. Where nodes share cores, that takes a quarter of a launch.
func timerSlack(nodes int) time.Duration {
	if nodes > runtime.GOMAXPROCS(0) {
		return time.Millisecond
	}
	return 0
}

// coreShare returns how many cores each child may use. If it had more than its node's
// share of the machine, Go's scheduler would spend them spinning in search of work.
// Each core costs threads, so a tight limit on those allows fewer. Up to seven need only the smallest warmer.
func coreShare(cores, nodes, threadLimit int) int {
	if nodes >= cores {
		return 1
	}
	return min(max(cores/nodes, 2), 32, max(threadLimit/32, 7))
}

// An Inheritance is what a node's process has from the supervisor.
type Inheritance struct {
	Local job.Local
	Cache *os.File
	// Extra depends on the process. The cache process gets the control socket. The mount process and the lifeline
	// process each get a line to the supervisor, and the lifeline has the anchor as its Cache. The namespace process
	// gets "/" in the supervisor's mount namespace.
	Extra *os.File

	status, alarm, listener, users *os.File
	heartbeat                      heartbeat
}

// Inherit calls run with this process's inheritance. When run returns, it tells
// the supervisor why, and exits. It returns only if there is no supervisor.
func Inherit(dir job.Dir, run func(Inheritance) error) (err error) {
	var o childConfig
	var spec *job.Spec
	if err = binary.Read(os.Stdin, binary.LittleEndian, &o); err == nil {
		spec, err = decodeInChild(o.file(specFD, "spec"))
	}
	if err != nil {
		return fmt.Errorf("this command is only for treecache itself to run: %w", err)
	}
	_ = os.WriteFile("/proc/self/comm", []byte("treecache"), 0) // or top shows "exe"
	proc.IgnoreRanksSignals(o.IgnoreTerm)
	startLog(o.Node)
	liftThreadLimit()
	in := Inheritance{
		Local: job.Local{
			Spec: spec, Node: int(o.Node), Dir: dir, CacheSize: o.CacheSize, DiskReserve: o.DiskReserve, Incarnation: o.Incarnation,
			Disk: o.file(diskFD, dir.Cache()), RestartState: o.file(restartStateFD, "legacy"), Ledger: o.file(ledgerFD, "ledger"),
		},
		Cache:     o.file(cacheFD, "arena"),
		Extra:     o.file(extraFD, "extra"),
		listener:  o.file(listenerFD, "listener"),
		status:    o.file(statusFD, "supervisor"),
		alarm:     o.file(alarmFD, "alarm"),
		heartbeat: heartbeat{o.file(heartbeatFD, "heartbeat")},
		users:     o.file(usersFD, "users"),
	}
	in.explain(run(in))
	os.Exit(1)
	return nil
}

func (in Inheritance) tell(what news, detail string) {
	_, _ = fmt.Fprintf(in.status, "%s %q\n", what, detail) // the supervisor may have died
}

// Ready tells the supervisor that ranks may start.
func (in Inheritance) Ready() { in.tell(isReady, "") }

// Beat tells the supervisor, in the background, that this process works for as long as check keeps returning.
func (in Inheritance) Beat(check func()) { go in.heartbeat.keepUp(check) }

// harmed tells the supervisor why the job must fail.
func (in Inheritance) harmed(why error) { in.tell(hasHarmed, why.Error()) }

// misled tells the supervisor of an outage that may have misled ranks.
func (in Inheritance) misled(why error) { in.tell(sawOutage, why.Error()) }

// Supervision is for the mount process.
func (in Inheritance) Supervision() (fuse.Supervision, error) {
	s := fuse.Supervision{Alarm: fuse.NewAlarm(in.alarm), Ranks: &fuse.Ranks{Software: fuse.SoftwareOf(in.Local.Spec), Failed: in.harmed, Oversight: in.oversight()}}
	attachmentOf(in.Local.Spec).equip(in, &s)
	err := s.Attend(in.Extra, in.Beat)
	return s, err
}

// explain tells the supervisor why this process is ending, if it has not already.
func (in Inheritance) explain(why error) {
	if why != nil {
		in.tell(isEnding, why.Error())
	}
	_ = in.status.Close()
}

// file returns an inherited descriptor, or nil if the supervisor passed none there.
func (o childConfig) file(fd int, name string) *os.File {
	if fd >= heartbeatFD && !o.Passed[fd-heartbeatFD] {
		return nil
	}
	syscall.CloseOnExec(fd)
	return os.NewFile(uintptr(fd), name)
}

// Listeners returns the cache process's control socket, and its port or nil if it has none.
func (in Inheritance) Listeners() (control, peers net.Listener, err error) {
	defer in.Extra.Close()
	if control, err = net.FileListener(in.Extra); err != nil || in.listener == nil {
		return control, nil, err
	}
	defer in.listener.Close()
	peers, err = net.FileListener(in.listener)
	return control, peers, err
}
