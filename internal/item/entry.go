package item

import (
	"cmp"
	"math"
	"syscall"
	"time"

	"kestrel.example/treecache/internal/item/wire"
)

// A Timestamp is a file time, exact for any year.
type Timestamp struct {
	Sec  int64
	Nsec uint32
}

// TimestampOf returns t as a Timestamp.
func TimestampOf(t time.Time) Timestamp { return Timestamp{t.Unix(), uint32(t.Nanosecond())} }

// Before reports whether t is earlier than u.
func (t Timestamp) Before(u Timestamp) bool { return t.Compare(u) < 0 }

// Compare returns -1 if t is earlier than u, 1 if it is later, and else 0.
func (t Timestamp) Compare(u Timestamp) int {
	return cmp.Or(cmp.Compare(t.Sec, u.Sec), cmp.Compare(t.Nsec, u.Nsec))
}

// An Entry is what lstat and readlink say of a path.
type Entry struct {
	// Volume tells file systems apart. It is the same on every root, unlike st_dev.
	Volume uint64
	// Ino is the inode number within the volume.
	Ino          uint64
	Size, Blocks int64
	Mode         uint32 // st_mode
	Nlink        uint32
	UID, GID     uint32
	Rdev         uint32
	Mtime, Ctime Timestamp
	// Granted is 0, unless storage lets the job's user do more than Mode says, as an ACL
	// can. It then holds all of their rights: R_OK and X_OK.
	Granted uint8
	// Withheld is 0, unless an ACL lets them do less than Mode says. It then holds all of those two rights that they lack.
	// No snapshot or memory records it.
	Withheld uint8
	// Copied says that Ctime may be a copy, as in an image, which other content could have too.
	Copied bool

	// Target is a symlink's target.
	Target string
	// Shared says that Target is an absolute path into shared storage.
	Shared bool
	// Inline says that a file's content is the body of this item, and that it
	// has no chunks.
	Inline bool
	// ByName says that a directory's listing is too large or incomplete to
	// answer lookups, so each name is asked for alone.
	ByName bool
}

// IsDir reports whether e is a directory.
func (e Entry) IsDir() bool { return e.Mode&syscall.S_IFMT == syscall.S_IFDIR }

// IsFile reports whether e is a regular file.
func (e Entry) IsFile() bool { return e.Mode&syscall.S_IFMT == syscall.S_IFREG }

// IsSymlink reports whether e is a symbolic link.
func (e Entry) IsSymlink() bool { return e.Mode&syscall.S_IFMT == syscall.S_IFLNK }

// IsSparse reports whether e's blocks fall so far short of its size that it pays to ask storage where its holes are.
func (e Entry) IsSparse() bool { return e.Size-e.Blocks*512 >= 8*ChunkSize }

// MaxOffset is where the last chunk that has an index ends: just short of 4 PiB.
const MaxOffset = math.MaxUint32 * ChunkSize

// Chunks returns how many KindChunk items hold e's content.
func (e Entry) Chunks() uint32 {
	if !e.IsFile() || e.Inline {
		return 0
	}
	return uint32((min(e.Size, MaxOffset) + ChunkSize - 1) / ChunkSize)
}

// Append encodes e onto w.
func (e Entry) Append(w wire.Writer) wire.Writer {
	return w.Uint(e.Volume).Uint(e.Ino).Int(e.Size).Int(e.Blocks).
		Uint(uint64(e.Mode)).Uint(uint64(e.Nlink)).Uint(uint64(e.UID)).Uint(uint64(e.GID)).Uint(uint64(e.Rdev)).
		Int(e.Mtime.Sec).Uint(uint64(e.Mtime.Nsec)).Int(e.Ctime.Sec).Uint(uint64(e.Ctime.Nsec)).
		Uint(uint64(e.Granted)).Uint(uint64(e.Withheld)).Bool(e.Copied).Text(e.Target).Bool(e.Shared).Bool(e.Inline).Bool(e.ByName)
}

// Entry decodes the answer to a KindEntry key, or returns its refusal.
func (a Answer) Entry() (Entry, error) {
	if err := a.Err(); err != nil {
		return Entry{}, err
	}
	r := wire.NewReader(a.Meta)
	u32 := func() uint32 { return uint32(r.Below(1 << 32)) }
	e := Entry{
		Volume: r.Uint(), Ino: r.Uint(), Size: r.Int(), Blocks: r.Int(),
		Mode: u32(), Nlink: u32(), UID: u32(), GID: u32(), Rdev: u32(),
		Mtime: Timestamp{r.Int(), u32()}, Ctime: Timestamp{r.Int(), u32()},
		Granted: uint8(r.Below(8)), Withheld: uint8(r.Below(8)),
		Copied: r.Bool(), Target: r.Text(), Shared: r.Bool(), Inline: r.Bool(), ByName: r.Bool(),
	}
	return e, r.Close()
}
