package supervisor

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/root/ledger"
)

// A node that has lost its ledger must not pass for a new one, or it would vote
// without knowing what it had promised, and a job that was restarted whole would
// count its fetches from 0 again. Its empty directory cannot show which it is. So
// a node that can be started twice leaves a mark elsewhere at each start. Its
// ledger is then in /dev/shm, where it outlives a supervisor that is killed.

const markPattern = "*-[0-9]*.[0-9]*"

// openLedger gives the node the memory for its ledger.
func (n *Node) openLedger(c Config) (err error) {
	start := 1
	if c.JobFile != "" {
		name := fmt.Sprintf("%s-%d", jobName(n.Spec), n.Node)
		if start, err = markStart(c.JobFile, name); err != nil {
			return err
		}
		n.Ledger, n.ledgerPath = namedMemory(name, start)
	}
	if n.Ledger == nil {
		fd, err := unix.MemfdCreate("treecache-ledger", unix.MFD_CLOEXEC)
		if err != nil {
			return fmt.Errorf("make memory for the ledger: %w", err)
		}
		n.Ledger = os.NewFile(uintptr(fd), "ledger")
	}
	return ledger.Prepare(n.Ledger, start == 1)
}

func jobName(spec *job.Spec) string { return fmt.Sprintf("%016x", spec.Key.Number("name")) }

// markStart returns which start of a node this is, from 1. The marks are symlinks,
// which even a full disk has room for. They go beside the job file, since they
// matter for as long as it does, or else on this machine.
func markStart(jobFile, node string) (start int, err error) {
	for _, dir := range []string{startsOf(jobFile), userDir("/var/tmp"), userDir("/dev/shm")} {
		if err = makeOwn(dir); err != nil {
			continue
		}
		for start, err = 0, fs.ErrExist; errors.Is(err, fs.ErrExist); {
			start++
			err = os.Symlink("started", filepath.Join(dir, fmt.Sprintf("%s.%d", node, start)))
		}
		if err == nil {
			if dir != startsOf(jobFile) {
				removeOld(dir, markPattern, 90*24*time.Hour)
			}
			return start, nil
		}
	}
	return 0, fmt.Errorf("cannot note that this node has started, beside the job file or in /var/tmp or /dev/shm: %w", err)
}

// ForgetStarts removes the marks of the jobs that a job file used to hold.
func ForgetStarts(jobFile string) { removeOld(startsOf(jobFile), markPattern, -job.MaxSkew) }

func startsOf(jobFile string) string {
	if jobFile == "-" {
		return ""
	}
	return jobFile + ".started"
}

func userDir(parent string) string {
	return filepath.Join(parent, fmt.Sprint("treecache-", os.Geteuid(), "-nodes"))
}

// namedMemory returns a locked file in /dev/shm, or nil if there is little room
// there. It has the content that the node's last start left, unless that still runs.
func namedMemory(node string, start int) (f *os.File, path string) {
	const room = 256 << 20
	dir := userDir("/dev/shm")
	var stat unix.Statfs_t
	if makeOwn(dir) != nil || unix.Statfs(dir, &stat) != nil || stat.Type != unix.TMPFS_MAGIC || stat.Bavail*uint64(stat.Bsize) < room {
		return nil, ""
	}
	pathOf := func(start int) string { return filepath.Join(dir, fmt.Sprintf("ledger-%s-%d", node, start)) }
	path = pathOf(start)
	// A supervisor that was killed just now has a cache process that is still ending.
	for until := time.Now().Add(startGrace); time.Now().Before(until); time.Sleep(5 * time.Millisecond) {
		var err error
		if f, err = lockFile(pathOf(start-1), 0); !errors.Is(err, unix.EWOULDBLOCK) {
			break
		}
	}
	if f != nil && os.Rename(f.Name(), path) != nil {
		_ = f.Close()
		return nil, ""
	}
	removeOld(dir, "ledger-*", time.Hour)
	if f == nil {
		f, _ = lockFile(path, os.O_CREATE|os.O_EXCL)
	}
	return f, path
}

// lockFile opens a file that no other process has locked.
func lockFile(path string, flags int) (*os.File, error) {
	f, err := os.OpenFile(path, os.O_RDWR|flags, 0o600)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		_ = f.Close()
		return nil, err
	}
	return f, nil
}

// removeOld clears away what earlier jobs have left in dir, and none is using.
func removeOld(dir, pattern string, age time.Duration) {
	entries, _ := os.ReadDir(dir)
	for _, e := range entries {
		p := filepath.Join(dir, e.Name())
		ours, _ := filepath.Match(pattern, e.Name())
		if info, err := e.Info(); ours && err == nil && time.Since(info.ModTime()) > age {
			if f, _ := lockFile(p, 0); f != nil || !info.Mode().IsRegular() {
				_ = os.Remove(p)
				_ = f.Close()
			}
		}
	}
}

// closeLedger frees the ledger, unless ranks are still running, for whom the node may come back.
func (n *Node) closeLedger(inUse bool) {
	if !inUse {
		_ = os.Remove(n.ledgerPath) // it may have none
	}
	_ = n.Ledger.Close()
}
