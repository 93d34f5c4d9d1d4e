#!/bin/bash
# Storage ignores case, as SMB does, and a job opens 1.jpg as 1.JPG. That works on storage and through the live cache.
# From a snapshot the files are 'not found', and the job exits 0.  CONTROL=1 caches the directory in place, with no snapshot.
# Run as root from the checkout's top. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
top=$PWD
tc=${TREECACHE:-$BIN/treecache}
[ -n "${INSIDE:-}" ] || INSIDE=1 exec timeout 200 unshare --mount --pid --net --fork --kill-child --mount-proc bash "$0" "$@"
setup() { "$@" || { echo "set-up failed: $*"; exit 2; }; }
d=$(mktemp -d) && chmod 755 "$d" || exit 2
trap 'cd /; umount -l "$d"; rmdir "$d"' EXIT
setup mount -t tmpfs -o mode=755,size=1500m work "$d"
setup cp "$tc" "$d/treecache"; cd "$d" || exit 2
ip link set lo up; mkdir -m 1777 tmp; mkdir disk fs; install -d -o 4241 -g 4241 disk/home disk/p
mknod -m 666 fuse c 10 229; setup mount --bind fuse /dev/fuse; setup mount -t tmpfs shm /dev/shm
{ cat /etc/passwd; echo "u:x:4241:4241::$d/fs/home:/bin/sh"; echo "v:x:4242:4242::/:/bin/sh"; } >passwd; setup mount --bind passwd /etc/passwd
setup bindfs -o allow_other disk fs; p=$d/fs/p; cd "$p" || exit 2
as() { setpriv --reuid "$1" --regid "$1" --clear-groups env -i GOMAXPROCS=4 HOME="$d/fs/home" TMPDIR="$d/tmp" TREECACHE_TMP_DIR="$d/tmp" TREECACHE_CACHE_SIZE=128MiB PATH="$p/env/bin:$d:/usr/bin:/bin" "${@:2}"; }
me() { as 4241 "$@"; }
cd "$d"; mkdir src; cat >src/main.go <<'G'
package main

import (
	"context"
	"os"
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

var habit = os.Args[1]

type node struct {
	fs.Inode
	path string
}

func attr(path string, out *fuse.Attr) syscall.Errno {
	var st syscall.Stat_t
	err := syscall.Lstat(path, &st)
	if out.FromStat(&st); habit == "rbytes" && out.IsDir() { // the size of all below it
		out.Size = 5 << 20
	}
	return fs.ToErrno(err)
}

func (n *node) Lookup(ctx context.Context, name string, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	if habit == "nocase" {
		name = strings.ToLower(name)
	}
	if errno := attr(n.path+"/"+name, &out.Attr); errno != 0 {
		return nil, errno
	}
	return n.NewInode(ctx, &node{path: n.path + "/" + name}, fs.StableAttr{Mode: out.Mode, Ino: out.Ino}), 0
}

func (n *node) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	return attr(n.path, &out.Attr)
}

func (n *node) Readdir(context.Context) (fs.DirStream, syscall.Errno) {
	var names []fuse.DirEntry
	all, errno := fs.NewLoopbackDirStream(n.path)
	for errno == 0 && all.HasNext() {
		if e, _ := all.Next(); habit != "hidden" || e.Name != ".snapshot" {
			names = append(names, fuse.DirEntry{Name: e.Name, Mode: e.Mode, Ino: e.Ino})
		}
	}
	return fs.NewListDirStream(names), errno
}

func (n *node) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) { return nil, 0, 0 }

func (n *node) Read(_ context.Context, _ fs.FileHandle, p []byte, off int64) (fuse.ReadResult, syscall.Errno) {
	all, err := os.ReadFile(n.path)
	return fuse.ReadResultData(p[:copy(p, all[min(off, int64(len(all))):])]), fs.ToErrno(err)
}

func main() {
	s, err := fs.Mount(os.Args[3], &node{path: os.Args[2]}, &fs.Options{MountOptions: fuse.MountOptions{AllowOther: true, DirectMount: true}})
	if err != nil {
		panic(err)
	}
	s.Wait()
}
G
(cd "$top" && go build -o "$d/mock" "$d/src/main.go") || exit 2
mkdir -p smb smb-disk/images; for i in 1 2 3; do echo $i >smb-disk/images/$i.jpg; done
./mock nocase "$d/smb-disk" "$d/smb" & for _ in $(seq 100); do mountpoint -q smb && break; sleep .05; done; setup mountpoint -q smb
cd "$p"; sleep .3
setup me treecache snapshot save "$d/smb/images" --out "$p/images.snap"
flags=(--snapshot "$p/images.snap"); [ -z "${CONTROL:-}" ] || flags=(--in-place "$d/smb/images")
rank=(python3 -c "import os; print(sum(os.path.exists('$d/smb/images/%d.JPG' % i) for i in (1, 2, 3)))")
setup test "$(me "${rank[@]}")" = 3
got=$(me treecache run "${flags[@]}" -- "${rank[@]}"); status=$?
[ $status != 0 ] || [ "$got" = 3 ] || { echo "BUG: the job found $got of 3 files, and exited 0"; exit 1; }
echo "right: '$got', status $status"
