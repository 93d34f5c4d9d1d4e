package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/testbed/standin"
)

func TestPruneIsStoppedByABrokenLinkThatMayKeepAVersion(t *testing.T) {
	t.Parallel()
	server := serveStandin(t, standin.Config{Dir: filesNamed(t, "data")})
	scratch, tree, home := mountStandin(t, server, "all"), filesNamed(t, "a"), t.TempDir()
	file := home + "/env.snap"
	for _, name := range []string{"b", "c"} {
		require.NoError(t, os.WriteFile(tree+"/"+name, nil, 0o644))
		treecache(t, "snapshot", "save", tree, "--out", file).ok(t)
	}
	server.SetMode(standin.Fail)
	defer server.SetMode(standin.Up)

	require.NoError(t, os.Symlink(scratch+"/data", home+"/paper.snap"))
	assert.Contains(t, treecache(t, "snapshot", "prune", "--older-than=0s", file).stderr, "cannot tell whether a symlink leads to a version")
	require.NoError(t, os.Rename(home+"/paper.snap", home+"/data"))
	assert.Contains(t, treecache(t, "snapshot", "prune", "--older-than=0s", file).stderr, "cannot tell whether a symlink leads to a version")
	require.NoError(t, os.Remove(home+"/data"))
	assert.Contains(t, treecache(t, "snapshot", "prune", "--older-than=0s", file).ok(t), "removed")

	// A version's name ends in .snap, whatever the snapshot's does.
	treecache(t, "snapshot", "save", tree, "--out", home+"/env.img").ok(t)
	version, err := os.Readlink(home + "/env.img")
	require.NoError(t, err)
	require.NoError(t, os.Symlink(scratch+"/data/"+version, home+"/paper"))
	assert.Contains(t, treecache(t, "snapshot", "prune", "--older-than=0s", home+"/env.img").stderr, "cannot tell whether a symlink leads to a version")
}

func TestALaunchThatPruneCouldNotSeeIsRefused(t *testing.T) {
	needRoot(t)
	t.Parallel()
	tree, home := filesNamed(t, "a"), t.TempDir()
	file := home + "/env.snap"
	treecache(t, "snapshot", "save", tree, "--out", file).ok(t)
	first, err := filepath.EvalSymlinks(file)
	require.NoError(t, errors.Join(err, os.WriteFile(tree+"/b", nil, 0o644)))
	treecache(t, "snapshot", "save", tree, "--out", file).ok(t)
	require.NoError(t, os.Symlink(first, home+"/old.snap"))

	const script = `mount --bind -o ro "$1" "$1" && exec "$0" local --nodes 1 --cache-size 256MiB --snapshot "$2" -- cat "{treecache}$3/a"`
	fromReadOnlyMount := func(name string) result {
		return startProgram(t, "unshare", "--mount", "sh", "-c", script, treecachePath, home, name, tree).wait(t)
	}
	refused := fromReadOnlyMount(home + "/old.snap")
	assert.NotZero(t, refused.code)
	assert.Empty(t, refused.stdout)
	assert.Contains(t, refused.stderr, "give --snapshot the current version")

	treecache(t, "snapshot", "prune", file).ok(t) // which learns of the link
	assert.Equal(t, "a", fromReadOnlyMount(home+"/old.snap").ok(t))
}
