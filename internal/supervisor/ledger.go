package supervisor

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/ledger"
	"kestrel.example/treecache/internal/sys/fstype"
	"kestrel.example/treecache/internal/sys/owned"
)

// A node that has lost its ledger must not pass for a new one, or it would vote
// without knowing what it had promised. Its own disk cannot show that it is new, since
// that may be empty or old. So a node that can be started twice leaves a mark in a
// directory that plan has made beside the job file. Its ledger is in /dev/shm, where it
// outlives a supervisor that is killed.

// openLedger gives the node the memory for its ledger.
func (n *Node) openLedger(c Config) error {
	standing := ledger.Voter
	if c.JobFile != "" {
		name := n.Spec.NoteName(n.Node)
		standing = n.markStart(c.JobFile, name)
		n.Ledger, n.ledgerPath = openInShm(userDir("/dev/shm"), name)
		keepFresh(n.ledgerPath)
	}
	if n.Ledger == nil {
		fd, err := unix.MemfdCreate("treecache-ledger", unix.MFD_CLOEXEC)
		if err != nil {
			return fmt.Errorf("make memory for the ledger: %w", err)
		}
		n.Ledger = os.NewFile(uintptr(fd), "ledger")
	}
	return ledger.Prepare(n.Ledger, standing)
}

// markStart notes a node's start, and returns what the notes prove.
func (n *Node) markStart(jobFile, name string) ledger.Standing {
	if jobFile == "-" {
		jobFile, _ = os.Readlink("/proc/self/fd/0") // a pipe's name leads nowhere
	}
	local := userDir("/var/tmp")
	notHere := owned.Private(local)
	if notHere == nil {
		_, notHere = os.Lstat(filepath.Join(local, name))
	}
	switch _, err := job.Note(job.StartsOf(jobFile), name, "started"); {
	case notHere == nil, errors.Is(err, fs.ErrExist):
		return ledger.Recovering
	case err == nil && !n.Spec.PredatesBoot():
		return ledger.Voter
	case err == nil:
		return ledger.Unsure // even plan's directory could be on an old disk
	}
	if owned.MakePrivate(local) == nil {
		removeOld(local, "*.started", name, 90*24*time.Hour)
		_, _ = job.Note(local, name, "started") // it can show that the node has run, though never that it has not
	}
	return ledger.Unsure
}

func userDir(parent string) string {
	return filepath.Join(parent, fmt.Sprint("treecache-", os.Geteuid(), "-nodes"))
}

// ledgerLife is how long a ledger is kept for a node that is down.
const ledgerLife = time.Hour

// keepFresh stamps a ledger for as long as it exists and this process runs, which writes to a mapping do not.
func keepFresh(path string) {
	if os.Chtimes(path, time.Time{}, time.Now()) == nil {
		time.AfterFunc(ledgerLife/6, func() { keepFresh(path) })
	}
}

// openInShm returns a locked file in dir for a node's ledger, or nil if there is little
// room there. The file keeps what the node's previous run left in it, unless that run
// still holds the lock, in which case it is a new one.
func openInShm(dir, name string) (f *os.File, path string) {
	const room = 256 << 20
	if owned.MakePrivate(dir) != nil {
		return nil, ""
	}
	path = filepath.Join(dir, "ledger-"+name)
	// A supervisor that was killed just now has a cache process that is still ending.
	f, err := lockFile(path, 0)
	for until := time.Now().Add(startGrace); errors.Is(err, unix.EWOULDBLOCK) && time.Now().Before(until); f, err = lockFile(path, 0) {
		time.Sleep(5 * time.Millisecond)
	}
	removeOld(dir, "ledger-*", name, ledgerLife)
	if f == nil {
		_ = os.Remove(path) // it would be out of date at the next start
		var stat unix.Statfs_t
		if unix.Statfs(dir, &stat) == nil && fstype.MediumOf(stat).InMemory && stat.Bavail*uint64(stat.Bsize) >= room {
			f, _ = lockFile(path, os.O_CREATE|os.O_EXCL)
		}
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

// removeOld clears away what earlier jobs have left in dir, and none is using. It spares
// all of the job that has a note named own, since its other nodes here may have yet to start again.
func removeOld(dir, pattern, own string, age time.Duration) {
	ownJob, _, _ := strings.Cut(own, "-")
	entries, _ := os.ReadDir(dir)
	for _, e := range entries {
		p := filepath.Join(dir, e.Name())
		ours, _ := filepath.Match(pattern, e.Name())
		if info, err := e.Info(); ours && !strings.Contains(e.Name(), ownJob) && err == nil && time.Since(info.ModTime()) > age {
			if f, _ := lockFile(p, 0); f != nil || !info.Mode().IsRegular() {
				_ = os.Remove(p)
				_ = f.Close()
			}
		}
	}
}

// closeLedger frees the ledger, unless the node may come back and need it.
func (n *Node) closeLedger(keep bool) {
	if !keep {
		_ = os.Remove(n.ledgerPath) // it may have none
	}
	_ = n.Ledger.Close()
}

// isMissed reports whether the job's other nodes stay up, and have a majority only with this machine's. They could
// never admit those again without their ledgers. At a job's end the others go too, and it waits a while to see that.
func (h *Host) isMissed() bool {
	// A larger job is not at half of its nodes but on its way out, when all would be calling all.
	const mostNodes = 64
	if len(h.Nodes) == 0 || h.Nodes[0].ledgerPath == "" || len(h.Nodes[0].Spec.Nodes) > mostNodes {
		return false
	}
	all := h.Nodes[0].Spec.Nodes
	if 2*len(h.Nodes) >= len(all) { // their ledgers alone could bring an ended job back
		return false
	}
	others := slices.Clone(all)
	for _, n := range h.Nodes {
		others = slices.DeleteFunc(others, func(a job.Address) bool { return a == all[n.Node] })
	}
	for until := time.Now().Add(startGrace); ; time.Sleep(startGrace / 30) {
		var running int // a frozen node cannot admit these, but may yet make up their majority
		if others, running = listening(others); running == 0 || 2*running > len(all) || 2*(len(others)+len(h.Nodes)) <= len(all) {
			return false
		}
		if time.Now().After(until) {
			return true
		}
	}
}

// listening returns those of nodes whose ports are open, and how many of those are running. The kernel accepts
// for a frozen node, but only a process hangs up.
func listening(nodes []job.Address) (_ []job.Address, running int) {
	open := make([]job.Address, len(nodes))
	var hungUp atomic.Int64
	var calls sync.WaitGroup
	for i, a := range nodes {
		calls.Go(func() {
			conn, err := net.DialTimeout("tcp", net.JoinHostPort(a.Host, strconv.Itoa(a.Port)), time.Second)
			if err != nil {
				return
			}
			defer conn.Close()
			open[i] = a
			if errors.Join(conn.SetDeadline(time.Now().Add(time.Second)), conn.(*net.TCPConn).CloseWrite()) != nil {
				return
			}
			if _, err := io.Copy(io.Discard, conn); err == nil {
				hungUp.Add(1)
			}
		})
	}
	calls.Wait()
	return slices.DeleteFunc(open, func(a job.Address) bool { return a.Port == 0 }), int(hungUp.Load())
}
