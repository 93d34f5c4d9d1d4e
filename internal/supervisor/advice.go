package supervisor

import (
	"context"
	"time"

	"github.com/dustin/go-humanize"

	"kestrel.example/treecache/internal/snapshot"
	"kestrel.example/treecache/internal/status"
)

// adviceWait bounds how long the end of a very short job waits for its advice.
const adviceWait = time.Second

// startAdvice has n advise the user, once it is ready.
func (h *Host) startAdvice(ctx context.Context, n *Node) {
	given := make(chan struct{})
	go func() {
		defer close(given)
		if n.Ready(ctx) == nil {
			n.advise()
		}
	}()
	h.awaitAdvice = func() {
		select {
		case <-n.settled:
		default:
			return
		}
		select {
		case <-given:
		case <-time.After(adviceWait):
		}
	}
}

// advise warns of a saved snapshot that is too large. One node does so for the job.
func (n *Node) advise() {
	prefix := n.Dir.Mount()
	for _, file := range n.Spec.Snapshots {
		if info, err := snapshot.DescribeCached(prefix + file); err == nil {
			if holds := status.Keepable(n.CacheSize, len(n.Spec.Nodes)); info.StoredBytes > holds {
				n.host.notify("snapshot %q takes %s, but this job's caches can keep about %s. If ranks read most of it, "+
					"raise --cache-size or use more nodes", file, humanize.IBytes(uint64(info.StoredBytes)), humanize.IBytes(uint64(holds)))
			}
		}
	}
}
