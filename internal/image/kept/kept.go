// Package kept keeps packs on a node's own disk from one job to the next. A pack is a chunk of an image's file.
//
// A user's jobs share one directory, with no process that looks after it. Each pack is a file that is
// named by its image's stamps, and holds the bytes and a checksum. Packs are dealt into sets, as in a
// processor's cache, and whoever adds to a full set removes its least recently used. So no job needs an
// account of the whole. A job locks the file of a pack that it is fetching, and the others wait for it.
//
// See journal/many-jobs.md.
package kept

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/image/memory"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/item/buffer"
	"kestrel.example/treecache/internal/sys/fstype"
	"kestrel.example/treecache/internal/sys/owned"
)

const (
	// DefaultSize is that of the memories.
	DefaultSize = memory.DefaultSize

	// version is part of each pack's name. It changes when what earlier builds have kept may be wrong.
	version = 2

	sets    = 64
	sumSize = 16
	// PackSize is what a whole pack takes on disk.
	PackSize = item.ChunkSize + 4<<10
)

var packName = regexp.MustCompile(`^[0-9a-f]{32}-\d+\.pack$`)

// Dir returns the user's own directory in the one that --packs-dir names.
func Dir(parent string) string { return fmt.Sprint(parent, "/treecache.packs.", os.Geteuid()) }

// A Store is one job's use of the directory. It is safe for concurrent use.
type Store struct {
	dir func() (*os.Root, error)
	// packs is how many fit.
	packs    int64
	patience time.Duration
	// stalled is when patience last ran out.
	stalled atomic.Pointer[time.Time]
}

// New returns the user's store in parent, which takes at most size bytes. It touches nothing until it is used.
func New(parent string, size int64) *Store {
	s := &Store{packs: size / PackSize, patience: patience, dir: sync.OnceValues(func() (*os.Root, error) {
		dir, err := open(parent)
		if err != nil {
			slog.Warn(fmt.Sprintf("--packs-dir: this node keeps no packs: %v", err))
		}
		return dir, err
	})}
	s.stalled.Store(new(time.Time))
	return s
}

// open opens the user's own directory in parent.
func open(parent string) (*os.Root, error) {
	makeShared(parent)
	var disk unix.Statfs_t
	if unix.Statfs(parent, &disk) == nil && fstype.MediumOf(disk).InMemory {
		return nil, fmt.Errorf("%q is in RAM, where packs would count against the job's memory; name a directory on a disk", parent)
	}
	return memory.Make(Dir(parent))
}

// makeShared makes dir if it is missing from a directory like /tmp, and leaves it as open to other users' packs as that is.
func makeShared(dir string) {
	const likeTmp = fs.ModeSticky | fs.ModePerm
	if _, err := os.Lstat(dir); !errors.Is(err, fs.ErrNotExist) {
		return
	}
	makeShared(path.Dir(dir))
	if above, err := os.Stat(path.Dir(dir)); err != nil || above.Mode()&likeTmp != likeTmp || os.Mkdir(dir, 0o700) != nil {
		return // then the user's own is made, or reported
	}
	if made, err := os.OpenFile(dir, unix.O_DIRECTORY|unix.O_NOFOLLOW, 0); err == nil {
		_ = made.Chmod(likeTmp) // or else other users are told that they keep no packs
		made.Close()
	}
}

// An ID names a pack.
type ID struct {
	set  int64
	name string
}

// IDOf returns that of a chunk of a file, whose stamps must be sure to show any change.
func IDOf(chunk item.Key, file item.Entry) ID {
	image := sha256.Sum256(fmt.Appendln(nil, version, file.Volume, file.Ino, file.Size, file.Mtime, file.Ctime, chunk.Path))
	set := (int64(image[0]) + int64(chunk.Index)) % sets
	return ID{set, fmt.Sprintf("%d/%.16x-%d.pack", set, image, chunk.Index)}
}

// sum covers the name too, so that no pack passes for another.
func (id ID) sum(content []byte) []byte {
	sum := xxh3.Hash128Seed(content, xxh3.HashString(id.name)).Bytes()
	return sum[:]
}

// Get fills p with a pack, and reports whether the store had it. If not, it has called fetch, which is to fill p
// and report whether it has. It calls beforeWait if another job is fetching the pack.
func (s *Store) Get(id ID, p []byte, beforeWait func(), fetch func() bool) (had bool) {
	own := buffer.Get()
	content := own[:len(p)]
	had, settle := s.share(func() finding { return s.find(id, content, beforeWait) })
	whole := had || fetch()
	if settle == nil { // so own is left to the call that may still fill it
		return false
	}
	if had {
		copy(p, content)
	} else {
		copy(content, p)
	}
	if settle(whole) {
		own.Release()
	}
	return had
}

// find reads a pack into p. If it cannot, it may claim the pack, which it then expects there.
func (s *Store) find(id ID, p []byte, beforeWait func()) finding {
	dir, err := s.dir()
	if err != nil {
		return finding{}
	}
	_ = dir.Mkdir(path.Dir(id.name), 0o700) // mostly it is there
	file, err := dir.OpenFile(id.name, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return finding{}
	}
	had, locked := s.claim(file, func() bool {
		sum := make([]byte, sumSize)
		n, _ := unix.Preadv(int(file.Fd()), [][]byte{p, sum}, 0)
		return n == len(p)+sumSize && bytes.Equal(sum, id.sum(p))
	}, beforeWait)
	if locked {
		return finding{settle: func(whole bool) { s.settle(id, file, p, whole) }}
	}
	defer file.Close()
	_ = unix.Futimes(int(file.Fd()), nil) // or else it only goes sooner
	return finding{had: had}
}

// settle writes a pack to the file that find has returned, or else removes that. The file has counted
// in its set since it was made, so jobs that write at once do not take the same room.
func (s *Store) settle(id ID, claim *os.File, content []byte, whole bool) {
	defer claim.Close()
	dir, _ := s.dir() // find has opened it
	var disk unix.Statfs_t
	if whole && unix.Fstatfs(int(claim.Fd()), &disk) == nil && s.makeRoom(dir, id, int64(disk.Bavail)*disk.Bsize) {
		if n, _ := unix.Pwritev(int(claim.Fd()), [][]byte{content, id.sum(content)}, 0); n == len(content)+sumSize {
			return
		}
	}
	_ = dir.Remove(id.name) // or it fails its checksum
}

// makeRoom removes the least recently used of the other packs in id's set, and reports whether id then fits.
// Jobs' caches and output come first, so packs leave as much of the disk free as they take.
func (s *Store) makeRoom(dir *os.Root, id ID, free int64) bool {
	others, err := list(dir, id.set)
	others = slices.DeleteFunc(others, func(p pack) bool { return p.name == id.name })
	slices.SortFunc(others, func(a, b pack) int { return b.ModTime().Compare(a.ModTime()) })
	room := int((min(s.packs, (free/PackSize+int64(len(others))*sets)/2) + id.set) / sets)
	for _, p := range others[min(max(room-1, 0), len(others)):] {
		if err := dir.Remove(p.name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return false
		}
	}
	return err == nil && room > 0
}

type pack struct {
	name string
	fs.FileInfo
}

func list(dir *os.Root, set int64) (packs []pack, _ error) {
	entries, err := fs.ReadDir(dir.FS(), fmt.Sprint(set))
	for _, e := range entries {
		if info, err := e.Info(); err == nil && packName.MatchString(e.Name()) {
			packs = append(packs, pack{fmt.Sprint(set, "/", e.Name()), info})
		}
	}
	return packs, err
}

// Survey returns how many bytes the user's packs in parent take, and removes them if asked to. Jobs that are using them carry on.
func Survey(parent string, remove bool) (size int64, _ error) {
	dir, err := owned.Open(Dir(parent))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer dir.Close()
	for set := range int64(sets) {
		packs, _ := list(dir, set) // a set is made when it is first used
		for _, p := range packs {
			if size += p.Size(); !remove {
				continue
			}
			if err := dir.Remove(p.name); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return size, err
			}
		}
	}
	return size, nil
}
