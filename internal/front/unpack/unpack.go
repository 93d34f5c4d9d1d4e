// Package unpack moves a saved snapshot from FUSE to the node's own file system.
//
// Every launch starts through FUSE, which fetches only what is read. A helper can
// read files ahead of ranks, but nobody can foresee the names that they will miss,
// and each miss is a FUSE request. So once ranks search much of a snapshot, the
// front writes all of it to memory or to the node's disk, and has that mounted
// read-only over the tree in the ranks' namespace. Ranks never wait for this. If any
// part of it fails, FUSE goes on serving them.
package unpack

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrel.example/treecache/internal/front/view"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/snapshot"
	"kestrel.example/treecache/internal/status"
)

// An Unpacker unpacks those of a node's snapshots for which that pays.
type Unpacker struct {
	local job.Local
	bytes atomic.Int64 // of the trees that are shown

	// room is what the snapshots that have been watched so far have left.
	room job.Space
	turn sync.Mutex // one tree takes all cores
}

// New returns a node's Unpacker.
func New(local job.Local) *Unpacker { return &Unpacker{local: local, room: local.UnpackRoom} }

// Report fills in the Unpacker's part of s.
func (u *Unpacker) Report(s *status.Front) { s.UnpackedBytes = u.bytes.Load() }

// Watch returns the tree of s, and unpacks s once the use of that tree calls for it.
// It then keeps about ahead bytes on their way. Calls must not overlap.
func (u *Unpacker) Watch(ctx context.Context, s *snapshot.Snapshot, ahead int64) view.Node {
	spec := u.local.Spec
	hidesAnother := slices.ContainsFunc(spec.SavedDirs, func(dir string) bool { return dir != s.Dir() && job.Within(dir, s.Dir()) })
	if hidesAnother || !job.WithinAny(s.Dir(), spec.InPlace) { // ranks have a namespace only for what is in place
		return s.Root()
	}
	const perEntry = 4 << 10 // an inode, and on average half a block
	summary := s.Summary()
	need := summary.Bytes + summary.Entries*perEntry
	// A disk can stall, and no deadline reaches a rank that reads from it. But the job
	// cannot have memory back, so only a little of that is taken.
	inMemory := need <= u.room.Memory
	switch {
	case inMemory:
		u.room.Memory -= need
	case need <= u.room.Disk:
		u.room.Disk -= need
	default:
		slog.Info("a snapshot is too large to unpack", "dir", s.Dir(), "needs", need, "room", u.room)
		return s.Root()
	}
	use := &usage{programs: map[string]bool{}, limits: limitsFor(summary, u.local.Cores, len(slices.Compact(spec.Hosts())) > 1)}
	use.unpack = sync.OnceFunc(func() {
		go func() {
			began := time.Now()
			if err := u.unpack(item.WithUrgency(ctx, item.Ahead), s, use, inMemory, ahead); err != nil {
				slog.Warn("a snapshot is not unpacked, and FUSE goes on serving it", "dir", s.Dir(), "because", err)
			} else {
				slog.Info("a snapshot is unpacked", "dir", s.Dir(), "memory", inMemory, "took", time.Since(began))
			}
		}()
	})
	use.consider()
	return &watched{Node: s.Root(), usage: use}
}

func (u *Unpacker) unpack(ctx context.Context, s *snapshot.Snapshot, use *usage, inMemory bool, ahead int64) (err error) {
	u.turn.Lock()
	defer u.turn.Unlock()
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(max(u.local.Cores, runtime.GOMAXPROCS(0))))
	conn, err := dial(u.local.Dir)
	if err != nil {
		return err
	}
	defer conn.Close()
	name := rand.Text()[:8]
	if inMemory {
		name = filepath.Join(memoryLink, name)
	}
	dir := filepath.Join(u.local.Dir.Unpacked(), name)
	w := newWriter(s.Manifest(), patient{s.Source()}, ahead)
	if err = os.Mkdir(dir, 0o700); err == nil {
		err = w.write(ctx, dir)
	}
	if err != nil {
		return errors.Join(err, Remove(dir))
	}
	// From here on the tree stays, since even a request that seems to fail may show it.
	err = ask(conn, request{Tree: name, Dir: s.Dir(), Foreign: append(w.foreign, use.loaded()...)})
	if err == nil {
		u.bytes.Add(s.Summary().Bytes)
	}
	return err
}

// A patient source outlasts a fault that is longer than one read may wait.
type patient struct{ snapshot.Source }

func (s patient) ReadAt(ctx context.Context, p []byte, off int64) (err error) {
	const attempts, pause = 5, 2 * time.Second
	for range attempts {
		if err = s.Source.ReadAt(ctx, p, off); err == nil || item.IsRefusal(err) || ctx.Err() != nil {
			break
		}
		time.Sleep(pause)
	}
	return err
}
