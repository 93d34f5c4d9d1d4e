package storage

import (
	"context"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/sys/fstype"
	"kestrel.example/treecache/internal/sys/owned"
	"kestrel.example/treecache/internal/sys/timed"
)

const (
	// fineTick is a whole number of ticks of any storage that stamps fractions
	// of a second, and jiffy the most that a kernel's stamps lag its clock.
	fineTick, jiffy = time.Millisecond, 10 * time.Millisecond
	// unreadLag stands for the lag of a clock that did not answer. No time zone is that far off.
	unreadLag = 24 * time.Hour
	// clockProbe starts the name of a directory that is made only to be stamped.
	clockProbe = ".treecache-clock-"
)

// clocks is what is known of how storage stamps changes.
type clocks struct {
	// tick is a second if Lustre is mounted, or any storage stamps whole seconds.
	tick time.Duration
	// lags holds, by mount point, how far at most a clock is behind this machine's, and doubt by how much
	// any of those may be too long. It leaves out clocks that agree with it, and those of read-only storage.
	lags  map[string]time.Duration
	doubt time.Duration
	// unseen says that some storage has a clock of its own, and let nothing be stamped to show it. It is taken to agree.
	unseen bool
	// flaws holds, by mount point, why storage's stamps validate nothing.
	flaws map[string]string
}

// instant returns the first time that is later than the stamp of every change
// already finished, given clocks that differ by at most skew beyond their lags.
func (c clocks) instant(skew time.Duration) time.Time {
	return time.Now().Add(skew + c.doubt).Truncate(c.tick).Add(c.tick)
}

// serverStamps reports whether m's changes are stamped by one clock that is not this machine's.
func (m *mount) serverStamps() bool {
	return m.class == shared && !m.automounter() && !m.traits().WritersStamp
}

// hasOwnClock reports whether m can be made to show a clock.
func (m *mount) hasOwnClock() bool { return m.serverStamps() && !m.readOnly }

// readClocks looks at each file system that holds one of the real paths. Those that
// hold one of stuck have failed to answer already.
func readClocks(table mountTable, paths, stuck []string, skew time.Duration) clocks {
	c := clocks{tick: fineTick, lags: map[string]time.Duration{}, flaws: map[string]string{}}
	if table.has(func(t fstype.Traits) bool { return t.WholeSeconds }) {
		c.tick = time.Second
	}
	pathsOn, unread := map[*mount][]string{}, map[*mount]bool{}
	for _, name := range stuck {
		unread[table.covering(name)] = true
	}
	for _, name := range paths {
		if m := table.covering(name); !m.lost && (m.class == shared || m.class == local && !m.readOnly) {
			pathsOn[m], unread[m] = append(pathsOn[m], name), true
		}
	}
	readings := make(chan reading, len(pathsOn))
	for m, names := range pathsOn {
		go func() { readings <- readClock(table, m, names, skew) }()
	}
	limit, cancel := context.WithTimeout(context.Background(), pinLimit)
	defer cancel()
	for range pathsOn {
		select {
		case r := <-readings:
			delete(unread, r.mount)
			c.tick, c.doubt, c.unseen = max(c.tick, r.tick), max(c.doubt, r.doubt), c.unseen || r.unseen
			if r.lag != 0 {
				c.lags[r.mount.point] = r.lag
			}
			if r.flaw != "" {
				c.flaws[r.mount.point] = r.flaw
			}
		case <-limit.Done():
		}
	}
	for m := range unread {
		if c.tick = time.Second; m.hasOwnClock() {
			c.lags[m.point] = unreadLag
		}
	}
	return c
}

// A reading is one mount's part of clocks.
type reading struct {
	mount            *mount
	tick, lag, doubt time.Duration
	flaw             string
	unseen           bool
}

// readClock has m stamp a new directory. That changes a directory, so it takes treecache's own, or else
// the first on the way to one of paths that the user can write, which other jobs below it have pinned too.
func readClock(table mountTable, m *mount, paths []string, skew time.Duration) reading {
	r := reading{mount: m, tick: fineTick, unseen: m.serverStamps()}
	if stampsWholeSeconds(paths[0], m) {
		r.tick = time.Second
	}
	if !m.hasOwnClock() {
		return r
	}
	if dir, ok := ownDirOn(table, m); ok && r.probe(dir, skew) {
		return r
	}
	tried := map[string]bool{}
	for _, name := range paths {
		dir := m.point
		for step := range strings.SplitSeq(strings.TrimPrefix(name, m.point), "/") {
			if dir = filepath.Join(dir, step); !tried[dir] && r.probe(dir, skew) {
				return r
			}
			tried[dir] = true
		}
	}
	return r
}

// ownDirOn returns treecache's directory in the user's home, if that is on m. A probe there changes nothing that another job reads.
func ownDirOn(table mountTable, m *mount) (dir string, ok bool) {
	dir = filepath.Join("/", os.Getenv("HOME"), owned.SecretsDir)
	if table.covering(dir) != m { // a home on other storage may be stalled
		return "", false
	}
	way := m.point
	for name := range strings.SplitSeq(strings.TrimPrefix(dir, m.point), "/") {
		way = filepath.Join(way, name)
		if info, err := os.Lstat(way); err != nil || !info.IsDir() { // so may the storage that a symlink leads to
			return "", false
		}
	}
	return dir, true
}

// probe reports whether it could make a directory in dir, and fills r in from its stamp.
func (r *reading) probe(dir string, skew time.Duration) bool {
	probe, began := filepath.Join(dir, clockProbe+rand.Text()), time.Now()
	if unix.Mkdir(probe, 0o700) != nil {
		return false
	}
	made := time.Now()
	r.unseen = false
	defer removeProbe(probe)
	var st unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, probe, unix.AT_STATX_FORCE_SYNC, unix.STATX_CTIME, &st) != nil {
		r.lag = unreadLag
		return true
	}
	stamp := time.Unix(st.Ctime.Sec, int64(st.Ctime.Nsec))
	if lag := made.Sub(stamp); lag > skew+jiffy || began.Sub(stamp) < -skew {
		if r.lag, r.doubt = lag, made.Sub(began)+jiffy; stamp.Nanosecond() == 0 {
			r.doubt += time.Second
		}
	}
	if r.mount.fuse() && keepsOwnStamps(probe+"/file") {
		r.flaw = "does not show other machines' writes in its change times (FUSE's write-back cache)"
	}
	return true
}

// removeProbe tries for a while, since a FUSE server hears late that a file is closed, and keeps it till then.
func removeProbe(dir string) {
	for pause := firstBackoff; errors.Is(unix.Rmdir(dir), unix.ENOTEMPTY) && pause < time.Second; pause *= 2 {
		time.Sleep(pause)
	}
}

// keepsOwnStamps writes a new file on a FUSE mount, and reports whether the kernel keeps its times,
// and so ignores the server's. It then stamps a write by itself, or never hears of the server's stamp.
func keepsOwnStamps(name string) bool {
	fd, err := unix.Open(name, unix.O_CREAT|unix.O_EXCL|unix.O_WRONLY|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return false
	}
	defer unix.Unlink(name) //nolint:errcheck // nothing more could be done
	defer unix.Close(fd)
	const longAgo = 1_000_000_000
	isLongAgo := func(sync int) bool {
		var st unix.Statx_t
		return unix.Statx(fd, "", unix.AT_EMPTY_PATH|sync, unix.STATX_MTIME, &st) == nil && st.Mtime.Sec == longAgo
	}
	if unix.Futimes(fd, []unix.Timeval{{Sec: longAgo}, {Sec: longAgo}}) != nil || !isLongAgo(unix.AT_STATX_FORCE_SYNC) {
		return false
	}
	if _, err := unix.Write(fd, []byte{0}); err != nil {
		return false
	}
	return !isLongAgo(unix.AT_STATX_DONT_SYNC) || unix.Fsync(fd) == nil && isLongAgo(unix.AT_STATX_FORCE_SYNC)
}

// isClockProbe reports whether n is what another launch has made for a moment.
func isClockProbe(n item.Name) bool { return strings.HasPrefix(n.Name, clockProbe) }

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

// stamped returns the time, by the job's clock, of an event that m stamped t.
func (r *Reader) stamped(m *mount, t item.Timestamp) time.Time {
	const farthest = 1 << 40 // seconds; a Time wraps round long before a stamp does
	return time.Unix(max(min(t.Sec, farthest), -farthest), int64(t.Nsec)).Add(r.pinned.lagOf(m))
}

// lagOf returns the lag of m's clock. The planner may have mounted a part of m, or a larger whole.
func (p pinned) lagOf(m *mount) time.Duration {
	lag, known := p.lags[m.point]
	if known || m.class != shared || m.automatic || p.storage[m.point] != nil {
		return lag
	}
	for point, other := range p.lags {
		if (within(point, m.point) || within(m.point, point)) && (!known || other > lag) {
			lag, known = other, true
		}
	}
	return lag
}

// old reports whether a change that m stamped t is surely part of the snapshot.
func (r *Reader) old(m *mount, t item.Timestamp) bool { return r.pinning || r.beforeInstant(m, t) }

// beforeInstant is old even for a Planner's Reader.
func (r *Reader) beforeInstant(m *mount, t item.Timestamp) bool {
	return r.stamped(m, t).Add(m.coarseness(t)).Before(r.config.Instant)
}

// coarseness returns the most that m has cut off t. Unless m has shown fractions, a stamp
// without one may have been cut down from any time in its second.
func (m *mount) coarseness(t item.Timestamp) time.Duration {
	if t.Nsec == 0 && !m.fractions.Load() {
		return time.Second - 1
	}
	return 0
}

// AwaitClock returns once the kernel's coarse clock has reached t. That is the
// clock which stamps files, and it lags the one that time.Now reads.
func AwaitClock(ctx context.Context, t time.Time) error {
	for {
		var now unix.Timespec
		if err := unix.ClockGettime(unix.CLOCK_REALTIME_COARSE, &now); err != nil {
			return err
		}
		if !time.Unix(now.Unix()).Before(t) {
			return nil
		}
		if err := timed.Sleep(ctx, max(time.Until(t), time.Millisecond)); err != nil {
			return err
		}
	}
}
