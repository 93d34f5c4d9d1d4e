package versions

import (
	"errors"
	"io/fs"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// besideReceipt lists all else that is among the versions of file.
func besideReceipt(file string) ([]fs.DirEntry, error) {
	entries, err := os.ReadDir(Dir(file))
	return slices.DeleteFunc(entries, func(e fs.DirEntry) bool { return e.Name() == ".published" }), err
}

func TestPruneRemovesNothingWhileALinkLeadsToStorageThatIsNotMounted(t *testing.T) {
	for _, name := range []string{"/paper.snap", "/paper"} {
		top, point := t.TempDir(), t.TempDir()
		file := top + "/env.snap"
		first, second := publish(t, file), publish(t, file)
		publish(t, file)
		require.NoError(t, os.Symlink(point+"/software", top+name))
		removed, _, err := Prune(file, 0)
		assert.ErrorContains(t, err, top+name)
		assert.Empty(t, removed)

		require.NoError(t, errors.Join(os.Symlink(first, point+"/software"),
			os.Symlink(point+"/20000101T000000.000000Z-AAAAAA.snap", top+"/purged.snap")))
		removed, _, err = Prune(file, 0)
		require.NoError(t, err)
		assert.Equal(t, []string{second}, paths(removed))
	}
}

func TestStampingTheNewestVersionHidesNoRollback(t *testing.T) {
	file := t.TempDir() + "/env.snap"
	first, second := publish(t, file), publish(t, file)
	inUse := nextStamp(t)
	pointAt(t, file, first)
	pointAt(t, file, second)
	now := nextStamp(t)
	require.NoError(t, os.Chtimes(second, now, now))
	assert.Empty(t, replacedBefore(t, file, inUse))
}

func TestASaveKeepsItsReadersAfterTheLinkIsRemovedOrRenamed(t *testing.T) {
	file := t.TempDir() + "/env.snap"
	require.NoError(t, errors.Join(draft(t, file, Everyone, 1).Publish(), os.Rename(file, file+".prod")))
	for _, name := range []string{file, file + ".prod"} {
		assert.EqualValues(t, 0o444, permissions(t, publish(t, name)), name)
		assert.EqualValues(t, 0o711, permissions(t, Dir(name)), name)
	}
}

func TestASaveAsksForItsReadersIfASharedVersionHasGone(t *testing.T) {
	file := t.TempDir() + "/env.snap"
	require.NoError(t, os.Remove(publish(t, file)))
	publish(t, file) // it was never shared
	require.NoError(t, draft(t, file, Everyone, 2).Publish())
	require.NoError(t, os.Remove(publish(t, file)))
	_, err := NewDraft(file, "")
	assert.ErrorContains(t, err, "say again who may read it")
	assert.NoError(t, draft(t, file, Everyone, 3).Publish())
}

func TestAVersionThatWasOpenedByHandDoesNotPassForChecked(t *testing.T) {
	file := t.TempDir() + "/env.snap"
	require.NoError(t, errors.Join(os.Chmod(publish(t, file), 0o444), os.Chmod(Dir(file), 0o755)))
	d := draft(t, file, Everyone, 2)
	assert.False(t, d.PreviousServes())
	require.NoError(t, d.Publish())
	assert.True(t, draft(t, file, Everyone, 3).PreviousServes())
}
