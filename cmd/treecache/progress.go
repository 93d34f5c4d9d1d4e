package main

import (
	"context"
	"time"

	"kestrel.example/treecache/internal/supervisor"
	"kestrel.example/treecache/internal/sys/timed"
)

// showProgress tells the user what the start of the job under state is waiting
// for, less and less often, until ctx ends.
func showProgress(ctx context.Context, state string) {
	const longestGap = 10 * time.Second
	warned := false
	for gap := time.Second; timed.Sleep(ctx, gap) == nil; gap = min(2*gap, longestGap) {
		s, err := supervisor.Summary(ctx, state)
		if err != nil || ctx.Err() != nil {
			continue
		}
		if overflow := s.Overflow(); overflow != "" && !warned {
			notify("%s", overflow)
			warned = true
		}
		if s.Storage.PreloadFound > 0 {
			notify("preloading: %s", s.Preload())
		} else if gap == longestGap {
			notify("still starting: %d of %d nodes are up, and the root node has made %d calls on storage", s.Up, s.Nodes, s.Storage.Calls)
		}
	}
}
