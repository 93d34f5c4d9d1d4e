package supervisor

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"runtime"

	"github.com/dustin/go-humanize"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/cache/store"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/sys/fstype"
)

// Room is what a machine has for caches.
type Room struct {
	// Disk is the free space in the cache's directory, or 0 if that is not on a disk of its own.
	Disk int64
	// Memory is the most memory that the job may use.
	Memory int64
	// Shared says that the machine is not the job's own: it has less than half of the CPUs.
	Shared bool
}

// RoomIn measures dir.
func RoomIn(dir string) (Room, error) {
	var fs unix.Statfs_t
	if err := unix.Statfs(dir, &fs); err != nil {
		return Room{}, fmt.Errorf("measure the free space in %q: %w", dir, err)
	}
	cpus, _ := filepath.Glob("/sys/devices/system/cpu/cpu[0-9]*") // the pattern is well formed
	room := Room{Shared: 2*runtime.NumCPU() < len(cpus)}
	var machine unix.Sysinfo_t
	_ = unix.Sysinfo(&machine) // never fails
	machineMemory := int64(machine.Totalram) * int64(machine.Unit)
	room.Memory, _ = job.RAM(os.DirFS("/"))
	medium := fstype.MediumOf(fs)
	// A machine with no disk often runs from an overlay on tmpfs, which only its size gives away.
	inMemory := medium.InMemory || medium.Overlay && int64(fs.Blocks)*fs.Bsize <= machineMemory
	if !inMemory && !medium.NFS {
		room.Disk = int64(fs.Bavail) * fs.Bsize
	}
	return room, nil
}

// CacheSize returns the default size of the cache of each of so many nodes, and how
// much of it is memory. Together they take half of the free disk and a little memory
// or, where that would be far less, an eighth of the job's memory.
func (r Room) CacheSize(nodes int) (size, memory int64) {
	const mebibyte, modest = 1 << 20, 16 << 30
	share := func(total int64) int64 { return max(store.MinSize, total/int64(nodes)/mebibyte*mebibyte) }
	disk, inMemory := share(r.Disk/2), min(share(r.Memory/8), modest)
	if r.Disk == 0 || disk < inMemory/2 {
		return inMemory, inMemory
	}
	if r.Shared {
		disk = min(disk, modest)
	}
	least := int64(64 << 20)
	if r.Memory < 2<<30 {
		least /= 2
	}
	memory = min(max(share(r.Memory/32), least), max(1<<30, disk/store.MostPerMemory), disk)
	return min(disk, memory*store.MostPerMemory), memory
}

// reserve returns how much of the disk is left for the job's own files, by caches of so many bytes in all.
// That is a quarter of what was free, unless the user has asked for caches of over half.
func (r Room) reserve(caches int64) int64 { return min(r.Disk/4, (r.Disk-caches)/2) }

// CheckCacheSize refuses what no node would start with. Either may be 0, for the default.
func CheckCacheSize(size, memory int64) error {
	for flag, asked := range map[string]int64{"--cache-size": size, "--cache-memory": memory} {
		if asked != 0 && asked < store.MinSize {
			return fmt.Errorf("%s must be at least %s, not %s", flag, humanize.IBytes(store.MinSize), humanize.IBytes(uint64(asked)))
		}
	}
	return nil
}

// Sizes is CacheSize for a user who may have chosen either, and has left the rest at 0.
func (r Room) Sizes(nodes int, size, memory int64) (int64, int64) {
	usualSize, usualMemory := r.CacheSize(nodes)
	return cmp.Or(size, max(usualSize, memory)), cmp.Or(memory, usualMemory)
}
