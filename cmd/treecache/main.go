// Command treecache is a read-only cooperative cache for large parallel jobs.
// Each subcommand has a file, and adds itself to rootCommand. Those by which the
// program starts itself are all in serveAsChild.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"kestrel.example/treecache/internal/launch"
	"kestrel.example/treecache/internal/launch/wrap"
	"kestrel.example/treecache/internal/supervisor"
	"kestrel.example/treecache/internal/supervisor/proc"
	"kestrel.example/treecache/internal/supervisor/rank"
	"kestrel.example/treecache/internal/supervisor/resident"
)

var rootCommand = &cobra.Command{
	Use:           "treecache",
	Short:         "Start a job on thousands of nodes while only one reads shared storage",
	SilenceUsage:  true,
	SilenceErrors: true,
}

// An exitStatus ends the program with that status and no message, or by a signal if it is negative.
type exitStatus int

// killedBy is the ending of a command that s has killed. A shell goes on with its script after Ctrl-C if it gets any other.
func killedBy(s syscall.Signal) exitStatus { return -exitStatus(s) }

func (s exitStatus) Error() string { return fmt.Sprintf("exit status %d", int(s)) }

// The parent-death signal (PR_SET_PDEATHSIG) belongs to the main thread, and an exec from any other
// would lose it. So main stays on that thread until it knows that it will not exec. A node's two
// long-lived processes never do, and skip the lock, which would cost each one more thread.
func init() {
	if len(os.Args) < 2 || os.Args[1] != supervisor.CacheCommand && os.Args[1] != supervisor.MountProcessCommand {
		runtime.LockOSThread()
	}
}

func main() {
	serveAsChild()
	err := execute()
	if c, _, _ := rootCommand.Find(os.Args[1:]); err != nil && c.Name() == "start" && !c.Flags().Changed(daemonFlag) { // even for a mistyped flag
		fmt.Print(endScript)
	}
	exit(err)
}

func execute() error {
	readAsTyped(rootCommand)
	switch c, _, _ := rootCommand.Find(os.Args[1:]); c.Name() {
	case "exec": // it becomes a rank, so it keeps to the first thread and catches no signal
		return rootCommand.Execute()
	case "local", "node":
		moveToMemory()
	case "start", "stop":
		if err := launch.BecomeJobsBuild(); err != nil {
			return err
		}
	case "run":
		if cache, ok := wrap.Running(); ok && !cache.IsOver() {
			if err := cache.BecomeItsBuild(); err != nil {
				return err
			}
		} else if err := launch.BecomeJobsBuild(); err != nil {
			return err
		}
		if err := freeSIGURG(); err != nil {
			return err
		}
	}
	runtime.UnlockOSThread()
	ctx, stop := signal.NotifyContext(context.Background(), endingSignals()...)
	defer stop()
	c, err := rootCommand.ExecuteContextC(ctx)
	if _, silent := errors.AsType[exitStatus](err); err == nil || silent {
		return err
	}
	// These cover a mistyped flag too, for which the command itself is never run.
	switch c.Name() {
	case "treecache":
		return fmt.Errorf("%s\nTo run a program with the cache: treecache run -- PROGRAM", strings.TrimSpace(err.Error()))
	case "diff": // whose status of 1 means that something has changed
		notify("%v", err)
		return exitStatus(2)
	}
	return err
}

// moveToMemory is for the commands that supervise nodes, under which even the machine's own disk can stall.
func moveToMemory() {
	if err := resident.Become(); err != nil {
		notify("cannot run from a copy in memory (%v); keep this program on the machine's own disk, or reads may stall with its storage", err)
	}
}

// exit ends the program. A command that could not be run gives the status that it would in a shell.
func exit(err error) {
	if status, silent := errors.AsType[exitStatus](err); err == nil || silent {
		if status < 0 {
			proc.DieOf(syscall.Signal(-status))
		}
		os.Exit(int(status))
	}
	notify("%v", err)
	if failed, ok := errors.AsType[*rank.StartError](err); ok {
		os.Exit(failed.Code())
	}
	os.Exit(1)
}
