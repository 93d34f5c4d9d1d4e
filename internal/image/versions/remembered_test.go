package versions

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestASlowFirstSaveUndoesNoLaterOneWhereAMissingNameIsRemembered(t *testing.T) {
	disk, point := t.TempDir(), t.TempDir()
	require.NoError(t, exec.Command("bindfs", "--no-allow-other", "-o", "negative_timeout=600", disk, point).Run())
	t.Cleanup(func() { assert.NoError(t, exec.Command("fusermount3", "-uz", point).Run()) })
	slow := draft(t, point+"/env.snap", "", 1)
	require.NoError(t, draft(t, disk+"/env.snap", "", 2).Publish())
	assert.ErrorIs(t, slow.Publish(), ErrSuperseded)
}
