// Package relay stands in for shared storage above the directories that are
// served in place.
//
// A mount on a directory of shared storage makes every node ask storage about the
// directory and its ancestors, and vanishes when one answer is bad. So ranks get a
// FUSE mount on storage's own mount point instead. It answers for the fixed way
// down to each covered directory by itself, and passes all other calls, writes
// included, to the real storage, which this process still sees.
package relay

import (
	"encoding/json"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// Command is the subcommand that must call Serve.
const Command = "relay-process"

// Orders say what a relay serves.
type Orders struct {
	// Anchors are the mount points. Their FUSE connections are the descriptors from 3.
	Anchors []string
	// Steps are the directories and symlinks on the way to the covered directories,
	// the anchors and those directories included, by path.
	Steps map[string]Step
	// WorkDir is the job's working directory.
	WorkDir string
}

// A Step is a directory or symlink for which storage is not asked.
type Step struct {
	Attr   fuse.Attr
	Target string
	// NoLib says that the directory had no Landmark when the job began.
	NoLib bool
}

type relay struct {
	workDir string
	// bind has the real directory mounted over the relay's copy of it.
	bind  func(dir string)
	twins twins

	mu    sync.Mutex // guards the rest
	steps map[string]Step
	// shortcuts has a channel for each one that has been entered, which is closed
	// when it is mounted, and nil for the others.
	shortcuts map[string]chan struct{}
	// sentBack holds when each thread was last told to walk its path again.
	sentBack map[uint32]time.Time
	// sought holds the directories in which a thread has looked for the Landmark.
	sought map[seeker]bool
}

// Serve reads Orders from standard input, and serves them until the namespace ends. It
// must run in a mount namespace of its own. It asks for a shortcut by writing the
// path to standard output, and is told on standard input when that is done.
func Serve() error {
	var o Orders
	in, out := json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout)
	if err := in.Decode(&o); err != nil {
		return err
	}
	var asking sync.Mutex
	r := &relay{workDir: o.WorkDir, steps: o.Steps, shortcuts: map[string]chan struct{}{}, sentBack: map[uint32]time.Time{}, sought: map[seeker]bool{}}
	r.bind = func(dir string) {
		asking.Lock()
		defer asking.Unlock()
		_, _ = out.Encode(dir), in.Decode(new(any)) // without it, calls are only slower
	}
	signal.Ignore(unix.SIGTERM, unix.SIGINT, unix.SIGHUP) // warned ranks may still save their work
	var serving sync.WaitGroup
	for i, anchor := range o.Anchors {
		if err := unix.Unmount(anchor, unix.MNT_DETACH); err != nil {
			return fmt.Errorf("uncover %q: %w", anchor, err)
		}
		root := &node{LoopbackNode: &fs.LoopbackNode{RootData: &fs.LoopbackRoot{Path: anchor}}, relay: r}
		// No timeouts: other nodes write here too, so the kernel must keep no answer.
		files := kernelSide{fs.NewNodeFS(root, &fs.Options{NullPermissions: true})}
		server, err := fuse.NewServer(files, fmt.Sprint("/dev/fd/", 3+i), &fuse.MountOptions{
			MaxWrite: 1 << 20, MaxBackground: 64, EnableLocks: true, IgnoreSecurityLabels: true,
			DisableReadDirPlus: true, DisableSplice: true, DisabledCapabilities: fuse.CAP_PASSTHROUGH,
			ExtraCapabilities: fuse.CAP_DONT_MASK | fuse.CAP_DIRECT_IO_ALLOW_MMAP,
		})
		if err != nil {
			return err
		}
		serving.Go(server.Serve)
	}
	serving.Wait()
	return nil
}

func (r *relay) step(path string) (Step, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	s, ok := r.steps[path]
	return s, ok
}

// Landmark is what Python, from 3.11, seeks in each of its ancestors as it starts.
const Landmark = "lib"

type seeker struct {
	thread uint32
	dir    string
}

// pythonStarting reports whether a lookup is that search, and would find nothing.
// Passed on, it would have every node walk down storage to each ancestor.
func (r *relay) pythonStarting(thread uint32, dir, name string) bool {
	if step, _ := r.step(dir); name != Landmark || !step.NoLib {
		return false
	}
	program := programOf(thread)
	r.mu.Lock()
	defer r.mu.Unlock()
	first := !r.sought[seeker{thread, dir}]
	r.sought[seeker{thread, dir}] = true
	return first && strings.HasPrefix(program, "python")
}

// programOf returns the name of the program that a thread runs, if that can be told.
func programOf(thread uint32) string {
	program, _ := os.Readlink(fmt.Sprintf("/proc/%d/exe", thread))
	return filepath.Base(program)
}

// Lstat returns a file's attributes.
func Lstat(path string) (fuse.Attr, error) {
	info, err := os.Lstat(path)
	if err != nil {
		return fuse.Attr{}, err
	}
	return *fuse.ToAttr(info), nil
}
