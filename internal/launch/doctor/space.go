package doctor

import (
	"fmt"

	"github.com/dustin/go-humanize"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/supervisor"
	"kestrel.example/treecache/internal/sys/fstype"
)

// programRoom holds a node's copy of this program.
const programRoom = 32 << 20

func checkSpace(o Options) Finding {
	dir := o.TmpDir
	const t = Topic("cache space")
	var fs unix.Statfs_t
	room, err := supervisor.RoomIn(dir)
	if err == nil {
		err = unix.Statfs(dir, &fs)
	}
	switch {
	case err != nil:
		return t.Fail(err, chooseTmpDir)
	case unix.Access(dir, unix.W_OK|unix.X_OK) != nil:
		return t.Fail(fmt.Sprintf("you cannot write in %q", dir), chooseTmpDir)
	case room.Remote != "":
		return t.Fail(fmt.Sprintf("%q is on %s, and not on this machine", dir, room.Remote), chooseTmpDir)
	case fs.Flags&unix.ST_NOEXEC != 0:
		return t.Fail(fmt.Sprintf("%q is mounted noexec, and each node runs its copy of treecache from there", dir), chooseTmpDir)
	case fs.Blocks > 0 && int64(fs.Bavail)*fs.Bsize < programRoom:
		return t.Fail(fmt.Sprintf("%q has only %s free", dir, humanize.IBytes(fs.Bavail*uint64(fs.Bsize))), "make room, or "+chooseTmpDir)
	}
	size, memory := room.Sizes(1, o.CacheSize, o.CacheMemory)
	disk := "has " + humanize.IBytes(uint64(room.Disk)) + " of free disk"
	if fstype.MediumOf(fs).InMemory {
		disk = "is in memory"
	}
	return t.OK("%q %s; the default cache is %s, of which %s counts against the job's RAM",
		dir, disk, humanize.IBytes(uint64(size)), humanize.IBytes(uint64(min(memory, size))))
}
