package owned

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const stranger = 54321

// place makes a directory in parent with a mode and an owner.
func place(t *testing.T, parent, name string, mode fs.FileMode, uid, gid int) string {
	if os.Geteuid() != 0 {
		t.Skip("only root can make files for another user")
	}
	dir := filepath.Join(parent, name)
	require.NoError(t, os.Mkdir(dir, 0o700))
	require.NoError(t, os.Chown(dir, uid, gid))
	require.NoError(t, os.Chmod(dir, mode))
	return dir
}

func link(t *testing.T, parent, name, target string, uid int) string {
	path := filepath.Join(parent, name)
	require.NoError(t, os.Symlink(target, path))
	require.NoError(t, os.Lchown(path, uid, uid))
	return path
}

func TestOnlyTheUsersOwnDirectoryIsOpened(t *testing.T) {
	project := place(t, t.TempDir(), "project", 0o775, stranger, stranger)
	own := place(t, project, "own", 0o700, 0, 0)
	theirs := place(t, project, "theirs", 0o777, stranger, stranger)
	for _, dir := range []string{own, project + "/new", link(t, project, "my-link", "own", 0)} {
		root, err := Make(dir)
		require.NoError(t, err, dir)
		require.NoError(t, root.Close())
	}
	planted := link(t, project, "their-link", own, stranger)
	for _, dir := range []string{theirs, planted, planted + "/", link(t, project, "to-their-link", "their-link", 0)} {
		_, err := Make(dir)
		assert.ErrorIs(t, err, ErrForeign, dir)
	}
	left, err := os.ReadDir(theirs)
	require.NoError(t, err)
	assert.Empty(t, left)

	require.NoError(t, syscall.Mkfifo(project+"/fifo", 0o600))
	_, err = Make(project + "/fifo")
	assert.ErrorIs(t, err, syscall.ENOTDIR)
}

func TestAPathIsPrivateOnlyIfNobodyElseCanSwapIt(t *testing.T) {
	top := t.TempDir()
	sticky := place(t, top, "sticky", 0o777|fs.ModeSticky, 0, 0)
	for parent, safe := range map[string]bool{
		sticky: true,
		link(t, sticky, "roots-link", "../sticky", 0):                   true,
		place(t, top, "own-group", 0o775, 0, 0):                         true,
		place(t, top, "open", 0o777, 0, 0):                              false,
		place(t, top, "project", 0o775, 0, stranger):                    false,
		place(t, top, "theirs", 0o755, stranger, 0):                     false,
		place(t, top, "their-sticky", 0o777|fs.ModeSticky, stranger, 0): false,
		link(t, sticky, "their-link", top, stranger):                    false,
	} {
		dir, err := os.MkdirTemp(parent, "")
		require.NoError(t, err)
		for _, err := range []error{Guarded(parent), Private(dir)} {
			if safe {
				assert.NoError(t, err, parent)
			} else {
				assert.ErrorIs(t, err, ErrForeign, parent)
			}
		}
	}
	assert.ErrorIs(t, Private(sticky), ErrForeign)
	assert.ErrorIs(t, Private(sticky+"/missing"), fs.ErrNotExist)
	assert.ErrorIs(t, Private(link(t, sticky, "loop", "loop", 0)), syscall.ELOOP)
}

func TestAnotherUsersFileIsRefused(t *testing.T) {
	f, err := os.Create(place(t, t.TempDir(), "project", 0o777, 0, 0) + "/job")
	require.NoError(t, err)
	defer f.Close()
	require.NoError(t, File(f))
	require.NoError(t, f.Chown(stranger, stranger))
	assert.ErrorIs(t, File(f), ErrForeign)
}
