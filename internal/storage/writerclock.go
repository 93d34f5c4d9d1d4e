package storage

import (
	"context"
	"fmt"
	"time"

	"kestrel.example/treecache/internal/sys/fstype"
)

// longestLag keeps AwaitOwnStamps inside the time for which a rank waits for its node.
const longestLag = 20 * time.Second

// WritersStamp reports whether any of m has no clock of its own.
func (m Mounts) WritersStamp() bool {
	return m.table.has(func(t fstype.Traits) bool { return t.WritersStamp })
}

// AwaitOwnStamps returns once nothing that this machine stamps can pass for older than instant. That takes time only if its clock lags.
func AwaitOwnStamps(ctx context.Context, instant time.Time) error {
	if lag := time.Until(instant); lag > longestLag {
		return fmt.Errorf("this host's clock is at least %v behind the launch's, so what it writes on storage would pass for old; have the clock set, or leave the host out", lag.Round(time.Second))
	}
	return AwaitClock(ctx, instant)
}
