package launch

import (
	"context"
	"errors"

	"kestrel.example/treecache/internal/site/rpc"
)

// AskNewest returns what a subcommand, such as SummaryCommand, prints about the cache that this host's job started last.
// It goes through the listener, since the job may have a /tmp of its own.
func AskNewest(ctx context.Context, command string) ([]byte, error) {
	j, err := rpc.ReadJob()
	if err != nil {
		return nil, err
	}
	dirs := agentDirs()
	if len(dirs) == 0 {
		return nil, errors.New("it has no cache running on " + j.Host)
	}
	s, err := newSite(j)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, askTime)
	defer cancel()
	return s.askAt(ctx, "localhost", question{dirs[len(dirs)-1], command})
}
