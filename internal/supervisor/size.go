package supervisor

import (
	"cmp"
	"fmt"
	"os"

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
}

// RoomIn measures dir.
func RoomIn(dir string) (Room, error) {
	var fs unix.Statfs_t
	if err := unix.Statfs(dir, &fs); err != nil {
		return Room{}, fmt.Errorf("measure the free space in %q: %w", dir, err)
	}
	var room Room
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
	const mebibyte, most = 1 << 20, 16 << 30
	share := func(total int64) int64 { return max(store.MinSize, min(total/int64(nodes), most)/mebibyte*mebibyte) }
	if disk := share(r.Disk / 2); r.Disk > 0 && disk >= share(r.Memory/8)/2 {
		return disk, min(max(share(r.Memory/32), 64<<20), 1<<30, disk)
	}
	return share(r.Memory / 8), share(r.Memory / 8)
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

// chooseCacheSize fills in what the user has left at 0.
func chooseCacheSize(state string, nodes int, size, memory int64) (int64, int64, error) {
	if err := CheckCacheSize(size, memory); err != nil {
		return 0, 0, err
	}
	room, err := RoomIn(state)
	size, memory = room.Sizes(nodes, size, memory)
	return size, memory, err
}

// Sizes is CacheSize for a user who may have chosen either, and has left the rest at 0.
func (r Room) Sizes(nodes int, size, memory int64) (int64, int64) {
	usualSize, usualMemory := r.CacheSize(nodes)
	return cmp.Or(size, max(usualSize, memory)), cmp.Or(memory, usualMemory)
}
