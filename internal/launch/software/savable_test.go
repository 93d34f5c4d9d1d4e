package software

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/job"
)

func TestAnEnvironmentThatHoldsTheUsersOwnWorkIsNotSavable(t *testing.T) {
	env := job.ResolvedAsFarAsItExists(t.TempDir())
	savable := func(search Search, spec job.Spec) bool {
		spec.Environments = []job.Environment{{Dirs: []string{env}}}
		return Found{Search: search, spec: &spec}.Savable(func(string) bool { return true }) != nil
	}
	assert.False(t, savable(Search{}, job.Spec{}), "it is no environment yet")
	require.NoError(t, os.Mkdir(env+"/conda-meta", 0o755))
	assert.True(t, savable(Search{Command: []string{"python", env + "/bin/tool.py"}}, job.Spec{Preloads: []string{env}}))

	assert.False(t, savable(Search{Command: []string{"python", env + "/train.py"}}, job.Spec{}))
	assert.False(t, savable(Search{}, job.Spec{Paths: []string{env + "/data"}}))
	assert.False(t, savable(Search{}, job.Spec{SavedDirs: []string{env}}))
	require.NoError(t, os.Mkdir(env+"/src", 0o755))
	assert.False(t, savable(Search{}, job.Spec{}))
}

func TestInputThatHoldsTheUsersOwnWorkIsNotSavable(t *testing.T) {
	data := job.ResolvedAsFarAsItExists(t.TempDir())
	savable := func(search Search, spec job.Spec) bool {
		spec.Paths = []string{data}
		return Found{Search: search, spec: &spec}.SavableInput(func(string) bool { return true }) != nil
	}
	assert.True(t, savable(Search{WorkDir: "/"}, job.Spec{}))
	assert.False(t, savable(Search{WorkDir: data}, job.Spec{}))
	assert.False(t, savable(Search{WorkDir: "/", Command: []string{"python", data + "/train.py"}}, job.Spec{}))
	assert.False(t, savable(Search{WorkDir: "/"}, job.Spec{Software: []string{data + "/code"}}))
	require.NoError(t, os.Mkdir(data+"/.git", 0o755))
	assert.False(t, savable(Search{WorkDir: "/"}, job.Spec{}))
}
