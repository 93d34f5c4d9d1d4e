package rank

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/job"
)

// cachedEnvironment returns a node that serves the environment at top as it is now.
func cachedEnvironment(t *testing.T) (dir job.Dir, top string) {
	dir, top = job.Dir(t.TempDir()), t.TempDir()
	relocation := job.Relocation{Environments: []job.Environment{{Path: top, Real: top, Dirs: []string{top}}}}
	install(t, top+"/bin/python", "\x00")
	install(t, dir.Mount()+top+"/bin/python", "\x00")
	install(t, filepath.Join(dir.Mount(), job.RankDir, job.RelocationFile), relocation.RankFiles()[job.RelocationFile])
	return dir, top
}

func install(t *testing.T, file, text string) {
	require.NoError(t, os.MkdirAll(filepath.Dir(file), 0o755))
	require.NoError(t, os.WriteFile(file, []byte(text), 0o755))
}

func TestAnEnvironmentMadeInsideACachedOneIsNotPassedOver(t *testing.T) {
	dir, base := cachedEnvironment(t)
	install(t, base+"/envs/new/bin/python", "\x00")
	command, _, _, err := relocate(dir, []string{"python"}, []string{"PATH=" + base + "/envs/new/bin:" + base + "/bin"})
	require.NoError(t, err)
	assert.Equal(t, []string{"python"}, command)
}

func TestAProgramOfAChangedEnvironmentLosesThePrefix(t *testing.T) {
	dir, env := cachedEnvironment(t)
	input := dir.Mount() + "/data"
	for _, prefix := range []string{dir.Mount(), dir.Mount() + job.ScriptsDir} {
		command, _, _, err := relocate(dir, []string{prefix + env + "/bin/python", input}, []string{OnStorageVariable + "=" + env})
		require.NoError(t, err)
		assert.Equal(t, []string{env + "/bin/python", input}, command)
	}
}
