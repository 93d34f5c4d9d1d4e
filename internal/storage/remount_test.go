package storage

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// A mount is replaced because it hangs, so no error would ever come of asking it.
func TestAReplacedMountIsNotReadAgain(t *testing.T) {
	t.Parallel()
	needRoot(t)
	old, fresh := &quirks{}, &quirks{}
	j := faultyJob(onQuirks(t, old))
	require.NoError(t, unix.Unmount(j.top, unix.MNT_DETACH))
	fresh.mount(t, j.disk, j.top)
	before := old.bytesRead.Load()
	j.everythingWorks()
	assert.Equal(t, before, old.bytesRead.Load())
}
