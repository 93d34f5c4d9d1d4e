package e2e

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// An HDF5 writer holds an exclusive lock until its file is whole, and a reader asks for a shared one.
func TestAReaderGetsNoLockOnAFileThatAWriterHasLeftUnfinished(t *testing.T) {
	t.Parallel()
	dir := filesNamed(t, "done", "open", "finished later")
	require.NoError(t, unix.Flock(openFD(t, dir+"/open"), unix.LOCK_EX))
	c := startCluster(t, 2, "--path", dir)
	lock := func(node int, name string) error {
		return unix.Flock(openFD(t, c.prefix(node)+dir+"/"+name), unix.LOCK_SH)
	}

	assert.Equal(t, "finished later", readText(t, c.prefix(1)+dir, "finished later"))
	require.NoError(t, os.WriteFile(dir+"/finished later", []byte("other bytes"), 0o644))
	for node := range 2 {
		assert.NoError(t, lock(node, "done"))
		assert.ErrorIs(t, lock(node, "open"), unix.ESTALE)
		assert.ErrorIs(t, lock(node, "finished later"), unix.ESTALE)
	}

	assert.NoError(t, unix.Flock(openFD(t, dir+"/done"), unix.LOCK_EX|unix.LOCK_NB), "the job holds no lock on storage")
	require.NoError(t, os.WriteFile(dir+"/done", []byte("other bytes"), 0o644))
	assert.NoError(t, lock(1, "done"), "the first answer holds for the whole job")
}

// SQLite locks ranges with fcntl, and a lock file is mostly empty.
func TestAReaderMeetsAWritersLockOnARangeOrAnEmptyFile(t *testing.T) {
	t.Parallel()
	dir := filesNamed(t, "database", "idle", "linked later")
	shell(t, dir, "touch held.lock free.lock filled")
	writer, err := os.OpenFile(dir+"/database", os.O_RDWR, 0)
	require.NoError(t, err)
	defer writer.Close()
	lockRange := func(fd, call int, kind int16) error {
		return unix.FcntlFlock(uintptr(fd), call, &unix.Flock_t{Type: kind, Start: 1 << 30, Len: 512})
	}
	require.NoError(t, lockRange(int(writer.Fd()), unix.F_OFD_SETLK, unix.F_WRLCK))
	require.NoError(t, lockRange(openFD(t, dir+"/idle"), unix.F_OFD_SETLK, unix.F_RDLCK))
	require.NoError(t, unix.Flock(openFD(t, dir+"/held.lock"), unix.LOCK_EX))
	c := startCluster(t, 2, "--path", dir)
	cached := func(node int, name string) int { return openFD(t, c.prefix(node)+dir+"/"+name) }
	free, linked, filled := cached(0, "free.lock"), cached(0, "linked later"), cached(0, "filled")
	shell(t, dir, ": >free.lock; echo whole >filled; ln 'linked later' "+t.TempDir())

	assert.NoError(t, unix.Flock(free, unix.LOCK_SH))
	assert.ErrorIs(t, unix.Flock(filled, unix.LOCK_SH), unix.ESTALE)
	assert.NoError(t, lockRange(linked, unix.F_SETLK, unix.F_RDLCK))
	for node := range 2 {
		assert.ErrorIs(t, unix.Flock(cached(node, "held.lock"), unix.LOCK_SH), unix.ESTALE)
		for _, call := range []int{unix.F_SETLK, unix.F_SETLKW, unix.F_OFD_SETLK, unix.F_GETLK} {
			assert.ErrorIs(t, lockRange(cached(node, "database"), call, unix.F_RDLCK), unix.ESTALE)
			assert.NoError(t, lockRange(cached(node, "idle"), call, unix.F_RDLCK))
		}
	}
}

// The save could not test the lock of such a file, which comes from live storage.
func TestAReaderGetsNoLockOnALockedFileThatASnapshotLeavesOut(t *testing.T) {
	p := newGroupTree(t, `mkdir licensed; for f in key licensed/f licensed/done saved; do echo old >$f; done
		chgrp $GROUP key licensed; chmod o= key licensed`)
	p.saveOutsideGroup().ok(t)
	for _, name := range []string{"key", "licensed/f", "saved"} {
		require.NoError(t, unix.Flock(openFD(t, p.dir+"/"+name), unix.LOCK_EX))
	}
	assert.Equal(t, "licensed/done\nsaved\n", p.launch("for f in key licensed/f licensed/done saved; do flock -s $f echo $f; done").stdout)
}

func TestAPreloadedDatabaseNeedsNoStorageForItsFirstLock(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	shell(t, dir, `printf 'SQLite format 3\0' | tee small large.db passing >held; truncate -s 8K small held passing; head -c $(((3 << 20) - 16)) /dev/urandom >>large.db; sleep 0.1`)
	writer, err := os.OpenFile(dir+"/held", os.O_RDWR, 0)
	require.NoError(t, err)
	defer writer.Close()
	require.NoError(t, unix.FcntlFlock(writer.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}))
	passing, err := os.OpenFile(dir+"/passing", os.O_RDWR, 0)
	require.NoError(t, err)
	defer passing.Close()
	require.NoError(t, unix.FcntlFlock(passing.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}))
	c := startCluster(t, 2, "--preload", dir)
	c.startRank(t, "true").wait(t).ok(t)
	require.NoError(t, unix.FcntlFlock(passing.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_UNLCK}))
	shell(t, dir, "echo new | tee -a small large.db")
	for node := range 2 {
		for name, want := range map[string]error{"small": nil, "large.db": nil, "passing": nil, "held": unix.ESTALE} {
			fd := openFD(t, c.prefix(node)+dir+"/"+name)
			assert.Equal(t, want, unix.FcntlFlock(uintptr(fd), unix.F_SETLK, &unix.Flock_t{Type: unix.F_RDLCK}), name)
		}
	}
}

func TestAReadersLockShowsAsOnStorageUntilItIsReleased(t *testing.T) {
	t.Parallel()
	const rank = `import fcntl, os, struct, sys
from fcntl import F_GETLK, F_SETLK, F_OFD_GETLK, F_OFD_SETLK, F_RDLCK, F_WRLCK, F_UNLCK
def call(fd, command, kind, start=0, length=0): return struct.unpack("hhqqi4x", fcntl.fcntl(fd, command, struct.pack("hhqqi4x", kind, 0, start, length, 0)))
def in_child(do):
    if not os.fork(): do(); os._exit(0)
    os.wait()
def show(start=0, length=0):
    def ask():
        kind, _, at, size, pid = call(os.open(sys.argv[1], 0), F_GETLK, F_WRLCK, start, length)
        print("free" if kind == F_UNLCK else f"{at}+{size} {pid == os.getppid()}", flush=True)
    in_child(ask)
fd = os.open(sys.argv[1], 0)
fcntl.flock(fd, fcntl.LOCK_SH); show()
call(fd, F_SETLK, F_RDLCK, 10, 10); call(fd, F_SETLK, F_RDLCK, 20, 10); show(); show(30)
print(call(fd, F_GETLK, F_WRLCK)[0] == F_UNLCK, flush=True)
call(fd, F_SETLK, F_UNLCK, 15, 5); fcntl.flock(fd, fcntl.LOCK_UN); show(0, 20); show(15, 5); show(15)
os.close(fd); show()
in_child(lambda: call(os.open(sys.argv[1], 0), F_SETLK, F_RDLCK)); show()
fd = os.open(sys.argv[1], 0); call(fd, F_OFD_SETLK, F_RDLCK); os.close(fd)
print(call(os.open(sys.argv[1], 0), F_OFD_GETLK, F_WRLCK)[0] == F_UNLCK)`
	const want = "free\n10+20 True\nfree\nTrue\n10+5 True\nfree\n20+10 True\nfree\nfree\nTrue\n"
	dir := filesNamed(t, "f")
	c := startCluster(t, 1, "--path", dir)
	for _, prefix := range []string{"", c.prefix(0)} {
		assert.Equal(t, want, treecache(t, "exec", "--dir", c.state, "--", systemPython, "-c", rank, prefix+dir+"/f").ok(t), prefix)
	}
}
