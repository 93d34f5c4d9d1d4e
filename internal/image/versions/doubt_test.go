package versions

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"

	fusefs "github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"kestrel.example/treecache/internal/image"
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

func TestASaveKeepsTheLastChoiceOfReadersAfterARollback(t *testing.T) {
	file := t.TempDir() + "/env.snap"
	require.NoError(t, draft(t, file, Everyone, 1).Publish())
	public := publish(t, file)
	require.NoError(t, draft(t, file, Nobody, 2).Publish())
	pointAt(t, file, public)
	assert.EqualValues(t, 0o400, permissions(t, publish(t, file)))
}

func TestASaveKeepsItsReadersAfterTheLinkAndItsVersionArePurged(t *testing.T) {
	file := t.TempDir() + "/env.snap"
	require.NoError(t, draft(t, file, Everyone, 1).Publish())
	version, err := filepath.EvalSymlinks(file)
	require.NoError(t, errors.Join(err, os.Remove(version), os.Remove(file)))
	assert.EqualValues(t, 0o444, permissions(t, publish(t, file)))
}

func TestASaveAsksForItsReadersIfASharedStoreHasBeenEmptied(t *testing.T) {
	file := t.TempDir() + "/env.snap"
	require.NoError(t, draft(t, file, Everyone, 1).Publish())
	version, err := filepath.EvalSymlinks(file)
	require.NoError(t, errors.Join(err, os.Remove(version), os.Remove(file), os.Remove(Dir(file)+"/.published")))
	_, err = NewDraft(file, "")
	assert.ErrorContains(t, err, "say again who may read it")
}

func TestPruneFindsTheLinksBesideASnapshotWhosePathClimbs(t *testing.T) {
	top, home := t.TempDir(), t.TempDir()
	first := publish(t, top+"/env.snap")
	publish(t, top+"/env.snap")
	require.NoError(t, errors.Join(os.Symlink(first, top+"/paper.snap"), os.Mkdir(top+"/work", 0o755), os.Symlink(top+"/work", home+"/work")))
	removed, _, err := Prune(home+"/work/../env.snap", 0)
	require.NoError(t, err)
	assert.Empty(t, removed)
}

func TestPruneKeepsAVersionThatAJobHasJustStartedFrom(t *testing.T) {
	file := t.TempDir() + "/env.snap"
	first := publish(t, file)
	publish(t, file)
	launched := nextStamp(t)
	require.NoError(t, NoteUse(first, first))
	assert.Empty(t, replacedBefore(t, file, launched))
}

func TestALaunchThatCannotRemoveAVersionsNoteNeedsTheSnapshotsOwnName(t *testing.T) {
	top := t.TempDir()
	file, old := top+"/env.snap", top+"/old.snap"
	first := publish(t, file)
	second := publish(t, file)
	note := replaced.beside(first)
	require.NoError(t, errors.Join(os.Remove(note), os.Mkdir(note, 0o700))) // which not even root can unlink
	require.NoError(t, errors.Join(os.Symlink(first, old), os.Symlink(file, top+"/alias.snap")))
	assert.ErrorContains(t, NoteUse(old, first), "cannot tell prune to keep it")
	assert.ErrorContains(t, NoteUse(first, first), "cannot tell prune to keep it")
	assert.NoError(t, NoteUse(second, second))

	pointAt(t, file, first)
	assert.NoError(t, NoteUse(file, first))
	assert.NoError(t, NoteUse(top+"/alias.snap", first))
}

// A watched directory is empty, and calls a function at each lookup.
type watched struct {
	fusefs.Inode
	onLookup func()
}

func (w *watched) Lookup(context.Context, string, *fuse.EntryOut) (*fusefs.Inode, syscall.Errno) {
	w.onLookup()
	return nil, syscall.ENOTDIR
}

func TestPruneSeesARollbackThatCameWhileItFollowedLinks(t *testing.T) {
	top, point := t.TempDir(), t.TempDir()
	file := top + "/env.snap"
	first := publish(t, file)
	publish(t, file)
	server, err := fusefs.Mount(point, &watched{onLookup: sync.OnceFunc(func() { pointAt(t, file, first) })}, nil)
	require.NoError(t, err)
	defer func() { assert.NoError(t, server.Unmount()) }()
	require.NoError(t, os.Symlink(point+"/slow", top+"/paper.snap"))
	removed, _, err := Prune(file, 0)
	require.NoError(t, err)
	assert.Empty(t, removed)
}

func TestASaveThatWasOvertakenAfterItChoseItsNameChoosesAgain(t *testing.T) {
	file := t.TempDir() + "/env.snap"
	slow := draft(t, file, "", 2)
	label, err := image.Label(slow.File)
	require.NoError(t, errors.Join(err, draft(t, file, "", 1).Publish()))
	slow.name = "20000101T000000.000000Z-AAAAAA.snap"
	assert.ErrorIs(t, slow.makeWay(label, nil), errLostTurn)
}

func TestAVersionThatWasGoneBackToDoesNotRecordANewChoiceOfReaders(t *testing.T) {
	file := t.TempDir() + "/env.snap"
	private := publish(t, file)
	require.NoError(t, draft(t, file, Everyone, 2).Publish())
	pointAt(t, file, private)
	d := draft(t, file, Nobody, 3)
	assert.False(t, d.PreviousServes())
	require.NoError(t, d.Publish())
	assert.True(t, draft(t, file, "", 4).PreviousServes())
	assert.EqualValues(t, 0o400, permissions(t, publish(t, file)))
}
