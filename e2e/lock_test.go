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
