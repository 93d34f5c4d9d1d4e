package fuse

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"

	"kestrel.example/treecache/internal/item"
)

// answerRead goes around go-fuse, which could not pass the time on. It builds the reply in buf.
func (s *server) answerRead(r request, arrived time.Time, buf []byte) {
	const header = int(unsafe.Sizeof(fuse.OutHeader{}))
	in := (*fuse.ReadIn)(unsafe.Pointer(&r[0]))
	n, status := s.fs.read(in, arrived, buf[header:])
	*(*fuse.OutHeader)(unsafe.Pointer(&buf[0])) = fuse.OutHeader{Length: uint32(header + n), Status: -int32(status), Unique: r.header().Unique}
	var q question
	if q.setRange(in); q.isReadAhead() {
		s.write(buf[:header+n])
	} else {
		s.reply(buf[:header+n])
	}
}

// isReadAhead reports whether the kernel, should q fail, asks again for each page that is needed.
func (q question) isReadAhead() bool { return !q.direct && q.end-q.off > uint64(os.Getpagesize()) }

// mostReading returns how many reads may be under way before any more that are ahead of need are refused. At its
// own limit the kernel would hold those back, where they have no deadline, with all the ranks that need their pages.
var mostReading = sync.OnceValue(func() int64 {
	usersLimit := int64(maxBackground)
	text, _ := os.ReadFile("/sys/module/fuse/parameters/max_user_bgreq") // a container may hide it
	_, _ = fmt.Sscan(string(text), &usersLimit)
	return min(usersLimit, maxBackground) * 3 / 4
})

// Needed is the method of view.Call. Where the caller's call does not tell, all of the request is needed.
func (w *wait) Needed() (off, end int64) {
	off, end = int64(w.off), int64(w.end)
	if w.direct {
		return off, end
	}
	w.fs.beforeWait()
	call := w.caller.glance()
	if start, length, told := w.caller.rangeOf(call); told {
		w.told = extent{start, length}
		page, to := uint64(os.Getpagesize()), start+min(length, item.MaxOffset)
		if w.isReadAhead() || start < w.off+page && w.end < to+page {
			return int64(start), int64(to)
		}
	} else if call.readsUntold() || call.number == unknownCall && (w.caller == 0 || w.caller.isHidden()) {
		return off, end
	}
	if w.isReadAhead() {
		return off, off
	}
	return off, end
}

// openedToRun is the kernel's mark on a file that execve has opened.
const openedToRun = 0x20

func (q *question) setRange(in *fuse.ReadIn) {
	q.off, q.end, q.byExec = in.Offset, in.Offset+uint64(in.Size), in.Flags&openedToRun != 0 && in.Offset == 0
	q.direct = in.ReadFlags&fuse.READ_LOCKOWNER != 0
}

// read fills the start of buf, and returns how much of it.
func (fs *fileSystem) read(in *fuse.ReadIn, arrived time.Time, buf []byte) (int, fuse.Status) {
	w := fs.begin(&in.InHeader)
	w.arrived = arrived
	w.setRange(in)
	defer fs.reading.Add(-1)
	if fs.reading.Add(1) > fs.mostReading && w.isReadAhead() {
		return 0, fuse.EIO // which no program gets
	}
	counted := !isRankFile(w.inode)
	if counted && !w.byWarmer {
		fs.Counters.reads.Add(1)
	}
	file, err := w.inode.find(w)
	if err == nil {
		size := uint64(file.Entry().Size)
		buf = buf[:min(uint64(in.Size), size-min(size, in.Offset))]
		if len(buf) > 0 {
			err = w.inode.readAt(w, file, buf, int64(in.Offset))
		}
	}
	if errors.Is(err, item.ErrCostlyGuess) { // no rank sees this
		w.finish(nil, item.Entry{})
		return 0, fuse.EIO
	}
	if w.finish(err, item.Entry{}); err != nil {
		return 0, fs.fail(w.question, err)
	}
	if w.hasWaited() && !w.byWarmer {
		fs.history.addBrief(w.question, w.told)
	}
	if counted {
		fs.Counters.readBytes.Add(int64(len(buf)))
	}
	return len(buf), fuse.OK
}
