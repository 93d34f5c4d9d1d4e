package fuse

import (
	"errors"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/mount/ask"
	"kestrel.example/treecache/internal/view"
)

// answerRead goes around go-fuse, which could not pass the time on. It builds the reply in buf.
func (s *server) answerRead(r request, arrived time.Time, buf []byte, marks *atomic.Uint32) {
	const header = int(unsafe.Sizeof(fuse.OutHeader{}))
	in := (*fuse.ReadIn)(unsafe.Pointer(&r[0]))
	n, status := s.fs.read(in, arrived, buf[header:])
	*(*fuse.OutHeader)(unsafe.Pointer(&buf[0])) = fuse.OutHeader{Length: uint32(header + n), Status: -int32(status), Unique: r.header().Unique}
	var q ask.Question
	if setRange(&q, in); q.IsReadAhead() {
		s.write(buf[:header+n])
	} else {
		s.reply(buf[:header+n], marks)
	}
}

// openedToRun is the kernel's mark on a file that execve has opened.
const openedToRun = 0x20

func setRange(q *ask.Question, in *fuse.ReadIn) {
	q.Off, q.End, q.ByExec = in.Offset, in.Offset+uint64(in.Size), in.Flags&openedToRun != 0 && in.Offset == 0
	q.Direct = in.ReadFlags&fuse.READ_LOCKOWNER != 0
}

// read fills the start of buf, and returns how much of it.
func (fs *fileSystem) read(in *fuse.ReadIn, arrived time.Time, buf []byte) (int, fuse.Status) {
	w, n := fs.begin(&in.InHeader)
	w.Arrived = arrived
	setRange(&w.Question, in)
	v := fs.room.enter(w, in.Unique)
	defer fs.room.leave(v)
	if v.ctx == nil {
		return 0, fuse.EIO // which no program gets
	}
	counted := !isRankFile(n)
	if counted && !w.ByWarmer {
		fs.Counters.reads.Add(1)
	}
	err := n.byAnyName(w, func(_ *inode, file view.Node) error {
		size := uint64(file.Entry().Size)
		if buf = buf[:min(uint64(in.Size), size-min(size, in.Offset))]; len(buf) == 0 {
			return nil
		}
		return file.ReadAt(v.ctx, buf, int64(in.Offset))
	})
	if errors.Is(err, item.ErrCostlyGuess) || err != nil && v.left != nil && v.provedAhead() { // no rank sees this
		w.Finish(nil, item.Entry{})
		return 0, fuse.EIO
	}
	unseen := err != nil && (w.IsReadAhead() || v.provedAhead() || w.CutsCopyShort())
	if w.FinishRead(err); unseen {
		return 0, fuse.Status(ask.Errno(err))
	} else if err != nil {
		return 0, fs.fail(w, err)
	}
	if counted {
		fs.Counters.readBytes.Add(int64(len(buf)))
	}
	return len(buf), fuse.OK
}
