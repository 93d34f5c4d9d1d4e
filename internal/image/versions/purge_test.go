package versions

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/sys/owned"
)

func TestNoStrangerMayHaveMadeTheWayToASnapshot(t *testing.T) {
	scratch, home := t.TempDir(), t.TempDir()
	require.NoError(t, errors.Join(os.Chmod(scratch, 0o777|os.ModeSticky), os.MkdirAll(scratch+"/me/deep", 0o755),
		os.Symlink(scratch+"/me", home+"/scratch")))
	version := publish(t, scratch+"/me/deep/env.snap")
	for _, name := range []string{version, Dir(scratch + "/me/deep/env.snap"), scratch + "/me/deep/env.snap", scratch + "/me/deep", scratch + "/me"} {
		giveAway(t, name)
	}
	for _, file := range []string{scratch + "/me/deep/env.snap", home + "/scratch/deep/env.snap", version} {
		_, err := Resolve(file)
		assert.ErrorIs(t, err, owned.ErrForeign, file)
	}
	require.NoError(t, os.Chown(version, -1, os.Getegid()))
	_, err := Resolve(home + "/scratch/deep/env.snap")
	assert.NoError(t, err, "a colleague has shared it with the user's group")
}
