package main

import (
	"context"
	"fmt"
	"log"
	"log/slog"
	"os"
	"os/signal"

	"github.com/spf13/cobra"

	"kestrel.example/treecache/internal/front"
	"kestrel.example/treecache/internal/host"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/mountns"
	"kestrel.example/treecache/internal/node"
	"kestrel.example/treecache/internal/rank"
)

// These are the subcommands by which treecache runs itself.
func init() {
	nodeProcess(host.CacheCommand, func(ctx context.Context, in host.Inheritance) error {
		l, err := in.Listener()
		if err != nil {
			return err
		}
		return node.Run(ctx, in.Local, in.Cache, l)
	})
	nodeProcess(host.FrontCommand, func(ctx context.Context, in host.Inheritance) error {
		return front.Run(ctx, in.Local, in.Cache, in.Ready)
	})
	hidden(mountns.BindCommand, 2, func(_ context.Context, args []string) error {
		return mountns.Bind(args[0], args[1:])
	})
	hidden(mountns.EnterCommand, 2, func(_ context.Context, args []string) error {
		environ, err := mountns.Enter(args[0])
		if err != nil {
			return err
		}
		return shellStatus(rank.Become(args[1:], environ))
	})
}

func nodeProcess(name string, run func(context.Context, host.Inheritance) error) {
	hidden(name, 1, func(ctx context.Context, args []string) error {
		// A signal ends it as a crash does, so a front leaves its mount, dead, in place.
		signal.Reset()
		ok, err := host.Inherit(job.Dir(args[0]), func(in host.Inheritance) error {
			level := slog.LevelWarn
			_ = level.UnmarshalText([]byte(os.Getenv("TREECACHE_LOG"))) // anything but a level leaves it so
			slog.SetLogLoggerLevel(level)
			log.SetFlags(log.Ltime | log.Lmicroseconds | log.Lmsgprefix)
			log.SetPrefix(fmt.Sprintf("treecache: node %d: ", in.Local.Node))
			return run(ctx, in)
		})
		if !ok && err == nil {
			return exitStatus(1)
		}
		return err
	})
}

func hidden(name string, leastArgs int, run func(ctx context.Context, args []string) error) {
	rootCommand.AddCommand(&cobra.Command{
		Use: name, Hidden: true, DisableFlagParsing: true, Args: cobra.MinimumNArgs(leastArgs),
		RunE: func(c *cobra.Command, args []string) error { return run(c.Context(), args) },
	})
}
