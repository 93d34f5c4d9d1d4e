package mountholder

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/sys/procfs"
)

// A rank has no watcher until the supervisor has answered it. So until then it looks after itself.

// ErrFrozen is why UnlessFrozen gives up.
var ErrFrozen = errors.New("the node's mount process is frozen, or hangs")

// supervisorLink is a symlink to the supervisor's process ID.
func supervisorLink(dir job.Dir) string { return filepath.Join(dir.MountHolder(), "supervisor") }

// UnlessFrozen returns what call does, which waits for the node in dir. It gives up, and
// leaves call running, once its supervisor has neither run nor waited for a core for as long as a watcher allows.
func UnlessFrozen(dir job.Dir, call func() error) error {
	done := make(chan error, 1)
	go func() { done <- call() }()
	const tick, suspectTicks, frozenTicks = 500 * time.Millisecond, 10, 44
	var cpuTime time.Duration
	suspect := false
	for silent := 0; silent < frozenTicks; silent++ { // so a suspension of the whole job counts as one tick
		suspect = suspect || silent >= suspectTicks
		select {
		case err := <-done:
			if err != nil && suspect { // the node has been ended for it
				return ErrFrozen
			}
			return err
		case <-time.After(tick):
		}
		text, _ := os.Readlink(supervisorLink(dir))
		if pid, err := strconv.Atoi(text); err == nil {
			before, supervisor := cpuTime, procfs.ID(pid)
			if cpuTime = supervisor.CPUTime(); silent > 0 && cpuTime != before || supervisor.Runnable() {
				silent = 0
			}
		}
	}
	return ErrFrozen
}
