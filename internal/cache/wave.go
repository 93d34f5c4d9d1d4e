package cache

import (
	"context"
	"os"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/root"
)

// awaitOwnWave returns when this node's ranks may start. Without word from a root, they start and take their chance.
func (n *node) awaitOwnWave(dir job.Dir) {
	defer os.Remove(dir.WaveMark())
	for number := uint32(0); ; number++ {
		ctx, cancel := context.WithTimeout(n.ctx, n.spec.Patience())
		wave, err := root.AwaitWave(ctx, rootCache{n}, number)
		cancel()
		if err != nil || int64(n.self) < wave.End {
			return
		}
	}
}
