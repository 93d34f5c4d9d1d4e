package scratch

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestTheUsersOwnDirectoryByTheStableNameIsNotSwept(t *testing.T) {
	parent, old := t.TempDir(), time.Now().Add(-2*unclaimedLife)
	notes := filepath.Join(StableName(parent), "notes")
	require.NoError(t, os.Mkdir(StableName(parent), 0o700))
	require.NoError(t, os.WriteFile(notes, nil, 0o600))
	require.NoError(t, os.Chtimes(StableName(parent), old, old))
	Sweep(parent)
	require.FileExists(t, notes)

	require.NoError(t, os.Remove(notes))
	require.NoError(t, os.Chtimes(StableName(parent), old, old))
	Sweep(parent)
	assert.NoDirExists(t, StableName(parent))
}

func TestNoDirectoryIsMadeWhereOthersCouldSwapIt(t *testing.T) {
	parent := t.TempDir()
	require.NoError(t, os.Chmod(parent, 0o777))
	dir := NewName(parent)
	_, err := Make(dir)
	assert.ErrorContains(t, err, "other users can replace")
	assert.NoDirExists(t, dir)
}
