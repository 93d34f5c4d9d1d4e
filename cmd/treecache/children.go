package main

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"runtime"

	"kestrel.example/treecache/internal/cache"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch"
	"kestrel.example/treecache/internal/launch/wrap"
	"kestrel.example/treecache/internal/mount"
	"kestrel.example/treecache/internal/prefetch/cores"
	"kestrel.example/treecache/internal/prefetch/warm"
	"kestrel.example/treecache/internal/supervisor"
	"kestrel.example/treecache/internal/supervisor/mountns"
	"kestrel.example/treecache/internal/supervisor/proc"
	"kestrel.example/treecache/internal/supervisor/rank"
)

// serveAsChild runs the internal commands by which treecache starts itself, and returns only
// if this is none of them. They run before main catches signals, which would cost every node
// more threads. So a signal ends a mount process just as a crash does: its mount stays behind, and gives
// ranks errors. A clean unmount would show them an empty directory.
func serveAsChild() {
	if wrap.IsShim() {
		exit(runShim())
	}
	if len(os.Args) < 3 {
		return
	}
	var err error
	switch dir, rest := os.Args[2], os.Args[3:]; os.Args[1] {
	case supervisor.CacheCommand:
		err = supervisor.Inherit(job.Dir(dir), runCache)
	case supervisor.MountProcessCommand:
		err = supervisor.Inherit(job.Dir(dir), runMountProcess)
	case supervisor.LifelineCommand:
		err = supervisor.Inherit(job.Dir(dir), supervisor.RunLifeline)
	case supervisor.NamespaceCommand:
		err = supervisor.Inherit(job.Dir(dir), supervisor.RunNamespace)
	case supervisor.WatcherStartCommand:
		err = supervisor.StartWatcher(job.Dir(dir))
	case supervisor.WatcherCommand:
		runtime.UnlockOSThread()
		err = supervisor.RunWatcher(job.Dir(dir))
	case mountns.EnterCommand:
		err = enter(dir, rest)
	case rank.ExecCommand:
		err = rank.Become(os.Args[2:], os.Environ())
	case warm.Command:
		runtime.UnlockOSThread()
		proc.IgnoreRanksSignals(true) // it ends with the mount process
		err = warm.Run(os.Args[2:])
	case cores.Command:
		runtime.UnlockOSThread()
		proc.IgnoreRanksSignals(true) // it ends with the mount process
		err = cores.Spin()
	case launch.AgentCommand:
		err = runAgent(dir, rest)
	case launch.BranchCommand:
		runtime.UnlockOSThread()
		proc.IgnoreRanksSignals(true) // it ends with its agents
		err = launch.Spawn(dir, os.Stdin, os.Stdout)
	case wrap.LauncherCommand:
		if err = errors.New("no command to run"); len(rest) > 0 {
			err = wrap.BecomeLauncher(dir, rest)
		}
	case launch.RejoinCommand:
		err = launch.Rejoin(dir, os.Args[len(os.Args)-1], os.Stdin, os.Stdout)
	case launch.SummaryCommand:
		err = printJSON(supervisor.Summary(context.Background(), dir))
	case launch.StatusCommand:
		err = printJSON(supervisor.Status(context.Background(), dir))
	case launch.OrderCommand:
		var order []byte
		if order, err = supervisor.Order(context.Background(), dir); err == nil {
			_, err = os.Stdout.Write(order)
		}
	default:
		return
	}
	exit(err)
}

// runAgent is what `treecache run` and `treecache start` run on each of the job's hosts.
func runAgent(dir string, args []string) error {
	moveToMemory()
	runtime.UnlockOSThread()
	proc.IgnoreRanksSignals(true)
	if len(args) == 0 {
		return errors.New("an agent is started by `treecache run`")
	}
	args = append(args, os.Getenv("SLURMD_NODENAME"))
	a := launch.Agent{Dir: dir, Host: args[1], Notify: notify, Progress: showProgress}
	err := json.Unmarshal([]byte(args[0]), &a.AgentSettings)
	if err == nil && !a.Run(os.Stdin, os.Stdout) {
		return exitStatus(1) // it has told the launcher why
	}
	return err
}

func runCache(in supervisor.Inheritance) error {
	control, peers, err := in.Listeners()
	if err != nil {
		return err
	}
	in.WatchOthers()
	// A root node's heap is mostly the ledger's index, which stays. A job of under 5 GiB cannot spare as much again.
	if ram, _ := job.RAM(os.DirFS("/")); ram < 5<<30 {
		defer job.LimitGarbage(20 * int(max(ram>>30, 1)))()
	}
	return cache.Run(context.Background(), in.Local, in.Cache, control, peers, in.Beat)
}

func runMountProcess(in supervisor.Inheritance) error {
	supervision, err := in.Supervision()
	if err != nil {
		return err
	}
	return mount.Run(context.Background(), in.Local, in.Cache, supervision, in.Ready)
}

func enter(cwd string, command []string) error {
	environ, err := mountns.Enter(cwd)
	if err != nil {
		return err
	}
	if len(command) == 0 {
		return errors.New("no command to run")
	}
	return rank.Become(command, environ)
}
