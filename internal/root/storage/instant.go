package storage

import (
	"context"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
)

const (
	// fineTick is a whole number of ticks of any storage that stamps fractions
	// of a second.
	fineTick = time.Millisecond
	// probeLimit is how long Instant waits for storage to show its tick.
	probeLimit = 2 * time.Second
)

// Instant returns the snapshot's instant for a job planned now: the first time
// that is later than the stamp of every change already finished, given clocks
// that differ by at most skew. It is a whole second if Lustre is mounted, or if
// the storage of any of paths stamps whole seconds.
func Instant(paths []string, skew time.Duration) time.Time {
	latest := time.Now().Add(skew)
	probed := make(chan time.Duration, 1)
	go func() { probed <- coarsestTick(paths) }()
	tick := time.Second
	select {
	case tick = <-probed:
	case <-time.After(probeLimit):
	}
	return latest.Truncate(tick).Add(tick)
}

// coarsestTick stats one of paths on each file system.
func coarsestTick(paths []string) time.Duration {
	table, err := readMounts(nil)
	if err != nil || table.has("lustre") {
		return time.Second
	}
	probed := map[*mount]bool{}
	for _, path := range paths {
		if path, err = filepath.Abs(path); err != nil {
			continue // the working directory is gone, so the path leads nowhere
		}
		path = table.followLocalLinks(path)
		m := table.covering(path)
		if probed[m] || m.class == own || m.class == pseudo || m.class == local && m.readOnly {
			continue
		}
		probed[m] = true
		if stampsWholeSeconds(path, m) {
			return time.Second
		}
	}
	return fineTick
}

// stampsWholeSeconds judges m by path, or by its nearest ancestor that exists.
func stampsWholeSeconds(path string, m *mount) bool {
	var st unix.Statx_t
	for unix.Statx(unix.AT_FDCWD, path, unix.AT_SYMLINK_NOFOLLOW, m.statMask(), &st) != nil {
		if path == m.point {
			return false
		}
		path = filepath.Dir(path)
	}
	// System images are often built with whole seconds. An inode with room for
	// a birth time has room for nanoseconds, which its next change will get.
	roomy := m.class == local && st.Mask&unix.STATX_BTIME != 0
	return st.Ctime.Nsec == 0 && st.Atime.Nsec == 0 && !roomy
}

// before reports whether an event stamped t surely came before instant. A stamp
// with no fraction may have been cut down from any time in its second.
func before(t item.Timestamp, instant time.Time) bool {
	if t.Sec != instant.Unix() {
		return t.Sec < instant.Unix()
	}
	return t.Nsec != 0 && int(t.Nsec) < instant.Nanosecond()
}

// awaitClock returns once the kernel's coarse clock has reached t. That is the
// clock which stamps files, and it lags the one that time.Now reads.
func awaitClock(ctx context.Context, t time.Time) error {
	for {
		var now unix.Timespec
		if err := unix.ClockGettime(unix.CLOCK_REALTIME_COARSE, &now); err != nil {
			return err
		}
		if !time.Unix(now.Unix()).Before(t) {
			return nil
		}
		if err := sleep(ctx, max(time.Until(t), time.Millisecond)); err != nil {
			return err
		}
	}
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
