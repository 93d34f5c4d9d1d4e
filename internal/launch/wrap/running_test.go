package wrap

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/launch/scratch"
)

func TestACacheThatNamesNoJobIsThatOfItsLaunchersJob(t *testing.T) {
	const job = "4242"
	if os.Getenv("SLURM_JOB_ID") != job { // the launcher is this process, and must have begun in the job
		again := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		again.Env = append(os.Environ(), "SLURM_JOB_ID="+job)
		out, err := again.CombinedOutput()
		require.NoError(t, err, "%s", out)
		return
	}
	dir := t.TempDir() + "/cache"
	claim, err := scratch.Make(Cache{Dir: dir}.LauncherDir())
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, claim.Remove()) })
	t.Setenv(cacheVariable, `{"Dir":"`+dir+`"}`)
	_, running := Running()
	assert.True(t, running)

	t.Setenv("SLURM_JOB_ID", "4243")
	_, running = Running()
	assert.False(t, running, "a job that inherits the variable has a cache of its own")
}
