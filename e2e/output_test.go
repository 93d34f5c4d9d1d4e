package e2e

import (
	"os"
	"testing"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// writableStorage returns a new directory, and a mount of it that counts as shared storage.
func writableStorage(t *testing.T) (backing, mounted string) {
	backing, mounted = t.TempDir(), t.TempDir()
	root, err := fs.NewLoopbackRoot(backing)
	require.NoError(t, err)
	mounting.Lock()
	server, err := fs.Mount(mounted, root, &fs.Options{MountOptions: fuse.MountOptions{Name: "storage", EnableLocks: true}})
	mounting.Unlock()
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, server.Unmount()) })
	return backing, mounted
}

func TestOutputBesideAndAboveACoveredDirectoryKeepsItsPath(t *testing.T) {
	t.Parallel()
	backing, storage := writableStorage(t)
	shell(t, backing, `mkdir -p group/me/env group/me/old group/work other; echo code >group/me/env/f; echo 0 >group/me/count
		chgrp -R "$(id -G | awk '{print $NF}')" group; chmod -R g+s group; chmod a-w .`)
	t.Cleanup(func() { _ = os.Chmod(backing, 0o700) })
	script := `set -e; me=$0/group/me; n=$TREECACHE_RANK
		for i in $(seq 50); do
			echo $n $i >>$me/log
			flock $me/count sh -c 'echo $(($(cat $0) + 1)) 1<>$0' $me/count
		done
		mkdir $me/out$n; echo a >$me/tmp$n; mv $me/tmp$n $me/out$n/a; ln $me/out$n/a $0/group/a$n; ln -s out$n $me/link$n
		python3 -c 'import mmap, os, sys; f = open(sys.argv[1], "w+b"); f.truncate(2); m = mmap.mmap(f.fileno(), 2); m[:] = b"m\n"; m.close()' $me/map$n
		echo w >w$n; echo o >$0/other/o$n
		if [ $n = 0 ]; then
			rmdir $me/old; sed -i s/a/b/ $me/out0/a
			touch $me/env/g 2>/dev/null || mv $me/env $me/x 2>/dev/null || cat $me/env/f
			pwd -P; for dir in . $me $0/other; do findmnt -nr -o FSTYPE -T $dir | tail -1; done
		fi`
	r := startProgram(t, "env", "-C", storage+"/group/work", treecachePath, "local", "-q", "--nodes", "2", "--ranks", "2", "--dir", t.TempDir(),
		"--in-place", "../me/env", "--", "sh", "-c", script, storage).wait(t)
	assert.Equal(t, "code\n"+storage+"/group/work\nfuse.storage\nfuse.storage\nfuse.storage\n", r.ok(t))
	assert.Equal(t, "200\n200\nb a a m w o\n", shell(t, backing, `cd group/me; sort -u log | wc -l; cat count; test ! -e old
		echo $(cat link0/a out3/a ../a2 map1 ../work/w3 ../../other/o2)`))
}

func TestFilesAtTheTopOfStorageCanBeMadeAndUsedOnceRemoved(t *testing.T) {
	t.Parallel()
	backing, storage := writableStorage(t)
	shell(t, backing, "mkdir env")
	script := `exec 3<>` + storage + `/f; printf abc >&3; rm ` + storage + `/f; python3 -c 'import os; print(os.fstat(3).st_size)'`
	assert.Equal(t, "3\n", runLocal(t, 1, script, "--in-place", storage+"/env").ok(t))
}

func TestOutputBesideATreeInPlaceBehavesAsOnStorage(t *testing.T) {
	needRoot(t)
	t.Parallel()
	dir := openDir(t)
	setUp := `cp testdata/output.py $0; cd $0; mkdir top; mount -t tmpfs -o mode=777 storage top
		touch top/anothers; chmod 666 top/*; mkdir -m 777 top/acl
		python3 -c 'import os, struct
os.setxattr("top/acl", "system.posix_acl_default", struct.pack("<I" + "HHi" * 3, 2, 1, 7, -1, 4, 7, -1, 32, 7, -1))'
		exec "$@"`
	job := `mkdir top/env meeting
		MEETING=$PWD/meeting $0 local -q --nodes 2 --in-place top/env -- sh -c 'stat -fc %T top; python3 output.py top'`
	r := startProgram(t, "unshare", append([]string{"-m", "sh", "-ec", setUp, dir}, userArgv(t, "sh", "-ec", job, treecachePath)...)...).wait(t)
	assert.Equal(t, "tmpfs\ntmpfs\n", r.ok(t))
}

func TestARankThatOutlivesTheCacheStillWritesItsOutput(t *testing.T) {
	t.Parallel()
	backing, storage := writableStorage(t)
	shell(t, backing, "mkdir env")
	c := startCluster(t, 1, "--in-place", storage+"/env")
	rank := startProgram(t, treecachePath, "exec", "--dir", c.state, "--", "sh", "-c",
		`exec 3>$0/out; echo saved >&3; echo ready; cat; /bin/echo late >&3; mkdir $0/new`, storage)
	rank.awaitOutput(t, "ready", 1)
	assert.Contains(t, c.wait(t).stderr, "was ended under its ranks")
	assert.Equal(t, "ready\n", rank.wait(t).ok(t))
	assert.Equal(t, "saved\nlate\nnew\n", shell(t, backing, "cat out; ls -d new"))
}
