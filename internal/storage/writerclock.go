package storage

import (
	"context"
	"fmt"
	"time"

	"kestrel.example/treecache/internal/sys/fstype"
)

// longestLag keeps AwaitOwnStamps inside the time for which a rank waits for its node.
const longestLag = 20 * time.Second

// AwaitOwnStamps returns once nothing that this machine writes can pass for older than instant.
// That takes time only if its clock lags, and it has storage on which each writer stamps its own changes.
func AwaitOwnStamps(ctx context.Context, instant time.Time) error {
	lag := time.Until(instant)
	if lag < -jiffy {
		return nil
	}
	table, err := readMounts()
	if err != nil || !table.has(func(t fstype.Traits) bool { return t.WritersStamp }) {
		return err
	}
	if lag > longestLag {
		return fmt.Errorf("this host's clock is at least %v behind the launch's, so what it writes on storage would pass for old; have the clock set, or leave the host out", lag.Round(time.Second))
	}
	return AwaitClock(ctx, instant)
}
