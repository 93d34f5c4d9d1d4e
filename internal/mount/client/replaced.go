package client

import (
	"context"
	"errors"
	"time"

	"kestrel.example/treecache/internal/cache/transport/link"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/sys/timed"
)

// closeIfReplaced closes l if it goes silent while items are awaited, and a cache process answers
// anew. A killed process keeps its sockets for as long as one of its threads waits for a stalled disk.
func (c *Client) closeIfReplaced(l *link.Link, dir job.Dir) {
	const pause = time.Second
	ctx := context.Background()
	for l.Err() == nil {
		if time.Sleep(pause); c.isIdle() {
			select {
			case <-c.asked:
			case <-l.Done():
			}
			continue
		}
		l.Heard() // what came earlier proves nothing
		l.Ping()
		isSilent := func() bool { return !timed.Wait(l.Done(), pause) && !l.Heard() }
		if isSilent() && Ping(ctx, dir) == nil && isSilent() {
			l.Close(errors.New("the cache process has been replaced"))
		}
	}
}

func (c *Client) isIdle() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.waits) == 0
}
