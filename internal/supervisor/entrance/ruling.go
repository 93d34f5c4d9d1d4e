package entrance

import "kestrel.example/treecache/internal/front/mount"

// Rule answers a front's question. If that front has died, the next asks again.
func (e *Entrance) Rule(r mount.Ruling) {
	e.telling.Lock()
	defer e.telling.Unlock()
	e.front.Tell(mount.Notice{Ruling: &r})
}
