package host

import (
	"context"
	"slices"
	"time"

	"kestrel.example/treecache/internal/leak"
	"kestrel.example/treecache/internal/saved"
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

// advise warns of the environments that the user has named, and that would lead
// ranks past the cache. One node does so for the job, while its ranks run.
func (n *Node) advise() {
	prefix := n.Dir.Mount()
	named := slices.Concat(n.Spec.Paths, n.Spec.Preloads, n.Spec.InPlace)
	for _, file := range n.Spec.Snapshots {
		if info, err := saved.DescribeCached(prefix + file); err == nil {
			named = append(named, info.Dir)
		}
	}
	slices.Sort(named)
	for _, env := range slices.Compact(named) {
		if leaks := leak.Find(prefix, env, n.Spec.InPlace); len(leaks) > 0 {
			n.host.notify("%s", leak.Advice(env, leaks))
		}
	}
}
