package standin

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"os"
	"sync"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/testbed/seeded"
)

// A client turns the kernel's requests into operations. The kernel does the caching.
type client struct {
	fuse.RawFileSystem
	remote   *Remote
	readVerb verb
	copies   map[string]string
	// These are as in MountOptions.
	failKilled, forgetMisses bool
	large                    largeReads

	mu       sync.Mutex // guards all below
	inodes   map[uint64]inode
	copied   map[uint64]string   // the local copies of inodes
	listings map[uint64]*listing // by FUSE file handle
	opened   uint64              // the last FUSE file handle
}

// An inode is what was last heard of a file.
type inode struct {
	attr fuse.Attr
	// cached says that the file has not changed since it was last opened.
	cached bool
}

// A listing is the pages that one open directory has fetched. The kernel asks for
// one part of it at a time.
type listing struct {
	names  []dirent
	pages  uint32
	cookie int64
}

func newClient(r *Remote, o MountOptions) *client {
	c := &client{
		RawFileSystem: fuse.NewDefaultRawFileSystem(), remote: r, readVerb: verbRead, copies: o.Copies, failKilled: o.FailKilled, forgetMisses: o.ForgetMisses,
		inodes: map[uint64]inode{}, copied: map[uint64]string{}, listings: map[uint64]*listing{},
	}
	if o.Compute {
		c.readVerb = verbReadRecipe
	}
	return c
}

// call makes one operation on the file that h names.
func (c *client) call(interrupt <-chan struct{}, h *fuse.InHeader, req request, name string, buf []byte) (reply, []byte, fuse.Status) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go cancelIfKilled(ctx, interrupt, h.Pid, cancel)
	req.Handle = handle(h.NodeId)
	rep, body, err := c.remote.call(ctx, req, name, buf)
	if ctx.Err() != nil && !c.failKilled {
		return rep, nil, fuse.EINTR
	}
	if err != nil {
		return rep, nil, fuse.Status(syscall.ENOTCONN)
	}
	return rep, body, fuse.Status(rep.Errno)
}

func (c *client) remember(node uint64, a fuse.Attr) {
	c.mu.Lock()
	defer c.mu.Unlock()
	old := c.inodes[node]
	c.inodes[node] = inode{a, old.cached && old.attr.ChangeTime().Equal(a.ChangeTime())}
}

// permit checks the caller's access for free, against the mode as last heard.
func (c *client) permit(h *fuse.InHeader, want uint32) fuse.Status {
	c.mu.Lock()
	in, known := c.inodes[h.NodeId]
	c.mu.Unlock()
	if known && !allows(in.attr, h.Owner, want) {
		return fuse.EACCES
	}
	return fuse.OK
}

func (c *client) Lookup(interrupt <-chan struct{}, h *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	if st := c.permit(h, unix.X_OK); !st.Ok() {
		return st
	}
	rep, _, st := c.call(interrupt, h, request{Verb: verbLookup}, name, nil)
	out.SetEntryTimeout(CacheTime)
	if st == fuse.ENOENT && !c.forgetMisses {
		return fuse.OK // node 0 is a miss that the kernel may cache
	}
	if st.Ok() {
		out.NodeId, out.Attr = uint64(rep.Handle), rep.Attr
		out.SetAttrTimeout(CacheTime)
		c.remember(out.NodeId, rep.Attr)
		c.findCopy(h.NodeId, name, out.NodeId)
	}
	return st
}

// findCopy notes the local copy, if any, of the node that a directory has under a name.
func (c *client) findCopy(dir uint64, name string, node uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if local, ok := c.copied[dir]; ok {
		c.copied[node] = local + "/" + name
	} else if local, ok := c.copies[name]; ok && handle(dir) == topHandle {
		c.copied[node] = local
	}
}

func (c *client) GetAttr(interrupt <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	rep, _, st := c.call(interrupt, &in.InHeader, request{Verb: verbStat}, "", nil)
	if st.Ok() {
		out.Attr = rep.Attr
		out.SetTimeout(CacheTime)
		c.remember(in.NodeId, rep.Attr)
	}
	return st
}

func (c *client) Readlink(interrupt <-chan struct{}, h *fuse.InHeader) ([]byte, fuse.Status) {
	_, target, st := c.call(interrupt, h, request{Verb: verbReadlink}, "", nil)
	return target, st
}

func (c *client) Access(_ <-chan struct{}, in *fuse.AccessIn) fuse.Status {
	return c.permit(&in.InHeader, in.Mask)
}

func (c *client) Open(_ <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	c.mu.Lock()
	node := c.inodes[in.NodeId]
	c.inodes[in.NodeId] = inode{node.attr, true}
	c.mu.Unlock()
	out.OpenFlags = fuse.FOPEN_NOFLUSH
	if node.cached {
		out.OpenFlags |= fuse.FOPEN_KEEP_CACHE
	}
	if in.Flags&unix.O_DIRECT != 0 && c.remote.requestSize <= MaxRead { // or the kernel would send a large read's parts in turn
		out.OpenFlags |= fuse.FOPEN_DIRECT_IO
	}
	return c.permit(&in.InHeader, unix.R_OK)
}

func (c *client) Read(interrupt <-chan struct{}, in *fuse.ReadIn, buf []byte) (fuse.ReadResult, fuse.Status) {
	off := int64(in.Offset)
	req := request{Verb: c.readVerb, Offset: off, Size: in.Size}
	c.mu.Lock()
	local, copied := c.copied[in.NodeId]
	c.mu.Unlock()
	if copied {
		req.Verb = verbReadCopy
	}
	if c.remote.requestSize > MaxRead {
		paid, done := c.large.join(in, c.remote.requestSize)
		defer done()
		req.Paid = paid
	}
	rep, data, st := c.call(interrupt, &in.InHeader, req, "", buf)
	if !st.Ok() {
		return nil, st // beside any result, go-fuse would drop the error
	}
	if copied {
		return readCopy(local, buf[:in.Size], off)
	}
	if n := int64(rep.RecipeBytes); n > 0 {
		data = buf[:n]
		_, _ = seeded.Content{ID: rep.RecipeID, Size: off + n, Compressible: rep.RecipeCompressible}.ReadAt(data, off)
	}
	return fuse.ReadResultData(data), st
}

func readCopy(path string, buf []byte, off int64) (fuse.ReadResult, fuse.Status) {
	f, err := os.Open(path)
	if err != nil {
		return nil, fuse.EIO
	}
	defer f.Close()
	n, err := f.ReadAt(buf, off)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, fuse.EIO
	}
	return fuse.ReadResultData(buf[:n]), fuse.OK
}

func (c *client) OpenDir(_ <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	if st := c.permit(&in.InHeader, unix.R_OK); !st.Ok() {
		return st
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.opened++
	out.Fh, c.listings[c.opened] = c.opened, &listing{}
	return fuse.OK
}

func (c *client) ReadDir(interrupt <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	c.mu.Lock()
	l, ino := c.listings[in.Fh], max(1, c.inodes[in.NodeId].attr.Ino)
	c.mu.Unlock()
	if in.Offset == 0 || l.names == nil {
		*l = listing{names: []dirent{{[]byte("."), ino, unix.S_IFDIR}, {[]byte(".."), ino, unix.S_IFDIR}}}
	}
	for l.pages == 0 || l.cookie != 0 && in.Offset >= uint64(len(l.names)) {
		rep, body, st := c.call(interrupt, &in.InHeader, request{Verb: verbPage, Offset: l.cookie, Size: l.pages}, "", nil)
		if !st.Ok() {
			return st
		}
		var page []dirent
		if json.Unmarshal(body, &page) != nil {
			return fuse.EIO
		}
		*l = listing{append(l.names, page...), l.pages + 1, rep.Cookie}
	}
	for i := in.Offset; i < uint64(len(l.names)); i++ {
		if e := l.names[i]; !out.AddDirEntry(fuse.DirEntry{Name: string(e.Name), Ino: e.Ino, Mode: e.Type, Off: i + 1}) {
			break
		}
	}
	return fuse.OK
}

func (c *client) ReleaseDir(in *fuse.ReleaseIn) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.listings, in.Fh)
}

func (c *client) StatFs(_ <-chan struct{}, _ *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	*out = fuse.StatfsOut{Bsize: MaxRead, Frsize: MaxRead, Blocks: 1 << 30, Files: 1 << 30, NameLen: 255}
	return fuse.OK
}
