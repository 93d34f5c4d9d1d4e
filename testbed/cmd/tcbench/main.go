// Command tcbench times cold launches through treecache and through its rivals.
// See docs/benchmark.md.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"kestrel.example/treecache/testbed/bench"
)

func main() {
	bench.PlayRole()
	root := &cobra.Command{Use: "tcbench", Short: "Time cold launches through treecache and its rivals", SilenceUsage: true, SilenceErrors: true}
	root.AddCommand(localCommand(), machineCommand(), netnsCommand(), drawCommand(), phasesCommand())
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "tcbench:", err)
		os.Exit(1)
	}
}
