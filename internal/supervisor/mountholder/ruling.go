package mountholder

import (
	"kestrel.example/treecache/internal/mount/fuse"
	"kestrel.example/treecache/internal/mount/guard"
)

// Rule answers a mount process's question. If that mount process has died, the next asks again.
func (e *Holder) Rule(r guard.Ruling) {
	e.telling.Lock()
	defer e.telling.Unlock()
	e.mountProcess.Tell(fuse.Notice{Ruling: &r})
}
