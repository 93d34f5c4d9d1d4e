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
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/mount/fuse"
	"kestrel.example/treecache/internal/supervisor/mountholder"
	"kestrel.example/treecache/internal/sys/procfs"
)

// beWatched sees to it that a watcher of the node in dir lives as long as this process.
// A rank runs without one, so it fails only if the node is frozen.
func beWatched(dir job.Dir) error {
	err := shareWatcher(dir, mountholder.Siblings, strconv.Itoa(os.Getppid()))
	if err != nil && !errors.Is(err, mountholder.ErrFrozen) {
		err = shareWatcher(dir, mountholder.RestOfStep, ownStep())
	}
	if errors.Is(err, mountholder.ErrFrozen) {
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
func shareWatcher(dir job.Dir, whom mountholder.Watched, key string) (err error) {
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
func joinWatcher(dir job.Dir, whom mountholder.Watched, name string) error {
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
	if errors.Is(err, os.ErrDeadlineExceeded) { // it is slow and will come to it, unless a frozen mount process keeps it from starting
		return mountholder.UnlessFrozen(dir, func() error { return fuse.Join(dir.MountHolder(), dir.Mount()) })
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

func startWatcher(dir job.Dir, whom mountholder.Watched, listener *os.File) error {
	var files []*os.File
	var brief mountholder.Brief
	if err := mountholder.UnlessFrozen(dir, func() (err error) {
		files, brief, err = mountholder.Watch(dir, whom)
		return err
	}); err != nil {
		return err
	}
	for _, f := range files {
		defer f.Close()
	}
	input, output, err := os.Pipe()
	if err != nil {
		return err
	}
	defer output.Close()
	// The supervisor's program is in memory, where this one may be on storage that stalls.
	starter := watcherCommand(procfs.Path(brief.Supervisor, "exe"), WatcherStartCommand, brief.Dir, input, slices.Insert(files, 1, listener)...)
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
	return watcherCommand("/proc/self/exe", WatcherCommand, dir, os.Stdin,
		os.NewFile(supervisorFD, "supervisor"), os.NewFile(ranksSocketFD, "ranks"), os.NewFile(anchorFD, "anchor"), os.NewFile(watchersAlarmFD, "alarm")).Start()
}
