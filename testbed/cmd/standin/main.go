// Command standin serves, mounts and controls the storage stand-in.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strconv"
	"strings"
	"syscall"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"kestrel.example/treecache/testbed/seeded"
	"kestrel.example/treecache/testbed/standin"
)

func main() {
	root := &cobra.Command{Use: "standin", Short: "A throttled stand-in for shared storage", SilenceUsage: true}
	root.AddCommand(serveCommand(), mountCommand(), countsCommand(), modeCommand())
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

func serveCommand() *cobra.Command {
	var (
		config  standin.Config
		trees   []string
		shared  treeFlags
		request string
	)
	cmd := &cobra.Command{
		Use:   "serve (--dir DIR | --tree KIND)...",
		Short: "Serve a real directory, seeded trees or both, and print \"listening ADDR\"",
		Example: `  standin serve --listen :7000 --tree stack --tree input --size full
  standin serve --dir /opt/env --tree stack,name=few,files=500,bytes=20MB`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if config.Dir == "" && len(trees) == 0 {
				return errors.New("nothing to serve: give --dir or --tree")
			}
			for _, text := range trees {
				tree, err := shared.parse(text)
				if err != nil {
					return fmt.Errorf("--tree %q: %w", text, err)
				}
				config.Trees = append(config.Trees, tree)
			}
			size, err := humanize.ParseBytes(request)
			if err != nil {
				return fmt.Errorf("--request-size %q is not a size such as 4MiB", request)
			}
			config.RequestSize = int(size)
			server, err := standin.Serve(config)
			if err != nil {
				return err
			}
			fmt.Println("listening", server.Addr())
			<-cmd.Context().Done()
			return server.Close()
		},
	}
	f := cmd.Flags()
	f.StringVar(&config.Listen, "listen", "127.0.0.1:0", "TCP address; whoever reaches it can read all that is served")
	f.IntVar(&config.Ops, "ops", standin.DefaultOps, "operations a second for all clients together, or 0 for no limit")
	f.IntVar(&config.Background, "background", 0, "operations a second that other users take of --ops, at random moments")
	f.DurationVar(&config.Latency, "latency", 0, "time added to each operation, as by distance")
	f.StringVar(&request, "request-size", "0", "most bytes in one read, such as 4MiB, which files then give as their block size; 0 is 1MiB, and not given")
	f.StringVar(&config.Dir, "dir", "", "real directory whose entries appear at the top")
	f.StringArrayVar(&trees, "tree", nil, "stack, input or wide, then optionally ,name= ,size= ,seed= ,files= ,bytes=")
	f.StringVar(&shared.size, "size", "small", "size of the trees: small or full")
	f.StringVar(&shared.seed, "seed", "1", "seed of the trees")
	f.StringVar(&shared.files, "files", "", "files in each tree, in place of the size's")
	f.StringVar(&shared.bytes, "bytes", "", "bytes in each tree, such as 2GB, in place of the size's")
	return cmd
}

// treeFlags are the settings of one tree, as typed.
type treeFlags struct{ name, size, seed, files, bytes string }

// parse reads KIND[,KEY=VALUE]..., with t as the defaults.
func (t treeFlags) parse(text string) (standin.Tree, error) {
	parts := strings.Split(text, ",")
	fields := map[string]*string{"name": &t.name, "size": &t.size, "seed": &t.seed, "files": &t.files, "bytes": &t.bytes}
	for _, part := range parts[1:] {
		key, value, _ := strings.Cut(part, "=")
		if fields[key] == nil {
			return standin.Tree{}, fmt.Errorf("unknown setting %q", key)
		}
		*fields[key] = value
	}
	seed, err := strconv.ParseUint(t.seed, 10, 64)
	if err != nil {
		return standin.Tree{}, fmt.Errorf("seed %q is not a whole number", t.seed)
	}
	spec, err := seeded.Preset(seeded.Kind(parts[0]), t.size, seed)
	if err == nil && t.files != "" {
		spec.Files, err = strconv.Atoi(t.files)
	}
	if err == nil && t.bytes != "" {
		var n uint64
		n, err = humanize.ParseBytes(t.bytes)
		spec.Bytes = int64(n)
	}
	return standin.Tree{Name: t.name, Spec: spec}, err
}

func serverFlag(cmd *cobra.Command, addr *string) *cobra.Command {
	cmd.Flags().StringVar(addr, "server", "", "the server's TCP address")
	_ = cmd.MarkFlagRequired("server") // fails only for an unknown flag
	return cmd
}

func mountCommand() *cobra.Command {
	var (
		addr    string
		options standin.MountOptions
	)
	cmd := &cobra.Command{
		Use:   "mount --server ADDR MOUNTPOINT",
		Short: "Mount a server until signalled, and print \"mounted MOUNTPOINT\"",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			m, err := standin.Mount(addr, args[0], options)
			if err != nil {
				return err
			}
			fmt.Println("mounted", args[0])
			gone := make(chan struct{})
			go func() { m.Wait(); close(gone) }()
			select {
			case <-gone:
				return nil
			case <-cmd.Context().Done():
				return m.Close()
			}
		},
	}
	cmd.Flags().StringVar(&options.Name, "name", "", "name in the server's counts (default the host's)")
	cmd.Flags().BoolVar(&options.Compute, "compute", false, "compute seeded content here, once the server has charged for it")
	cmd.Flags().BoolVar(&options.FailKilled, "fail-killed", false, "answer a killed caller with ENOTCONN, and not EINTR")
	return serverFlag(cmd, &addr)
}

func countsCommand() *cobra.Command {
	var (
		addr         string
		reset, paths bool
	)
	cmd := &cobra.Command{
		Use:   "counts --server ADDR",
		Short: "Print what the server has served, as JSON",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			remote, err := standin.Dial(addr, "")
			if err != nil {
				return err
			}
			c, err := remote.Counts(cmd.Context(), reset)
			if err != nil {
				return err
			}
			if !paths {
				c.Files, c.Listings, c.Links, c.Missing = nil, nil, nil, nil
			}
			out := json.NewEncoder(os.Stdout)
			out.SetIndent("", "  ")
			return out.Encode(c)
		},
	}
	cmd.Flags().BoolVar(&reset, "reset", false, "then set the counts to zero")
	cmd.Flags().BoolVar(&paths, "paths", false, "include each path's count")
	return serverFlag(cmd, &addr)
}

func modeCommand() *cobra.Command {
	var addr string
	return serverFlag(&cobra.Command{
		Use:   "mode --server ADDR up|stall|fail|away",
		Short: "Make the server serve, hang, answer EIO or drop connections",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			remote, err := standin.Dial(addr, "")
			if err != nil {
				return err
			}
			return remote.SetMode(cmd.Context(), standin.Mode(args[0]))
		},
	}, &addr)
}
