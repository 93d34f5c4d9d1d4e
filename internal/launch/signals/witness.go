package signals

import (
	"os"
	"os/exec"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/sys/procfs"
)

// A signalSet has a bit for each signal, as in /proc.
type signalSet uint64

func (set signalSet) has(s os.Signal) bool { return set&(1<<(s.(syscall.Signal)-1)) != 0 }

// A witness is an idle child with all signals blocked, so that Linux keeps a list of those that it is sent.
// That list is right even if the child gets no time to run. One that could not start sees nothing.
type witness struct {
	// words are among its arguments, so that it matches the same `pkill -f` as the command does.
	words []string
	// apart gives it a process group of its own.
	apart bool
	child *exec.Cmd
}

func newWitness(words []string, apart bool) *witness {
	w := &witness{words: words, apart: apart}
	w.start()
	return w
}

func (w *witness) start() {
	w.child = nil
	input, writer, err := os.Pipe()
	if err != nil {
		return
	}
	defer input.Close()
	defer writer.Close()
	// It holds both ends of its input, and so never gets as far as the words.
	c := exec.Command("/bin/cat", append([]string{"--", "-"}, w.words...)...)
	c.Stdin, c.ExtraFiles, c.Env, c.Dir = input, []*os.File{writer}, []string{}, "/"
	c.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: w.apart}

	runtime.LockOSThread() // a child has the mask of the thread that starts it
	defer runtime.UnlockOSThread()
	var all, before unix.Sigset_t
	all.Val[0] = ^all.Val[0]
	_ = unix.PthreadSigmask(unix.SIG_SETMASK, &all, &before) // neither call can fail
	defer func() { _ = unix.PthreadSigmask(unix.SIG_SETMASK, &before, nil) }()
	if c.Start() == nil {
		w.child = c
	}
}

// seen returns the signals that w has been sent since the last take.
func (w *witness) seen() signalSet {
	if w.child == nil {
		return 0
	}
	return signalSet(procfs.StatusOf(w.child.Process.Pid).Signals("ShdPnd"))
}

// take is seen, and begins a new list. That takes a new child, which is there before the old one goes.
func (w *witness) take() signalSet {
	if w.seen() == 0 {
		return 0
	}
	old := *w
	defer old.end()
	w.start()
	return old.seen()
}

func (w *witness) end() {
	if w.child != nil {
		_ = w.child.Process.Kill()
		_ = w.child.Wait()
	}
}
