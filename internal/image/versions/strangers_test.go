package versions

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/sys/owned"
)

// giveAway makes name look as if another user had made it.
func giveAway(t *testing.T, name string) {
	if os.Geteuid() != 0 {
		t.Skip("only root can give files away")
	}
	require.NoError(t, os.Lchown(name, 54321, 54321))
}

func TestAnotherUsersDirectoryOrLinkIsRefused(t *testing.T) {
	top, private := t.TempDir(), t.TempDir()
	victim := private + "/1.partial"
	require.NoError(t, errors.Join(os.Chmod(private, 0o700), os.WriteFile(victim, nil, 0o600), os.Chtimes(victim, time.Time{}, time.Unix(1, 0)),
		os.Mkdir(Dir(top+"/made"), 0o777), os.Symlink(private, Dir(top+"/linked"))))
	for _, file := range []string{top + "/made", top + "/linked"} {
		giveAway(t, Dir(file))
		_, err := NewDraft(file, Everyone)
		assert.ErrorIs(t, err, owned.ErrForeign)
		_, _, err = Prune(file, 0)
		assert.ErrorIs(t, err, owned.ErrForeign)
	}
	assert.FileExists(t, victim)
	assert.EqualValues(t, 0o700, permissions(t, private))
}

func TestASaveTakesNothingFromAnotherUsersSnapshot(t *testing.T) {
	top := t.TempDir()
	require.NoError(t, draft(t, top+"/theirs", Everyone, 1).Publish())
	require.NoError(t, os.Symlink("theirs", top+"/env.snap"))
	d := draft(t, top+"/env.snap", "", 2)
	assert.Nil(t, d.Previous)
	assert.Zero(t, d.Readers)

	version, err := Resolve(top + "/theirs")
	require.NoError(t, err)
	giveAway(t, version)
	d = draft(t, top+"/theirs", "", 2)
	assert.Nil(t, d.Previous)
	assert.Zero(t, d.Readers)
}

func TestALinkMustLeadToItsMakersVersion(t *testing.T) {
	for _, mode := range []os.FileMode{0o700, 0o770 | os.ModeSticky} {
		top := t.TempDir()
		file, alias := top+"/env.snap", t.TempDir()+"/alias"
		version := publish(t, file)
		require.NoError(t, errors.Join(os.Chmod(top, mode), os.Symlink(file, alias)))
		for _, name := range []string{version, Dir(file)} {
			giveAway(t, name)
			_, err := Resolve(alias)
			assert.ErrorContains(t, err, "belongs to another user")
		}
		giveAway(t, file)
		_, err := Resolve(alias)
		assert.NoError(t, err, "it is now all a colleague's snapshot")

		require.NoError(t, os.Chmod(top, 0o777|os.ModeSticky))
		_, err = Resolve(alias)
		assert.ErrorContains(t, err, "belongs to another user", "anybody could have made that name")
	}
}
