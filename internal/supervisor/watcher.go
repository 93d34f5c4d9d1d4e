package supervisor

import (
	"crypto/sha256"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/front/mount"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/supervisor/mountns"
	"kestrel.example/treecache/internal/supervisor/proc"
)

// A scheduler kills or freezes all of a node's processes together, since they are one step. So ranks
// that join from outside bring a watcher, which does the lifeline's work from within their own step.
// Ranks with the same parent share one, or on a crowded node those of the same step. It is no child of theirs, holds none of their files, and ends with the last of them.

// The subcommands that start and are a watcher. Each takes the node's directory.
const (
	WatcherStartCommand = "start-watcher"
	WatcherCommand      = "watcher-process"
)

// A watcher reads its mount.Brief from standard input, and inherits these descriptors.
const (
	frontSocketFD = 3 + iota
	ranksSocketFD
)

// A watcher counts time in ticks that it was awake for. It acts after the supervisor would have.
const (
	watcherTick = 500 * time.Millisecond
	// A front that has used no processor time for pokeTicks is given something to do, and is killed after silentTicks.
	pokeTicks, silentTicks = 24, 44
	// lateTicks is how long a front may leave an overdue call.
	lateTicks = 5
	// watcherWait bounds a rank's wait for its watcher.
	watcherWait = 5 * time.Second
)

// beWatched sees to it that a watcher of the node in dir lives as long as this process.
// A rank runs without one, so it fails only if the front is frozen.
func beWatched(dir job.Dir) error {
	err := shareWatcher(dir, mount.Siblings, strconv.Itoa(os.Getppid()))
	if err != nil && !errors.Is(err, errFrozen) {
		err = shareWatcher(dir, mount.RestOfStep, ownStep())
	}
	if errors.Is(err, errFrozen) {
		return err
	}
	return nil
}

// taskGroup ends the name of the cgroup that Slurm gives each of a step's ranks.
var taskGroup = regexp.MustCompile(`(?m)/task_\d+$`)

// ownStep names the processes that a scheduler would kill or freeze together with this one.
// Another step's watcher would not do, since that is killed when its step ends.
func ownStep() string {
	groups, _ := os.ReadFile("/proc/self/cgroup") // with none, all are one step
	return "step " + taskGroup.ReplaceAllString(string(groups), "")
}

// shareWatcher joins the watcher of the ranks that give the same key.
func shareWatcher(dir job.Dir, whom mount.Watched, key string) (err error) {
	// An abstract name needs no disk, which may have stalled, and goes with its socket.
	name := fmt.Sprintf("@treecache-watcher-%x", sha256.Sum224([]byte(key+"\x00"+string(dir))))
	for range 3 { // one that is just ending takes no more
		if err = joinWatcher(dir, whom, name); !errors.Is(err, unix.ECONNRESET) {
			break
		}
	}
	return err
}

// joinWatcher waits until the watcher at name has taken this process on, and starts one if none is there.
func joinWatcher(dir job.Dir, whom mount.Watched, name string) error {
	socket, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		return err
	}
	answer := os.NewFile(uintptr(socket), "watcher")
	defer answer.Close()
	listener, err := connectOrListen(socket, name)
	if listener != nil {
		err = errors.Join(startWatcher(dir, whom, listener), listener.Close())
	}
	if err != nil {
		return err
	}
	if _, own := ownPeer(socket); !own {
		return os.ErrPermission
	}
	_ = answer.SetReadDeadline(time.Now().Add(watcherWait)) // never fails
	_, err = answer.Read(make([]byte, 1))
	if errors.Is(err, io.EOF) { // it answers by closing
		return nil
	}
	if errors.Is(err, os.ErrDeadlineExceeded) { // it is slow and will come to it, unless a frozen front keeps it from starting
		return unlessFrozen(dir, func() error { return mount.Join(dir.Entrance(), dir.Mount()) })
	}
	return err
}

// ownPeer returns the process at a socket's other end, and reports whether that is this user's.
func ownPeer(socket int) (pid int, own bool) {
	peer, err := unix.GetsockoptUcred(socket, unix.SOL_SOCKET, unix.SO_PEERCRED)
	if err != nil {
		return 0, false
	}
	return int(peer.Pid), int(peer.Uid) == os.Geteuid()
}

// connectOrListen connects socket to name. If nobody listens there, it first makes the listener, and returns that.
func connectOrListen(socket int, name string) (*os.File, error) {
	address := &unix.SockaddrUnix{Name: name}
	listener, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	for range 10 {
		if unix.Bind(listener, address) == nil && unix.Listen(listener, unix.SOMAXCONN) == nil {
			return os.NewFile(uintptr(listener), "ranks"), unix.Connect(socket, address)
		}
		if err = unix.Connect(socket, address); err != unix.ECONNREFUSED {
			break
		}
		time.Sleep(lookTick) // another rank is about to listen
	}
	return nil, errors.Join(err, unix.Close(listener))
}

func startWatcher(dir job.Dir, whom mount.Watched, listener *os.File) error {
	var front *os.File
	var brief mount.Brief
	if err := unlessFrozen(dir, func() (err error) {
		front, brief, err = mount.Watch(dir, whom)
		return err
	}); err != nil {
		return err
	}
	defer front.Close()
	input, output, err := os.Pipe()
	if err != nil {
		return err
	}
	defer output.Close()
	// The front's program is in memory, where this one may be on storage that stalls.
	starter := watcherCommand(fmt.Sprintf("/proc/%d/exe", brief.Front), WatcherStartCommand, brief.Dir, input, front, listener)
	if err := errors.Join(starter.Start(), input.Close()); err != nil {
		return err
	}
	return errors.Join(gob.NewEncoder(output).Encode(brief), starter.Wait())
}

func watcherCommand(program, command string, dir job.Dir, input *os.File, sockets ...*os.File) *exec.Cmd {
	return &exec.Cmd{
		Path: program, Args: []string{"treecache", command, string(dir)}, Env: []string{"GOMAXPROCS=1"}, Dir: "/",
		Stdin: input, ExtraFiles: sockets, SysProcAttr: &syscall.SysProcAttr{Setsid: true},
	}
}

// StartWatcher starts the watcher, which is an orphan once this process has ended.
func StartWatcher(dir job.Dir) error {
	inherited, err := os.ReadDir("/proc/self/fd")
	if err != nil {
		return err
	}
	for _, entry := range inherited {
		fd, _ := strconv.Atoi(entry.Name())
		syscall.CloseOnExec(fd)
	}
	return watcherCommand("/proc/self/exe", WatcherCommand, dir, os.Stdin, os.NewFile(frontSocketFD, "front"), os.NewFile(ranksSocketFD, "ranks")).Start()
}

type watcher struct {
	dir   job.Dir
	front proc.ID
	alarm *os.File
	// abort is open if the last tick found a call waiting, and the front frozen in a way that holds SIGKILL back. See mount.OpenAbort.
	abort *os.File
	connections
	// ranks holds the process ID for each pidfd.
	ranks map[int32]proc.ID

	cpuTime time.Duration // the front's, at the last tick
	ticked  time.Time
	// These count ticks: of the front's silence, of its lateness, and for which lateness is still excused.
	silent, late, excused int
}

// RunWatcher is the watcher. Like the lifeline, it must not touch the mount.
func RunWatcher(dir job.Dir) error {
	var brief mount.Brief
	if err := gob.NewDecoder(os.Stdin).Decode(&brief); err != nil {
		return fmt.Errorf("this command is only for treecache itself to run: %w", err)
	}
	_ = os.WriteFile("/proc/self/comm", []byte("treecache"), 0) // or top shows "exe"
	proc.IgnoreRanksSignals(true)
	defer delayNextClaim(dir).Close()
	namespace, _ := mountns.Open(dir) // there may be none
	defer namespace.Close()
	w := watcher{dir: dir, front: proc.ID(brief.Front), ranks: map[int32]proc.ID{}, ticked: time.Now()}
	if frontLives := w.watch(); frontLives {
		return nil
	}
	_ = unix.Close(ranksSocketFD)
	killRanks(dir, brief.Software, namespace != nil, w.release)
	w.release()
	return nil
}

// watch returns once the ranks have ended, or the front has and nobody else has dealt with that.
func (w *watcher) watch() (frontLives bool) {
	poke()
	for hadRank := false; !hadRank || len(w.ranks) > 0 || w.front.Exiting(); {
		events := []unix.PollFd{{Fd: frontSocketFD, Events: unix.POLLIN}}
		if w.alarm != nil { // a rank starts only once the connections are on their way
			events = append(events, unix.PollFd{Fd: ranksSocketFD, Events: unix.POLLIN})
		}
		for fd := range w.ranks {
			events = append(events, unix.PollFd{Fd: fd, Events: unix.POLLIN})
		}
		_, _ = unix.Poll(events, int(max(watcherTick-time.Since(w.ticked), 0).Milliseconds())+1) // a signal only shortens it
		for _, e := range events {
			switch {
			case e.Revents == 0:
			case e.Fd == frontSocketFD && !w.receive() && e.Revents&unix.POLLHUP != 0:
				time.Sleep(watcherTick) // the supervisor and the lifeline go first, and then end this process
				return false
			case e.Fd == ranksSocketFD:
				hadRank = true
				w.accept()
			case e.Fd != frontSocketFD:
				delete(w.ranks, e.Fd)
				_ = unix.Close(int(e.Fd))
			}
		}
		if time.Since(w.ticked) >= watcherTick && w.tick() {
			_ = unix.Kill(int(w.front), unix.SIGKILL) // it may just have ended
			return false
		}
	}
	return true
}

// poke gives the front something to read.
func poke() { _ = unix.Send(frontSocketFD, []byte{0}, unix.MSG_NOSIGNAL|unix.MSG_DONTWAIT) } // it may have ended

// receive takes a descriptor from the front, and reports whether one was there.
func (w *watcher) receive() bool {
	fd, err := mount.ReceiveDescriptor(frontSocketFD)
	if err == nil && w.alarm == nil {
		w.alarm = os.NewFile(uintptr(fd), "alarm")
	} else if err == nil {
		w.add(fd)
	}
	return err == nil
}

// accept takes on a rank.
func (w *watcher) accept() {
	socket, _, err := unix.Accept4(ranksSocketFD, unix.SOCK_CLOEXEC)
	if err != nil {
		return
	}
	defer unix.Close(socket)
	if pid, own := ownPeer(socket); own {
		if fd, err := unix.PidfdOpen(pid, 0); err == nil { // or else it has ended, or Linux is older than 5.3
			w.ranks[int32(fd)] = proc.ID(pid)
		}
	}
}

// tick reports whether the front hangs, though it waits for neither a core nor a disk, and ranks can run.
func (w *watcher) tick() (hung bool) {
	w.review()
	_ = w.abort.Close() // it is usually nil
	w.abort = nil
	// After a suspension the front may be resumed last, and has yet to move its deadlines.
	if w.excused--; time.Since(w.ticked) > lateTicks*watcherTick {
		w.silent, w.excused = 0, silentTicks
	}
	w.ticked = time.Now()
	before := w.cpuTime
	if w.silent, w.cpuTime = w.silent+1, w.front.CPUTime(); w.cpuTime != before {
		w.silent = 0
	}
	if w.late++; w.alarm == nil || proc.Pending(w.alarm) || w.excused > 0 {
		w.late = 0
	}
	if w.silent < pokeTicks && w.late == 0 {
		return false
	}
	poke()
	if w.ranksAreHeld() {
		w.silent, w.late, w.excused = 0, 0, silentTicks
	} else if w.front.Runnable() || w.front.Blocked() && !w.canAbortFrozenFront() {
		w.silent, w.late = min(w.silent, pokeTicks), 0
	}
	return w.silent >= silentTicks || w.late >= lateTicks
}

// canAbortFrozenFront is for the freezer of cgroup v1, whose processes look as if they waited for a disk.
func (w *watcher) canAbortFrozenFront() bool {
	if w.front.Frozen() {
		w.abort = mount.OpenAbort(w.dir.Mount()) // with none, to kill the front would end no call
	}
	return w.abort != nil
}

func (w *watcher) ranksAreHeld() bool {
	for _, rank := range w.ranks {
		if !rank.Stopped() && !rank.Frozen() {
			return false
		}
	}
	return len(w.ranks) > 0
}

// release makes calls on the mounts fail, though others that hold them may be frozen.
func (w *watcher) release() {
	w.letGo()
	_ = unix.Shutdown(frontSocketFD, unix.SHUT_RD) // never fails
	for w.receive() {
		w.letGo()
	}
	time.Sleep(5 * lookTick) // for those that are doing the same to finish
	if w.abort == nil {
		killOwn(w.dir, LifelineCommand, WatcherCommand)
		return
	}
	// The other watchers are spared, since each may have to abort a mount that only its step has.
	killOwn(w.dir, LifelineCommand)
	_, _ = w.abort.WriteString("1") // the mount may have gone
}

// killOwn kills the other processes that run one of commands for the node in dir.
func killOwn(dir job.Dir, commands ...string) {
	for _, pid := range job.OtherProcesses() {
		// To read the command line of a stranger that is stuck in a page fault is to get stuck too.
		if name, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", pid)); string(name) != "treecache\n" {
			continue
		}
		line, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
		if args := strings.Split(string(line), "\x00"); len(args) > 2 && slices.Contains(commands, args[1]) && args[2] == string(dir) && job.Shares(pid, dir.Mount()) {
			_ = unix.Kill(pid, unix.SIGKILL) // it may just have ended
		}
	}
}
