package launch

import (
	"context"
	"os"
	"os/exec"
	"slices"

	"al.essio.dev/pkg/shellescape"

	"kestrel.example/treecache/internal/launch/hostlist"
)

// A remoteShell is a command such as ssh, by which every host but this one is reached.
type remoteShell []string

func (remoteShell) deploy(ctx context.Context, f *Fleet, seeds, hosts []string) {
	f.startEach(ctx, seeds, hosts)
}

// startEach starts the agent of each of hosts by a command of its own.
func (f *Fleet) startEach(ctx context.Context, seeds, hosts []string) {
	tree := f.tree(seeds, hosts)
	for i, host := range hosts {
		branch, place := tree.For(i)
		f.transport.startAgent(ctx, f, host, place, branch)
	}
}

func (s remoteShell) command(ctx context.Context, host string, argv []string) *exec.Cmd {
	if !isLocal(host) {
		argv = slices.Concat(s, []string{host, shellescape.QuoteCommand(argv)})
	}
	return background(ctx, argv)
}

func isLocal(host string) bool {
	name, _ := os.Hostname()
	return hostlist.IsLoopback(host) || hostlist.Same(host, name)
}
