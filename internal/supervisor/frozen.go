package supervisor

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/supervisor/proc"
)

// A rank has no watcher until the front has answered it. So until then it looks after itself.

var errFrozen = errors.New("the node's mount process is frozen, or hangs")

// frontLink is a symlink to the front's process ID.
func frontLink(dir job.Dir) string { return filepath.Join(dir.Entrance(), "front") }

// unlessFrozen returns what call does, which waits for the front of the node in dir. It gives up, and
// leaves call running, once the front has neither run nor waited for a core for as long as a watcher allows.
func unlessFrozen(dir job.Dir, call func() error) error {
	done := make(chan error, 1)
	go func() { done <- call() }()
	var cpuTime time.Duration
	for silent := 0; silent < silentTicks; silent++ { // so a suspension of the whole job counts as one tick
		select {
		case err := <-done:
			return err
		case <-time.After(watcherTick):
		}
		text, _ := os.Readlink(frontLink(dir))
		if pid, err := strconv.Atoi(text); err == nil {
			before, front := cpuTime, proc.ID(pid)
			if cpuTime = front.CPUTime(); silent > 0 && cpuTime != before || front.Runnable() {
				silent = 0
			}
		}
	}
	return errFrozen
}
