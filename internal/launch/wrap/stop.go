package wrap

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/launch/scratch"
	"kestrel.example/treecache/internal/sys/procfs"
	"kestrel.example/treecache/internal/sys/timed"
)

// DaemonLog is where the daemon keeps its messages, and its end report, for StopDaemon.
func (c Cache) DaemonLog() string { return filepath.Join(c.LauncherDir(), "log") }

// DaemonOutput is where it keeps its standard output, such as a --report of /dev/stdout. StopDaemon takes
// the name away before it signals, which it can do on a full disk too.
func (c Cache) DaemonOutput() string { return filepath.Join(c.LauncherDir(), "output") }

// DaemonOutcome is where the daemon leaves its last word: succeeded, or why it has not.
func (c Cache) DaemonOutcome() string { return filepath.Join(c.LauncherDir(), "outcome") }

// These are what DaemonOutcome has after a good end, and until any end.
const (
	Succeeded = "succeeded"
	Killed    = "the cache was killed"
)

// StopAsked tells the signal of StopDaemon from a scheduler's.
func (c Cache) StopAsked() bool {
	_, gone := os.Stat(c.DaemonOutput())
	return gone != nil
}

// StopDaemon ends the daemon that runs c, and passes on what that has printed. It fails as `treecache run` would.
func (c Cache) StopDaemon() error {
	if c.away {
		return errors.New("this job's cache was started on another machine, and only there can it be stopped")
	}
	if c.hasLostFiles() {
		err := syscall.Kill(c.Launcher, syscall.SIGTERM)
		timed.Poll(exitTime, procfs.ID(c.Launcher).Exiting)
		return errors.Join(errLostFiles, err)
	}
	if c.Check() != nil {
		return errors.Join(errors.New(Killed), os.RemoveAll(c.LauncherDir()))
	}
	log, err := os.Open(c.DaemonLog())
	if errors.Is(err, os.ErrNotExist) {
		return errors.New("this cache belongs to a `treecache run`, which ends it when its command ends")
	} else if err != nil {
		return err
	}
	defer log.Close()
	output, outputErr := os.Open(c.DaemonOutput())
	outcome, err := os.Open(c.DaemonOutcome())
	if err := errors.Join(outputErr, err); err != nil {
		return err
	}
	defer output.Close()
	defer outcome.Close()
	pid, err := scratch.Owner(c.LauncherDir())
	if err == nil {
		err = os.Remove(c.DaemonOutput())
	}
	if err == nil {
		err = syscall.Kill(pid, syscall.SIGTERM)
	}
	if err != nil {
		return err
	}
	_ = unix.Flock(int(log.Fd()), unix.LOCK_SH)
	_, outputErr = io.Copy(os.Stdout, output)
	_, err = io.Copy(os.Stderr, log)
	if word, _ := io.ReadAll(outcome); string(word) != Succeeded {
		return errors.New(string(word))
	}
	return errors.Join(outputErr, err)
}

// exitTime is how long a launcher that has lost its files gets to end.
const exitTime = 25 * time.Second
