package mountns

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/root/storage"
)

// A guard notices when a mount has left its path. Nothing that happens on shared
// storage can cause that, but a directory of this machine's own can be renamed or
// removed, and takes its mounts with it.
type guard struct {
	points []string
	mounts map[int]string // the point of each mount ID, once armed
	alarms []unix.PollFd
}

// newGuard must be called before anything is mounted on points.
func newGuard(points []string, mounts storage.Mounts) (*guard, error) {
	table, err := unix.Open("/proc/self/mountinfo", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	// The table gives no sign of a rename. Without inotify, it is seen with the next mount.
	renames, _ := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	for _, p := range points {
		for ; p != "/"; p = filepath.Dir(p) {
			if _, shared := mounts.Shared(p); !shared {
				_, _ = unix.InotifyAddWatch(renames, p, unix.IN_MOVE_SELF)
			}
		}
	}
	return &guard{points: points, alarms: []unix.PollFd{{Fd: int32(renames), Events: unix.POLLIN}, {Fd: int32(table), Events: unix.POLLPRI}}}, nil
}

// arm notes the topmost mount on each point.
func (g *guard) arm() error {
	table, err := mountinfo.GetMounts(nil)
	g.mounts = map[int]string{}
	for _, m := range table {
		covered := func(above *mountinfo.Info) bool { return above.Parent == m.ID && above.Mountpoint == m.Mountpoint }
		if slices.Contains(g.points, m.Mountpoint) && !slices.ContainsFunc(table, covered) {
			g.mounts[m.ID] = m.Mountpoint
		}
	}
	return err
}

// wait returns when one of those mounts is gone.
func (g *guard) wait() error {
	for {
		if _, err := unix.Poll(g.alarms, -1); err != nil && !errors.Is(err, unix.EINTR) {
			return err
		}
		_, _ = unix.Read(int(g.alarms[0].Fd), make([]byte, 4096))
		table, err := mountinfo.GetMounts(nil)
		if err != nil {
			return err
		}
		for id, point := range g.mounts {
			if !slices.ContainsFunc(table, func(m *mountinfo.Info) bool { return m.ID == id && m.Mountpoint == point }) {
				return fmt.Errorf("the cache no longer covers %q, which was renamed or removed", point)
			}
		}
	}
}
