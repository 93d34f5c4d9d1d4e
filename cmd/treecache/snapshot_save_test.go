package main

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Such an order has only the few files that the launch read live, and would replace a good one.
func TestAnOrderOfALaunchFromTheSnapshotIsRefused(t *testing.T) {
	dir, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	t.Chdir(dir)
	order := fmt.Sprintf("chunk %q 0\nchunk %q 1\n", dir+"/env/pyvenv.cfg", dir+"/env.snap.versions/1.snap")
	require.NoError(t, os.WriteFile("order", []byte(order), 0o600))
	_, err = readSaveOrder("order", "env.snap")
	require.ErrorContains(t, err, "record a launch without --snapshot")
	keys, err := readSaveOrder("order", "other.snap")
	require.NoError(t, err)
	assert.Len(t, keys, 2)
}
