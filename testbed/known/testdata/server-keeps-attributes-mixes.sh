#!/bin/bash
# Storage is a FUSE server of an unknown type that answers even a forced stat from its own memory for a minute. A file is
# overwritten between two of a rank's reads. The rank gets old and new bytes, and the job exits 0.
#   CONTROL=1   the server keeps nothing
#   TYPE=daos   the server has a type that is known to do this, so the launch is refused
# Run as root from the checkout's top. It needs Go. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
top=$PWD
tc=${TREECACHE:-$BIN/treecache}
[ -n "${INSIDE:-}" ] || INSIDE=1 exec timeout 220 unshare --mount --pid --net --fork --kill-child --mount-proc bash "$0" "$@"
setup() { "$@" || { echo "set-up failed: $*"; exit 2; }; }
d=$(mktemp -d) || exit 2
trap 'cd /; umount -l "$d"; rmdir "$d"' EXIT
setup mount -t tmpfs work "$d"
setup cp "$tc" "$d/treecache"; cd "$d" || exit 2
ip link set lo up; mkdir disk fs home tmp; setup mount -t tmpfs shm /dev/shm

cat >storage.go <<'END'
package main

import (
	"log"
	"os"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

type keeper struct {
	fuse.RawFileSystem
	kept sync.Map
}

func (k *keeper) GetAttr(cancel <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	if was, ok := k.kept.Load(in.NodeId); ok {
		*out = was.(fuse.AttrOut)
		return fuse.OK
	}
	status := k.RawFileSystem.GetAttr(cancel, in, out)
	if id := in.NodeId; status.Ok() && out.Size > 1<<20 && os.Getenv("CONTROL") == "" {
		k.kept.Store(id, *out)
		time.AfterFunc(time.Minute, func() { k.kept.Delete(id) })
	}
	return status
}

func main() {
	root, _ := fs.NewLoopbackRoot("disk")
	server, err := fuse.NewServer(&keeper{RawFileSystem: fs.NewNodeFS(root, &fs.Options{})}, "fs",
		&fuse.MountOptions{Name: os.Args[1], DirectMount: true, DisabledCapabilities: fuse.CAP_PASSTHROUGH})
	if err != nil {
		log.Fatal(err)
	}
	server.Serve()
}
END
setup env -C "$top" go build -o "$d/storage" "$d/storage.go"
head -c 256M /dev/zero | tr '\0' A >disk/input
./storage "${TYPE:-unknown}" &
setup timeout 20 sh -c 'until [ -e fs/input ]; do sleep .1; done'; sleep 1
cat >rank.py <<'END'
import os, sys
cached, disk, far = os.open(sys.argv[1], os.O_RDONLY), os.open("disk/input", os.O_WRONLY), 200 << 20
first = os.pread(cached, 1, 0)
os.pwrite(disk, b"B", 0), os.pwrite(disk, b"B", far)
print("read", (first + os.pread(cached, 1, far)).decode())
END
HOME=$d/home TREECACHE_TMP_DIR=$d/tmp ./treecache local -q --nodes 1 --cache-size 512MiB -- /usr/bin/python3 rank.py "{treecache}$d/fs/input" >out 2>&1
status=$?; cut -c-250 out
grep -q '^read AB' out && { echo "WRONG: the rank read an old byte and a new one, and the job exited $status"; exit 1; }
setup grep -qE '^read AA|Stale|could serve outdated' out
echo "RIGHT: the old bytes or an error"
