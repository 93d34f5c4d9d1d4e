package fuse

import (
	"slices"
	"strconv"
	"sync/atomic"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/view"
)

// Content is pushed into the page cache with FUSE_NOTIFY_STORE, which costs no request and wakes nobody.
// But a store waits, unkillably, for any page that is being read, and only this process can answer that
// read. If it were killed just then, neither it nor the reader could ever end. So stores go only to a blank:
// an inode that the warmer has made by a secret name, and that no real name leads to until they are over.
// A rank that comes sooner gets an inode of its own.
//
// Older kernels leave old memory in a stored page beyond the file's end, where a mapping shows it (CVE-2024-44947).
// There a blank is padded with zeros to whole pages, and a second secret name then gives it its true size.

// clearsTails is the first minor version of FUSE, that of Linux 6.12, whose kernels are all free of that fault.
const clearsTails = 41

type blank struct {
	server   *server
	entry    item.Entry
	identity identity
	// id is set by the first lookup, and trimmed by the one that gives the true size.
	id      atomic.Uint64
	trimmed atomic.Bool
}

func (b *blank) Wanted() bool { return b.id.Load() != 0 && !b.server.fs.inodes.has(b.identity) }

// padded returns the size that a blank or a store of a true size has.
func (fs *fileSystem) padded(size int64) int64 {
	if fs.minorVersion >= clearsTails {
		return size
	}
	return view.RoundToPage(size)
}

var zeros = make([]byte, view.PageSize)

func (b *blank) Store(content []byte, off int64) {
	var head struct {
		fuse.OutHeader
		fuse.NotifyStoreOut
	}
	size := b.server.fs.padded(int64(len(content)))
	head.OutHeader = fuse.OutHeader{Length: uint32(unsafe.Sizeof(head)) + uint32(size), Status: -fuse.NOTIFY_STORE_CACHE}
	head.Nodeid, head.Offset, head.Size = b.id.Load(), uint64(off), uint32(size)
	message := [][]byte{unsafe.Slice((*byte)(unsafe.Pointer(&head)), unsafe.Sizeof(head)), content, zeros[:size-int64(len(content))]}
	_, _ = unix.Writev(b.server.fd, message) // fails if the kernel has let the inode go, and ranks then ask
	b.server.fs.Counters.readBytes.Add(int64(len(content)))
}

// Fill calls store with a blank for each of files, and then lets ranks find those. No store may outlast that call.
func (m *Mount) Fill(files []view.File, store func([]view.Blank)) {
	fs := m.server.fs
	var all []view.Blank
	var blanks []*blank
	for _, f := range files {
		b := &blank{server: m.server, entry: f.Entry, identity: fs.inodes.identify(f)}
		if all = append(all, b); f.Size > 0 && !fs.inodes.has(b.identity) {
			blanks = append(blanks, b)
		}
	}
	made := m.lookUpSecretly(blanks)
	store(all)
	blanks = slices.DeleteFunc(blanks, func(b *blank) bool { return !b.Wanted() })
	padded := slices.DeleteFunc(slices.Clone(blanks), func(b *blank) bool { return b.trimmed.Load() })
	if made && m.lookUpSecretly(padded) {
		for _, b := range blanks {
			if b.trimmed.Load() {
				fs.inodes.publish(b.id.Load())
			}
		}
	}
}

// lookUpSecretly gives each blank a new secret name, and reports whether the kernel is through with them all.
func (m *Mount) lookUpSecretly(blanks []*blank) bool {
	fs, paths := m.server.fs, view.Paths(nil)
	for _, b := range blanks {
		number := strconv.FormatUint(fs.secrets.Add(1), 36)
		fs.blanks.Store(number, b)
		defer fs.blanks.Delete(number)
		paths = paths.Add("/", fs.secret+number)
	}
	return m.LookUp(paths)
}

// lookUpBlank answers a lookup of a secret name, which ends with number.
func (fs *fileSystem) lookUpBlank(number string, out *fuse.EntryOut) fuse.Status {
	found, ok := fs.blanks.LoadAndDelete(number)
	if !ok {
		return fuse.ENOENT
	}
	b := found.(*blank)
	first := b.id.Load() == 0
	if out.NodeId = fs.inodes.holdBlank(b.id.Load(), b.identity, b.entry); out.NodeId == 0 {
		return fuse.ENOENT
	}
	out.EntryValid, out.AttrValid, out.Attr = forever, forever, fs.attr(b.entry)
	if first {
		out.Size = uint64(fs.padded(b.entry.Size))
	}
	b.id.Store(out.NodeId)
	b.trimmed.Store(out.Size == uint64(b.entry.Size))
	return fuse.OK
}
