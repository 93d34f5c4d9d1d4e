package scratch

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestTheUsersOwnDirectoryInABaseIsNotSwept(t *testing.T) {
	parent, old := t.TempDir(), time.Now().Add(-2*unclaimedLife)
	dir := BaseIn(parent).Stable()
	notes := filepath.Join(dir, "notes")
	require.NoError(t, os.MkdirAll(dir, 0o700))
	require.NoError(t, os.WriteFile(notes, nil, 0o600))
	require.NoError(t, os.Chtimes(dir, old, old))
	Sweep(parent)
	require.FileExists(t, notes)

	require.NoError(t, os.Remove(notes))
	require.NoError(t, os.Chtimes(dir, old, old))
	Sweep(parent)
	assert.NoDirExists(t, dir)
}

func TestABaseIsSweptButNeverGivenUp(t *testing.T) {
	parent, old := t.TempDir(), time.Now().Add(-2*unclaimedLife)
	for _, base := range []Base{BaseIn(parent), BaseIn(parent).Spare()} {
		require.NoError(t, base.Make())
		dir := base.NewName()
		killed, err := Make(dir)
		require.NoError(t, err)
		require.NoError(t, killed.dir.Close())
		for range 2 {
			require.NoError(t, os.Chtimes(string(base), old, old))
			Sweep(parent)
		}
		assert.NoDirExists(t, dir)
		info, err := os.Stat(string(base))
		require.NoError(t, err)
		assert.Equal(t, os.ModeDir|0o700, info.Mode())
	}
}

func TestNoDirectoryIsMadeWhereOthersCouldSwapIt(t *testing.T) {
	parent := t.TempDir()
	require.NoError(t, os.Chmod(parent, 0o777))
	dir := NewName(parent)
	_, err := Make(dir)
	assert.ErrorContains(t, err, "other users can replace")
	assert.NoDirExists(t, dir)
}
