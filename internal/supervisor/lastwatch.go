package supervisor

import (
	"fmt"
	"log/slog"
	"os"
	"slices"
	"syscall"
	"time"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/mount/guard"
	"kestrel.example/treecache/internal/sys/procfs"
)

// Calls wait for as long as any process holds the node's anchor, even one that hangs, and no signal ends a rank
// whose request a dead mount process had read. If all of those processes hang, only the cache process is left to end them.

// stillBeats is for how long none of them may have run. A watcher that works runs at every beat.
const stillBeats = 7

// WatchOthers is for the cache process. It works in the background.
func (in Inheritance) WatchOthers() {
	if in.Local.Spec.SitePrefix { // the job's holder sees to that
		return
	}
	go func() {
		supervisor := procfs.ID(os.Getppid())
		var own, others stillness
		for {
			time.Sleep(untilLook())
			if own.beats(supervisor) == 0 {
				others = stillness{}
			} else if holders := holdersOf(in.Local.Dir); others.beats(holders...) >= stillBeats-1 && own.count >= stillBeats && holders != nil {
				endHungNode(in.Local, supervisor, holders)
			}
		}
	}()
}

// A stillness is the time for which some processes have neither run nor waited for a core or a disk.
type stillness struct {
	cpuTime time.Duration
	count   int
}

// beats is called at each, and returns how many it has lasted.
func (s *stillness) beats(processes ...procfs.ID) int {
	before := s.cpuTime
	s.cpuTime = 0
	for _, p := range processes {
		s.cpuTime += p.CPUTime()
	}
	if s.count++; s.cpuTime != before || slices.ContainsFunc(processes, func(p procfs.ID) bool { return p.Runnable() || p.Blocked() }) {
		s.count = 0
	}
	return s.count
}

// holdersOf returns the processes that keep the mount in dir open, but for its supervisor.
func holdersOf(dir job.Dir) (holders []procfs.ID) {
	for _, pid := range procfs.Others() {
		// A rank's command line is behind a lock that its call on the mount may hold.
		if procfs.Read(pid, "comm") != "treecache\n" {
			continue
		}
		line := procfs.Read(pid, "cmdline")
		for _, command := range []string{MountProcessCommand, LifelineCommand, WatcherCommand} {
			if line == fmt.Sprintf("treecache\x00%s\x00%s\x00", command, dir) {
				holders = append(holders, procfs.ID(pid))
			}
		}
	}
	return holders
}

// endHungNode kills the supervisor last, since that ends this process, kills the tethered ranks and then lets calls fail.
func endHungNode(local job.Local, supervisor procfs.ID, holders []procfs.ID) {
	go slog.Error("all of its other processes hang, so it ends them, and stops the ranks that have software there")
	end := func() {
		for _, p := range append(holders, supervisor) {
			_ = syscall.Kill(int(p), syscall.SIGKILL) // it may just have ended
		}
	}
	killRanks(guard.SoftwareOf(local.Spec), len(local.Spec.InPlace) > 0, end, local.Dir)
	end()
}
