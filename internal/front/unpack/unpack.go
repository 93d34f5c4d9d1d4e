// Package unpack writes a saved snapshot to a tmpfs, which is then shown in place of FUSE.
//
// Through FUSE every name that ranks use or miss costs a request. In a tmpfs it costs
// nothing, but all of the tree must be fetched and held. The choice is made, and the tree
// is complete, before any rank starts. It then stays for the whole job, since a tree
// that changed its inodes under running ranks would break locks, cp and tar.
//
// A disk would not do, since no deadline reaches a rank that reads from a stalled one.
package unpack

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/snapshot"
	"kestrel.example/treecache/internal/status"
	"kestrel.example/treecache/internal/view"
)

// autoPatience is how long ranks wait for unpacking that nobody asked for. It is well
// within the time that a launch allows its nodes.
const autoPatience = time.Minute

// An Unpacker unpacks a node's snapshots. The zero value is ready for Start.
type Unpacker struct {
	mode  job.Unpack
	cores int
	// leading is set on the one node that keeps the history.
	leading bool
	// ahead is how many bytes of a snapshot are kept on their way.
	ahead   int64
	chosen  []*snapshot.Snapshot
	memory  atomic.Int64 // that the finished trees hold
	history history
}

// Report fills in the Unpacker's part of s.
func (u *Unpacker) Report(s *status.Front) { s.UnpackedBytes = u.memory.Load() }

// Finish is called when the job ends.
func (u *Unpacker) Finish() { u.history.save() }

// Start chooses the snapshots to unpack, and does so in the background once Show asks for them.
// Earlier is what the last launch fetched. Start returns that, less the trees that will be unpacked.
func (u *Unpacker) Start(ctx context.Context, local job.Local, live view.Node, snapshots []*snapshot.Snapshot, earlier []item.Key, room view.Room) ([]item.Key, error) {
	if len(snapshots) == 0 {
		return earlier, nil
	}
	own := local.Spec.Nodes[local.Node].Host
	nodes := len(slices.DeleteFunc(local.Spec.Hosts(), func(host string) bool { return host != own })) // on this machine
	u.mode, u.cores, u.ahead = local.Spec.Unpack, max(1, runtime.NumCPU()/nodes), room.Ahead

	u.leading = local.Node == 0
	u.history.load(ctx, local.Spec.Memory, live)
	limit, free := job.RAM(os.DirFS("/"))
	c := chooser{spec: local.Spec, lastUse: u.history.last, keepable: room.Job, memory: allowance(u.mode, limit, free) / int64(nodes)}
	for _, s := range snapshots {
		if u.leading {
			u.history.meters.Store(s.Dir(), func() bool { return s.Served() > s.Summary().Bytes/2 })
		}
		switch err := c.admit(s); {
		case err == nil:
			u.chosen = append(u.chosen, s)
			earlier = slices.DeleteFunc(slices.Clone(earlier), func(k item.Key) bool { return k.Path == s.Summary().File || job.Within(k.Path, s.Dir()) })
		case u.mode == job.UnpackYes:
			return nil, refusal(s, err)
		default:
			slog.Info("a snapshot is not unpacked", "dir", s.Dir(), "because", err)
		}
	}
	if len(u.chosen) == 0 {
		return earlier, nil
	}
	return earlier, serve(local.Dir, func(tmpfs string) (map[string]string, error) { return u.unpackAll(ctx, tmpfs) })
}

func refusal(s *snapshot.Snapshot, why error) error {
	return fmt.Errorf("--unpack yes: %q cannot be unpacked: %w", s.Dir(), why)
}

// unpackAll fills tmpfs, and returns the name there of each saved directory that is complete.
func (u *Unpacker) unpackAll(ctx context.Context, tmpfs string) (map[string]string, error) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(max(u.cores, runtime.GOMAXPROCS(0)))) // no rank needs a core yet
	if u.mode == job.UnpackAuto {
		// FUSE takes over if this fails, so each range's last fetch is left to ranks.
		ctx = item.WithUrgency(ctx, item.Ahead)
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, autoPatience)
		defer cancel()
	}
	trees := map[string]string{}
	for i, s := range u.chosen {
		w, dir, began := newWriter(s, u.ahead), filepath.Join(tmpfs, strconv.Itoa(i)), time.Now()
		switch err := w.write(ctx, dir); {
		case err == nil:
			trees[s.Dir()] = filepath.Base(dir)
			if u.leading {
				u.history.meters.Store(s.Dir(), w.sample(dir))
			}
			u.memory.Add(footprint(s.Manifest()))
			slog.Info("a snapshot is unpacked", "dir", s.Dir(), "took", time.Since(began))
		case u.mode == job.UnpackYes:
			return nil, refusal(s, err)
		default:
			slog.Warn("a snapshot is not unpacked, and FUSE serves it", "dir", s.Dir(), "because", errors.Join(err, os.RemoveAll(dir)))
		}
	}
	return trees, nil
}
