package wrap

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestMarksAreFilledIn(t *testing.T) {
	c := Cache{Dir: "/d", Prefix: "/d/0/mnt", Remote: true, Namespaced: true}
	argv, err := c.Command(strings.Fields("aprun -n 2 {treecache-exec} python --in={treecache}/x"), t.Errorf)
	require.NoError(t, err)
	assert.Equal(t, "aprun -n 2 "+strings.Join(c.lateExec(), " ")+" --dir /d -- python --in=/d/0/mnt/x", strings.Join(argv, " "))
	assert.Contains(t, strings.Join(argv, " "), " /d/bin/treecache --dir /d -- python ")

	t.Setenv("PYTHONPATH", "{treecache}/a:{treecache}/b")
	assert.Contains(t, c.Environ(nil), "PYTHONPATH=/d/0/mnt/a:/d/0/mnt/b")
}

func TestRanksThatCannotBeWrappedNeverMissInPlaceSilently(t *testing.T) {
	command := strings.Fields("srun --multi-prog ranks.conf")
	argv, err := Cache{Dir: "/d", Prefix: "/d/0/mnt", Remote: true}.Command(command, t.Errorf)
	require.NoError(t, err)
	assert.Equal(t, command, argv)

	var caveat string
	_, err = Cache{Dir: "/d", Prefix: "/d/0/mnt", Remote: true, Partial: true}.Command(command, func(format string, args ...any) { caveat = fmt.Sprintf(format, args...) })
	require.NoError(t, err)
	assert.Contains(t, caveat, ExecMark)

	_, err = Cache{Dir: "/d", Prefix: "/d/0/mnt", Remote: true, Namespaced: true}.Command(command, t.Errorf)
	assert.ErrorContains(t, err, ExecMark)
}

func TestTheLaunchersOwnSearchIsNeverLeftToTheWrapper(t *testing.T) {
	c, command := Cache{Dir: "/d", Prefix: "/d/0/mnt", Remote: true}, strings.Fields("mpirun --path /new solver")
	argv, err := c.Command(command, t.Errorf)
	require.NoError(t, err)
	assert.Equal(t, command, argv)

	_, err = c.Command(strings.Fields("mpirun --path /new {treecache-exec} solver"), t.Errorf)
	assert.ErrorContains(t, err, "whole path")
}

func TestRanksStartWhereEnvOrSlurmsVariableSays(t *testing.T) {
	t.Chdir("/usr")
	t.Setenv("PWD", "/usr")
	for line, want := range map[string]string{
		"env -C b srun a":                           "--chdir /usr/b ",
		"nice env --chdir=b env -Cc srun -D d a":    "--chdir /usr/b/c/d ",
		"env -C latest srun -D .. a":                "--chdir /usr/latest/.. ",
		"srun -D ../etc a":                          "--chdir /etc ",
		"env -vC b --ch=c srun a":                   "--chdir /usr/c ",
		"env -C /etc srun a":                        "",
		"numactl -C 0 srun a":                       "--chdir /usr ",
		"env -C {treecache}/x srun a":               "--chdir /d/0/mnt/x ",
		"env SLURM_REMOTE_CWD={treecache}/x srun a": "--chdir /d/0/mnt/x ",

		"env SLURM_WORKING_DIR={treecache}/x SLURM_REMOTE_CWD=/etc srun a": "--chdir /d/0/mnt/x ",
		"env SLURM_WORKING_DIR= SLURM_REMOTE_CWD=/etc srun a":              "--chdir /usr ",
	} {
		argv, err := Cache{Dir: "/d", Prefix: "/d/0/mnt", Remote: true, Covered: []string{"/usr"}}.Command(strings.Fields(line), t.Errorf)
		require.NoError(t, err)
		assert.Contains(t, strings.Join(argv, " "), "exec --dir /d "+want+"--as-srun", line)
	}
}

func TestSrunsProgramIsSoughtBelowPATHFirst(t *testing.T) {
	t.Setenv("PATH", "/nowhere:/usr")
	c := Cache{Dir: "/d", Prefix: "/d/0/mnt", Remote: true}
	for line, want := range map[string]string{"srun bin/env": "/usr/bin/env", "srun --export=ALL,X=1 bin/env": "/usr/bin/env", "srun ./bin/env": "./bin/env", "srun bin/mine": "bin/mine", "mpirun bin/env": "bin/env"} {
		argv, err := c.Command(strings.Fields(line), t.Errorf)
		require.NoError(t, err)
		assert.Equal(t, want, argv[len(argv)-1])
	}
	_, err := c.Command(strings.Fields("srun --export=NONE bin/env"), t.Errorf)
	assert.ErrorContains(t, err, "whole path")
	_, err = c.Command(strings.Fields("srun --export=NONE --chdir=/usr bin/env"), t.Errorf)
	assert.NoError(t, err, "both searches find one file")
	t.Chdir("/usr")
	_, err = c.Command(strings.Fields("srun --export=NONE bin/env"), t.Errorf)
	assert.NoError(t, err, "both searches find one file")
	_, err = c.Command(strings.Fields("srun --export=NONE --chdir=/etc bin/env"), t.Errorf)
	assert.ErrorContains(t, err, "whole path")
}

func TestWhatAnotherCacheLeftOnStorageIsNotInherited(t *testing.T) {
	t.Setenv("TREECACHE_ON_STORAGE", "/env")
	assert.NotContains(t, Cache{Dir: "/d"}.Environ(nil), "TREECACHE_ON_STORAGE=/env")
}

func TestWorkersOfOpenMPI4And5AreWrapped(t *testing.T) {
	variables := []string{"OMPI_MCA_orte_fork_agent", "PRTE_MCA_odls_base_exec_agent"}
	for _, name := range variables {
		t.Setenv(name, "")
	}
	_, err := Cache{Dir: "/d", Prefix: "/d/0/mnt", Remote: true, Namespaced: true}.Command([]string{"mpirun", "a"}, t.Errorf)
	require.NoError(t, err)
	for _, name := range variables {
		assert.Contains(t, os.Getenv(name), " exec --dir /d")
	}
}

func TestSrunsFilesAreNotSoughtFromACoveredDirectory(t *testing.T) {
	t.Chdir("/usr")
	c := Cache{Dir: "/d", Prefix: "/treecache", Remote: true, Covered: []string{"/usr"}}
	argv, err := c.Command(strings.Fields("srun -o ../logs/%t --input=f -e none a"), t.Errorf)
	require.NoError(t, err)
	assert.Contains(t, strings.Join(argv, " "), " -o /logs/%t --input=/usr/f -e none ")
	assert.NotContains(t, argv, "--chdir=/usr")
}

func TestRanksThatCannotBeWrappedAreNeverStartedInTmp(t *testing.T) {
	_, err := Cache{Dir: "/d", Prefix: "/d/0/mnt", Remote: true}.Command(strings.Fields("srun --multi-prog -D {treecache}/x ranks.conf"), t.Errorf)
	assert.ErrorContains(t, err, "would start this step in /tmp")
}

func TestTheMarksWordsSurviveATaskFarm(t *testing.T) {
	c := Cache{Dir: t.TempDir()}
	require.NoError(t, os.Mkdir(filepath.Dir(c.Program()), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(c.Dir, ReadyFile), nil, 0o600))
	// Another test's fork could keep a file that this process writes from being run.
	const program = "#!/bin/sh\nkill -KILL $3; shift 3; echo \"$@\"\n"
	require.NoError(t, exec.Command("sh", "-c", `printf %s "$1" >"$0" && chmod 700 "$0"`, c.Program(), program).Run())
	words := append(c.lateExec(), "task")
	for _, placeholder := range []string{"%", "@", "_", "{}", "R"} {
		assert.NotContains(t, words[slices.Index(words, "-c")+1], placeholder)
	}
	ssh := filepath.Join(c.Dir, "ssh")
	require.NoError(t, os.WriteFile(ssh, []byte(`exec sh -c "$*"`), 0o600))
	for shells := range 4 {
		argv := append(slices.Repeat([]string{"sh", ssh}, shells), words...)
		out, err := exec.Command(argv[0], argv[1:]...).CombinedOutput()
		require.NoError(t, err, "%d shells: %s", shells, out)
		assert.Equal(t, "task\n", string(out))
	}
}
