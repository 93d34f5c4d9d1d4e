package supervisor

import (
	"cmp"
	"fmt"
	"math"
	"os"
	"path"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/peer/store"
)

// maxDefaultSize is the most that a node caches unless it is told to.
const maxDefaultSize = 16 << 30

// Room is what a directory has for caches.
type Room struct {
	// Free is the file system's free space.
	Free int64
	// Memory is the most memory that the job may use, if files in the directory
	// count against that, and otherwise 0.
	Memory int64
}

// RoomIn measures dir.
func RoomIn(dir string) (Room, error) {
	var fs unix.Statfs_t
	if err := unix.Statfs(dir, &fs); err != nil {
		return Room{}, fmt.Errorf("measure the free space in %q: %w", dir, err)
	}
	room := Room{Free: int64(fs.Bavail) * fs.Bsize}
	if fs.Type == unix.TMPFS_MAGIC || fs.Type == unix.RAMFS_MAGIC {
		room.Memory = jobMemory()
		if fs.Blocks == 0 { // it has no size of its own
			room.Free = room.Memory
		}
	}
	return room, nil
}

// CacheSize returns the default size of the cache of each of so many nodes.
// Together they take half of the free space, or an eighth of the job's memory.
func (r Room) CacheSize(nodes int) int64 {
	total := r.Free / 2
	if r.Memory > 0 {
		total = min(total, r.Memory/8)
	}
	const mebibyte = 1 << 20
	return max(store.MinSize, min(total/int64(nodes), maxDefaultSize)/mebibyte*mebibyte)
}

func chooseCacheSize(state string, nodes int, asked, memory int64) (int64, error) {
	if asked == 0 {
		room, err := RoomIn(state)
		return max(room.CacheSize(nodes), memory), err
	}
	if asked < store.MinSize {
		return 0, fmt.Errorf("--cache-size must be at least %s, not %s", humanize.IBytes(store.MinSize), humanize.IBytes(uint64(asked)))
	}
	return asked, nil
}

// cacheMemory returns how much of the cache of each of so many nodes is in memory.
func cacheMemory(nodes int, asked int64) (int64, error) {
	const least, most = 64 << 20, 1 << 30
	if asked != 0 && asked < store.MinSize {
		return 0, fmt.Errorf("--cache-memory must be at least %s, not %s", humanize.IBytes(store.MinSize), humanize.IBytes(uint64(asked)))
	}
	return cmp.Or(asked, min(max(jobMemory()/32/int64(nodes), least), most)), nil
}

// jobMemory returns the most memory that the job may use on this machine.
func jobMemory() int64 {
	var machine unix.Sysinfo_t
	_ = unix.Sysinfo(&machine) // never fails
	return min(int64(machine.Totalram)*int64(machine.Unit), cgroupLimit(os.ReadFile))
}

// cgroupLimit returns the tightest memory limit on this process's control group
// and its ancestors. A scheduler puts the job's limit on one of them.
func cgroupLimit(readFile func(string) ([]byte, error)) int64 {
	tightest := int64(math.MaxInt64)
	groups, _ := readFile("/proc/self/cgroup")
	for line := range strings.Lines(string(groups)) {
		_, line, _ = strings.Cut(strings.TrimSpace(line), ":")
		controllers, group, _ := strings.Cut(line, ":")
		top, file := "/sys/fs/cgroup", "memory.max"
		if strings.Contains(controllers, "memory") {
			top, file = "/sys/fs/cgroup/memory", "memory.limit_in_bytes"
		} else if controllers != "" {
			continue
		}
		for dir := path.Join(top, group); strings.HasPrefix(dir, top); dir = path.Dir(dir) {
			text, _ := readFile(path.Join(dir, file))
			if limit, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64); err == nil {
				tightest = min(tightest, limit)
			}
		}
	}
	return tightest
}
