package launch

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"kestrel.example/treecache/internal/launch/hostlist"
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

// FindSlurmJob returns the first host of a running job, and the number that its nodes know it by, which differs for a task of an array.
func FindSlurmJob(ctx context.Context, name string) (id, host string, err error) {
	rows, err := query(ctx, "squeue", "--jobs="+name, "--states=running", "--Format=JobID: ,JobArrayID: ,NodeList: ")
	if err != nil {
		return "", "", fmt.Errorf("squeue: %w", err)
	}
	for _, row := range rows {
		if len(row) == 3 && slices.Contains(row[:2], name) {
			hosts, err := hostlist.Parse(row[2])
			if err != nil {
				return "", "", err
			}
			return row[0], hosts[0].Name, nil
		}
	}
	return "", "", errors.New("it is not running")
}
