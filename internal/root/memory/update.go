package memory

import (
	"cmp"
	"errors"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/root/storage"
	"kestrel.example/treecache/internal/snapshot/format"
)

const (
	// compressors is how many frames are compressed at once.
	compressors = 2
	// roomStep is how much room is made at a time.
	roomStep = 64 << 20
	// maxOrders is how many programs' orders a memory holds.
	maxOrders = 16
)

// An update adds to a memory, and holds its lock meanwhile. Of many jobs that learn
// the same at once, one writes it and the others do nothing.
type update struct {
	*index
	spec job.Memory
	data *os.File
	// The data file ended at begin, ends at end, and may grow to room.
	begin, end, room int64

	open    [lanes]draft
	closed  []draft // being compressed, oldest first
	keys    []item.Key
	changed bool
	err     error
}

// A draft is a frame that is yet to be written. The index learns of its content only then.
type draft struct {
	lane    int
	content []byte
	lessons []placed
	// compressed waits for the frame's stored form, once it is closed.
	compressed func() ([]byte, format.Block)
}

type placed struct {
	key   item.Key
	entry item.Entry
	span
}

func beginUpdate(spec job.Memory) (*update, error) {
	if err := os.MkdirAll(filepath.Dir(spec.File), 0o700); err != nil {
		return nil, err
	}
	data, _, err := openOwn(spec.File+dataSuffix, os.O_RDWR|os.O_CREATE)
	if err != nil {
		return nil, err
	}
	u := &update{spec: spec, data: data}
	if err := u.load(); err != nil {
		data.Close()
		return nil, err
	}
	return u, nil
}

// load locks the memory and reads its index. It empties one that is damaged, or of
// which much is out of date.
func (u *update) load() error {
	if err := unix.FcntlFlock(u.data.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}); err != nil {
		return errors.Join(errors.New("another job is writing it, or its storage has no locks"), err)
	}
	size, err := u.data.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	if u.index, err = readIndex(u.spec.File); err == nil {
		// Whatever lies beyond the last frame was left by a job that was killed.
		if n := len(u.frames); n > 0 {
			u.begin = u.frames[n-1].offset + int64(u.frames[n-1].Stored)
		}
		if used, held := u.sizes(); size < u.begin || held-used > max(used/2, roomStep) {
			err = errDamaged
		}
	}
	if err != nil {
		_ = os.Remove(u.spec.File + indexSuffix) // if there is one
		u.index, u.begin = newIndex(), 0
	}
	u.dirs, u.end = slices.Concat(u.spec.Dirs, u.spec.Snapshots), u.begin
	return nil
}

func (u *update) add(l lesson) {
	if l.ordered {
		u.keys = append(u.keys, l.key)
	}
	key, lane := l.key, 0
	switch {
	case l.entry.Mode == 0:
		return
	case key.Kind == item.KindEntry && len(l.content) == 0:
		u.inode(key.Path, l.entry)
		return
	case key.Kind == item.KindEntry:
		key = item.ChunkOf(key.Path, 0)
	case key.Kind != item.KindListing:
		lane = 1
	}
	if s, ok := u.find(key, l.entry); ok && !l.damaged(u.frames[s.frame]) {
		return // another job has written it since this one began
	}
	if len(u.open[lane].content)+len(l.content) > frameSize {
		u.close(lane)
	}
	d := &u.open[lane]
	if d.content == nil {
		d.content = make([]byte, 0, frameSize)
	}
	d.lessons = append(d.lessons, placed{key, l.entry, span{start: len(d.content), length: len(l.content)}})
	d.content = append(d.content, l.content...)
}

// inode returns the index's record of e, which replaces that of any other at path.
func (u *update) inode(path string, e item.Entry) *inode {
	n := u.inodes[path]
	if n == nil || !storage.Same(n.entry, e) {
		n, u.changed = &inode{e, map[part]span{}}, true
		u.inodes[path] = n
	}
	return n
}

// close starts to compress a lane's open frame.
func (u *update) close(lane int) {
	d := u.open[lane]
	if u.open[lane] = (draft{}); len(d.lessons) == 0 {
		return
	}
	content := d.content
	d.lane, d.compressed = lane, sync.OnceValues(func() ([]byte, format.Block) { return compress(content) })
	go d.compressed()
	u.closed = append(u.closed, d)
	u.drain(compressors)
}

// drain writes frames until at most so many are left.
func (u *update) drain(left int) {
	for ; len(u.closed) > left && u.err == nil; u.closed = u.closed[1:] {
		u.err = u.write(u.closed[0])
		u.closed[0] = draft{}
	}
}

func (u *update) write(d draft) (err error) {
	stored, block := d.compressed()
	u.end += -u.end & int64(os.Getpagesize()-1) // or direct reads would fetch a shared page twice
	if need := u.end + int64(len(stored)); need > u.room {
		if u.room, err = makeRoom(u.spec.File, need, need+roomStep); err != nil {
			return err
		}
	}
	if _, err := u.data.WriteAt(stored, u.end); err != nil {
		return err
	}
	// Or else the job would end with a wait for all of it to reach a server.
	_ = unix.SyncFileRange(int(u.data.Fd()), u.end, int64(len(stored)), unix.SYNC_FILE_RANGE_WRITE)
	for _, l := range d.lessons {
		l.frame = len(u.frames)
		u.inode(l.key.Path, l.entry).parts[part{l.key.Kind, l.key.Index}] = l.span
	}
	u.frames, u.end, u.changed = append(u.frames, frame{block, u.end, d.lane}), u.end+int64(len(stored)), true
	return nil
}

// commit ends the update. Unless it has failed for lack of room, which leaves what
// was written before usable, a failure gives back all the space that it took.
func (u *update) commit() error {
	defer u.data.Close()
	for lane := range lanes {
		u.close(lane)
	}
	u.drain(0)
	u.extendOrder()
	if u.changed && (u.err == nil || errors.Is(u.err, errFull)) {
		err := replace(u.spec.File+indexSuffix, u.encode())
		if u.err = cmp.Or(err, u.err); err == nil {
			u.begin = u.end
		}
	}
	return cmp.Or(u.err, u.data.Truncate(u.begin))
}

// extendOrder puts the keys that the program's order lacks at its end.
func (u *update) extendOrder() {
	o := u.orders[u.spec.Program]
	if o.expired() {
		o = order{learned: time.Now()}
	}
	keys := item.UnpackOrder(o.packed)
	had, set := len(keys), setOf(keys)
	for _, key := range u.keys {
		if !set[key] {
			keys, set[key] = append(keys, key), true
		}
	}
	if len(keys) == had {
		return
	}
	o.packed = item.PackOrder(keys)
	if u.orders[u.spec.Program], u.changed = o, true; len(u.orders) > maxOrders {
		older := func(a, b string) int { return u.orders[a].learned.Compare(u.orders[b].learned) }
		delete(u.orders, slices.MinFunc(slices.Collect(maps.Keys(u.orders)), older))
	}
}

// replace writes file in one step. Only the holder of the memory's lock calls it.
func replace(file string, content []byte) error {
	draft := file + draftSuffix
	_ = os.Remove(draft) // a killed job's
	f, err := os.OpenFile(draft, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = f.Write(content)
	if err = cmp.Or(err, f.Close()); err == nil {
		return os.Rename(draft, file)
	}
	return errors.Join(err, os.Remove(draft))
}
