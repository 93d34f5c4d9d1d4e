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

// advise warns of the environments that the user has named, and that would lead
// ranks past the cache. One node does so for the job, while its ranks run.
func (n *Node) advise(ctx context.Context) {
	if n.Ready(ctx) != nil {
		return
	}
	prefix := n.Dir.Mount()
	named := slices.Concat(n.Spec.Hints, n.Spec.Preloads, n.Spec.InPlace)
	for _, file := range n.Spec.Snapshots {
		if info, err := saved.Describe(prefix + file); err == nil {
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
