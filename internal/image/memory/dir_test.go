package memory

import (
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/job"
)

func TestCommandsShareAnOrderOnlyIfTheyLoadTheSame(t *testing.T) {
	of := func(line string) string { return program(strings.Fields(line), nil) }
	assert.Equal(t, of("srun python train.py --name a"), of("srun -n 4 python ./train.py --name b"))
	assert.Equal(t, of("srun solve in7"), of("srun solve in12"))
	assert.NotEqual(t, of("srun solve"), of("srun sleep"))
	assert.NotEqual(t, of("srun sleep"), of(""))
}

func TestSoftwareThatIsAlsoNamedAsInputIsNotRemembered(t *testing.T) {
	t.Setenv(Variable, t.TempDir())
	project, link := t.TempDir(), t.TempDir()+"/project"
	require.NoError(t, os.Symlink(project, link))
	m, err := Plan(&job.Spec{Software: []string{project}, Paths: []string{link}}, nil, 0, nil)
	require.NoError(t, err)
	assert.Empty(t, m.Dirs)
}

func TestATraceBelongsToTheProgramAndTheInstalledTrees(t *testing.T) {
	t.Setenv(Variable, t.TempDir())
	env, other, project := t.TempDir(), t.TempDir(), t.TempDir()
	of := func(spec job.Spec, program string) string {
		spec.Deadline = job.DefaultDeadline
		m, err := Plan(&spec, []string{program}, 0, nil)
		require.NoError(t, err)
		return m.Trace
	}
	working := []job.Tree{{Path: project, Real: project, Kind: job.Project}}
	live := of(job.Spec{Software: []string{env}}, "solve")
	assert.Equal(t, live, of(job.Spec{Software: []string{project, env}, Trees: working}, "solve"))
	assert.Equal(t, live, of(job.Spec{SavedDirs: []string{env}, Snapshots: []string{"/one"}}, "solve"))
	assert.Equal(t, live, of(job.Spec{Software: []string{env, project}, Trees: working, SavedDirs: []string{env}, Snapshots: []string{"/two"}}, "solve"))

	assert.NotEqual(t, live, of(job.Spec{Software: []string{env}}, "plot"))
	assert.NotEqual(t, live, of(job.Spec{Software: []string{other}}, "solve"))
	assert.NotEqual(t, live, of(job.Spec{Software: []string{project, env}, Trees: working, Environments: []job.Environment{{Real: project + "/.venv"}}}, "solve"))
}

func TestAUserWithOtherGroupsHasAnotherMemory(t *testing.T) {
	t.Setenv(Variable, t.TempDir())
	own, err := syscall.Getgroups()
	require.NoError(t, err)
	if syscall.Setgroups(own) != nil {
		t.Skip("needs root")
	}
	defer func() { require.NoError(t, syscall.Setgroups(own)) }()
	with := func(groups ...int) string {
		require.NoError(t, syscall.Setgroups(groups))
		dir, err := prepare("env")
		require.NoError(t, err)
		return dir
	}
	assert.Equal(t, with(41, 42), with(42, os.Getegid(), 41))
	assert.NotEqual(t, with(41, 42), with(41))
}
