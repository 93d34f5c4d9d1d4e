package e2e

import (
	"os"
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
