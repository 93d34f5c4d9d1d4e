package launch

import (
	"context"
)

// A transport is how a Fleet reaches its agents: by shells, or through a site's listeners.
type transport interface {
	// startSeed starts an agent that the launcher itself feeds. Others are the relays of the other seeds.
	startSeed(ctx context.Context, f *Fleet, host string, others []string)
	// deploy starts an agent on each of hosts, below the relays of seeds.
	deploy(ctx context.Context, f *Fleet, seeds, hosts []string)
	// ask returns what a subcommand, such as SummaryCommand, prints about the launch on a host.
	ask(ctx context.Context, f *Fleet, host, command string) ([]byte, error)
	// rejoin gives a silent host's agent a line of orders. It returns a line if the host is up, and then the host's states.
	// Tried is false if this machine could not even start a command.
	rejoin(ctx context.Context, f *Fleet, host, orders string) (lines []byte, tried bool)
}

// shells is the transport that needs nothing of ours on the hosts.
type shells struct{}
