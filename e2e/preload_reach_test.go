package e2e

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/testbed/standin"
)

func TestAPreloadFollowsLinksToFiles(t *testing.T) {
	ownCores(t, 4)
	const size = 4 << 20
	disk := t.TempDir()
	sparse(t, disk+"/blobs/a", size)
	sparse(t, disk+"/other/b", size)
	require.NoError(t, os.Mkdir(disk+"/input", 0o755))
	for name, target := range map[string]string{
		"a": "../blobs/a", "again": "a", "dangling": "../none", "loop": "loop", "up": "..", "local": "/dev/null",
		"program": "/bin/sh", "to local": "local", "to program": "program", "proc": "/proc/self", "through": "proc/status",
	} {
		require.NoError(t, os.Symlink(target, disk+"/input/"+name))
	}
	server := serveStandin(t, standin.Config{Dir: disk})
	runLocal(t, 2, "true", "--preload", mountStandin(t, server, "job")+"/input").ok(t)
	assert.EqualValues(t, size>>20, server.Counts().Ops.Reads)
}
