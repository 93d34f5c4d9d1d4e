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
	"kestrel.example/treecache/internal/sys/mounttable"
)

// Room is what a machine has for caches.
type Room struct {
	// Free is the free space in the cache's directory. Disk is the same if that is on a disk of the machine's own, or else 0.
	Free, Disk int64
	// Remote names the type of the directory's file system, unless that is known to be the machine's own.
	Remote string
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
	room.Free, room.Remote = int64(fs.Bavail)*fs.Bsize, medium.Remote
	if mount, _ := mounttable.Holding(dir); mount != nil { // or else only its number tells
		if room.Remote = cmp.Or(room.Remote, mount.FSType); fstype.Of(mount.FSType).Class == fstype.Local {
			room.Remote = ""
		}
	}
	if !inMemory && room.Remote == "" {
		room.Disk = room.Free
	}
	return room, nil
}

// modest is the most that a default cache takes of RAM, or of the disk of a shared machine.
const modest = 16 << 30

// shareOf returns what each of so many nodes has of total, in whole mebibytes.
func shareOf(total int64, nodes int) int64 { return max(store.MinSize, total/int64(nodes)>>20<<20) }

// diskShare returns how much of the disk each of so many nodes takes by default.
func (r Room) diskShare(nodes int) int64 {
	if r.Shared {
		return min(shareOf(r.Disk/2, nodes), modest)
	}
	return shareOf(r.Disk/2, nodes)
}

// CacheSize returns the default size of the cache of each of so many nodes, and how
// much of it is memory. Together they take half of the free disk and a little memory
// or, where that would be far less, an eighth of the job's memory.
func (r Room) CacheSize(nodes int) (size, memory int64) {
	disk, inMemory := r.diskShare(nodes), min(shareOf(r.Memory/8, nodes), modest)
	if r.Disk == 0 || disk < inMemory/2 {
		return inMemory, inMemory
	}
	least := int64(64 << 20)
	if r.Memory < 2<<30 {
		least /= 2
	}
	memory = min(max(shareOf(r.Memory/32, nodes), least), max(1<<30, disk/store.MostPerMemory), disk)
	return min(disk, memory*store.MostPerMemory), memory
}

// reserve returns how much of the disk is left for the job's own files, by caches of so many bytes in all.
// That is a quarter of what was free, or as little as a sixteenth if the user has asked for caches of over half.
func (r Room) reserve(caches int64) int64 {
	return max(min(r.Free/4, (r.Free-caches)/2), r.Free/16, store.MinSize)
}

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
	switch {
	case size == 0 && memory == 0:
		return usualSize, usualMemory
	case size == 0:
		return max(memory, min(r.diskShare(nodes), memory*store.MostPerMemory)), memory
	case r.Remote != "": // nothing is written there, so the whole cache is RAM
		size = min(size, cmp.Or(memory, shareOf(r.Memory/2, nodes)))
		return size, size
	}
	return size, cmp.Or(memory, usualMemory)
}
