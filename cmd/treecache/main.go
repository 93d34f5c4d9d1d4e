// Command treecache is a read-only cooperative cache for large parallel jobs.
// Each subcommand has a file, and adds itself to rootCommand.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"syscall"

	"github.com/spf13/cobra"

	"kestrel.example/treecache/internal/supervisor"
)

var rootCommand = &cobra.Command{
	Use:           "treecache",
	Short:         "Start a job on thousands of nodes while only one reads shared storage",
	SilenceUsage:  true,
	SilenceErrors: true,
}

// An exitStatus ends the program with that status and no message.
type exitStatus int

func (s exitStatus) Error() string { return fmt.Sprintf("exit status %d", int(s)) }

// Only the first thread has the signal that ends a process with its parent, so an
// exec must come from that one. A node's processes make none, and are spared the
// further thread that a lock costs.
func init() {
	if len(os.Args) < 2 || os.Args[1] != supervisor.CacheCommand && os.Args[1] != supervisor.FrontCommand {
		runtime.LockOSThread()
	}
}

func main() {
	serveAsChild()
	leaveStorage()
	runtime.UnlockOSThread()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	err := rootCommand.ExecuteContext(ctx)
	stop()
	if status, ok := errors.AsType[exitStatus](err); ok {
		os.Exit(int(status))
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "treecache:", err)
		os.Exit(1)
	}
}
