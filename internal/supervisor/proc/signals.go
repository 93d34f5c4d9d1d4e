package proc

import (
	"os"
	"os/signal"
	"runtime"
	"slices"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A scheduler sends a signal that is meant for ranks to every process of the job.
// Go disregards most, such as SIGUSR1. This file deals with the rest.

// Crashing are the signals at which a Go program ends with a stack dump. To catch or
// ignore them affects only those that are sent, and not a fault of the program's own.
var Crashing = []os.Signal{unix.SIGQUIT, unix.SIGILL, unix.SIGTRAP, unix.SIGABRT, unix.SIGBUS, unix.SIGFPE, unix.SIGSEGV, unix.SIGSTKFLT, unix.SIGSYS}

// IgnoreRanksSignals leaves this process open only to the signals that ask a program to
// end. With ignoreTerm it ignores those too, since ranks may then be saving their work.
func IgnoreRanksSignals(ignoreTerm bool) {
	signal.Ignore(append(Crashing, unix.SIGTSTP, unix.SIGTTIN, unix.SIGTTOU)...)
	if ignoreTerm {
		signal.Ignore(unix.SIGTERM, unix.SIGINT, unix.SIGHUP, unix.SIGPIPE)
	}
	IgnoreRealTime()
}

// realTime is the C library's SIGRTMIN. Go cannot catch it, and it kills by default.
const realTime = syscall.Signal(34)

// IgnoreRealTime keeps SIGRTMIN from ending this process.
func IgnoreRealTime() { setAction(realTime, &sigaction{ignoreAction}) }

// A sigaction is the kernel's struct, which begins with the handler.
type sigaction [4]uintptr

const ignoreAction = 1 // SIG_IGN

// setAction returns the old action. With nil it changes nothing.
func setAction(s syscall.Signal, action *sigaction) (old sigaction) {
	const maskSize = 8
	_, _, _ = syscall.RawSyscall6(unix.SYS_RT_SIGACTION, uintptr(s), uintptr(unsafe.Pointer(action)), uintptr(unsafe.Pointer(&old)), maskSize, 0, 0)
	return old
}

// Passable are the signals that this program can catch on a command's behalf. The others stop or continue a
// process, come from its own children and writes, or are kept by Go or the C library.
var Passable = func() (signals []os.Signal) {
	const last = 64
	others := []syscall.Signal{
		unix.SIGKILL, unix.SIGSTOP, unix.SIGCONT, unix.SIGTSTP, unix.SIGTTIN, unix.SIGTTOU, unix.SIGCHLD, unix.SIGPIPE, unix.SIGXFSZ, unix.SIGPROF,
	}
	for s := syscall.Signal(1); s <= last; s++ {
		if !slices.Contains(others, s) && (s < realTime-2 || s > realTime) {
			signals = append(signals, s)
		}
	}
	return signals
}()

// These are noted before the program sets actions of its own. Go's runtime has replaced those of most other signals by then.
var (
	firstIgnored  = slices.DeleteFunc([]os.Signal{unix.SIGHUP, unix.SIGINT}, func(s os.Signal) bool { return !signal.Ignored(s) })
	firstRealTime = setAction(realTime, nil)
)

// IgnoredAtFirst reports whether this program was started to ignore SIGHUP or SIGINT.
func IgnoredAtFirst(s os.Signal) bool { return slices.Contains(firstIgnored, s) }

// IgnoreAsAtFirst goes back to ignoring the signals that this program was started to ignore, as by nohup or a script's &.
func IgnoreAsAtFirst() {
	for _, s := range firstIgnored {
		signal.Ignore(s)
	}
}

// WithFirstSignals calls start, whose program then ignores the signals that this one was started to ignore.
func WithFirstSignals(start func() error) error {
	IgnoreAsAtFirst()
	now := setAction(realTime, &firstRealTime)
	defer setAction(realTime, &now)
	return start()
}

// WithoutWarnings calls start, whose program then has SIGUSR1 and SIGUSR2 blocked. A scheduler sends those to warn a job, and they would end an ssh.
func WithoutWarnings(start func() error) error {
	runtime.LockOSThread() // a child gets the mask of the thread that starts it
	defer runtime.UnlockOSThread()
	var warnings, was unix.Sigset_t
	warnings.Val[0] = 1<<(unix.SIGUSR1-1) | 1<<(unix.SIGUSR2-1)
	_ = unix.PthreadSigmask(unix.SIG_BLOCK, &warnings, &was) // never fails
	defer func() { _ = unix.PthreadSigmask(unix.SIG_SETMASK, &was, nil) }()
	return start()
}

// DieOf ends this program as s does by default, but leaves no core file, which would replace the command's.
func DieOf(s syscall.Signal) {
	runtime.LockOSThread()
	_ = unix.Prctl(unix.PR_SET_DUMPABLE, 0, 0, 0, 0)
	setAction(s, new(sigaction))
	_ = unix.PthreadSigmask(unix.SIG_SETMASK, new(unix.Sigset_t), nil)
	_ = unix.Tgkill(os.Getpid(), unix.Gettid(), s)
	os.Exit(128 + int(s)) // a container's first process is spared
}
