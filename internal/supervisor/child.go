package supervisor

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"runtime"
	"strconv"
	"sync"
	"syscall"
	"time"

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
	// These are for a guard.Oversight. wouldHarm gives a guard.Harm, as JSON.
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
	IgnoreTerm, HoldsThreads     bool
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
	o.HoldsThreads = n.host.holdsThreads && !n.isReady() // later, ranks may have left just enough for a replacement to start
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
		environ = append(environ, "GOMAXPROCS="+strconv.Itoa(coreShare(runtime.GOMAXPROCS(0), nodes, threadLimit())))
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
