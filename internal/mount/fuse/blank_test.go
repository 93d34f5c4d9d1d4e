package fuse

import (
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/view"
)

func TestARealNameLeadsToABlankOnlyOnceItIsStoredAndHasItsTrueSize(t *testing.T) {
	for name, c := range map[string]struct{ rankComesFirst, warmerDies, shared bool }{
		"in time":         {shared: true},
		"a rank is first": {rankComesFirst: true},
		"the warmer dies": {warmerDies: true},
	} {
		file := item.Entry{Mode: syscall.S_IFREG, Ino: 5, Size: 100, Nlink: 2, Ctime: item.Timestamp{Nsec: 1}}
		fs := fileSystemOf(&stub{children: map[string]*stub{"file": {entry: file}, "link": {entry: file}}})
		var secret []fuse.EntryOut
		fs.LookUp = func(paths view.Paths) bool {
			for p := range paths.All() {
				out, _ := lookup(fs, string(p[1:]))
				secret = append(secret, out)
				_, again := lookup(fs, string(p[1:]))
				assert.Equal(t, fuse.ENOENT, again, name)
			}
			return !c.warmerDies || len(secret) < 2
		}
		(&Mount{&server{fs: fs}}).Fill([]view.File{{Path: "/file", Entry: file}}, func(blanks []view.Blank) {
			assert.EqualValues(t, view.PageSize, secret[0].Size, name)
			if c.rankComesFirst {
				lookup(fs, "link")
			}
			assert.Equal(t, !c.rankComesFirst, blanks[0].Wanted(), name)
		})
		out, _ := lookup(fs, "file")
		link, _ := lookup(fs, "link")
		assert.Equal(t, link.NodeId, out.NodeId, name)
		if assert.Equal(t, c.shared, out.NodeId == secret[0].NodeId, name) && c.shared {
			assert.Equal(t, out, secret[1], name)
		}
	}
}

func TestABlankTakesOneLookupWhereTheKernelClearsTheRestOfAPage(t *testing.T) {
	file := item.Entry{Mode: syscall.S_IFREG | 0o640, UID: user + 1, Granted: 4, Ino: 5, Size: 100}
	fs := fileSystemOf(&stub{children: map[string]*stub{"file": {entry: file}}})
	fs.minorVersion = clearsTails
	var secret []fuse.EntryOut
	fs.LookUp = func(paths view.Paths) bool {
		for p := range paths.All() {
			out, _ := lookup(fs, string(p[1:]))
			secret = append(secret, out)
			assert.Equal(t, aclOf(file), fs.inodes.aclOf(out.NodeId), "the kernel keeps the ACL that the warmer was given")
			in := fuse.GetAttrIn{InHeader: fuse.InHeader{NodeId: out.NodeId, Caller: fuse.Caller{Pid: helperThread}}}
			assert.Equal(t, fuse.EIO, fs.GetAttr(nil, &in, new(fuse.AttrOut)))
		}
		return true
	}
	(&Mount{&server{fs: fs}}).Fill([]view.File{{Path: "/file", Entry: file}}, func([]view.Blank) {})
	out, _ := lookup(fs, "file")
	assert.Equal(t, []fuse.EntryOut{out}, secret)
}
