package submit

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"kestrel.example/treecache/internal/image/memory"
)

const timedOut = `{ echo 'slurm_load_jobs error: Socket timed out on send/recv operation' >&2; exit 1; }`

// inJob makes this process a part of Slurm's job 7, which has that comment. It returns a project whose store the job has.
func inJob(t *testing.T) (p project, comment func(string), cluster string) {
	p = newProject(t)
	p.edit("1")
	t.Setenv("SLURM_JOB_ID", "7")
	t.Setenv(memory.Variable, filepath.Dir(p.path("")))
	mock(t, "scontrol", "echo ClusterName = c")
	return p, func(text string) { mock(t, "squeue", "echo '7 7@1 7+1 0 "+text+"'") }, recordsOf("ClusterName=c")
}

func (p project) find() (version string, _ error) {
	r, err := Find(p.Context(), 2*time.Minute)
	return r.Versions[p.code], err
}

func (p project) finds(expected string) {
	p.Helper()
	version, err := p.find()
	require.NoError(p, err)
	assert.Equal(p, expected, version)
}

func TestAJobRunsNoRecordThatAnotherUserCouldHaveWritten(t *testing.T) {
	p, comment, cluster := inJob(t)
	file, version := p.freeze(cluster, "7@1")
	comment(markFor(p.path(file)))
	p.finds(version)
	for _, path := range []string{p.path(file), version} {
		require.NoError(t, os.Chmod(path, 0o666))
		_, err := p.find()
		require.ErrorContains(t, err, "other users can write")
		require.NoError(t, os.Chmod(path, 0o600))
	}
	if os.Geteuid() != 0 {
		return
	}
	for _, path := range []string{p.path(""), p.path(file), version} {
		require.NoError(t, os.Chown(path, 4243, -1))
		_, err := p.find()
		require.ErrorContains(t, err, "belongs to another user")
		require.NoError(t, os.Chown(path, 0, -1))
	}
	comment("my own")
	p.finds(version)
	for _, path := range []string{p.path(""), p.path(cluster + "/7@1")} {
		require.NoError(t, os.Lchown(path, 4243, -1))
		p.finds("")
		require.NoError(t, os.Lchown(path, 0, -1))
	}
}

func TestAJobFindsItsVersionInAStoreThatHasMoved(t *testing.T) {
	p, comment, cluster := inJob(t)
	file, version := p.freeze(cluster)
	comment(markFor(p.path(file)))
	moved := RealPath(t.TempDir()) + "/moved"
	require.NoError(t, errors.Join(os.Rename(p.path(""), moved), os.Symlink(moved, p.path(""))))
	p.finds(filepath.Join(moved, versionName(version)))
}

func TestAJobWithANewCommentAndANewCacheHomeFindsItsRecord(t *testing.T) {
	p, comment, cluster := inJob(t)
	_, version := p.freeze(cluster, "7@1")
	home := t.TempDir()
	require.NoError(t, errors.Join(os.Mkdir(home+"/.cache", 0o700), os.Symlink(os.Getenv(memory.Variable), home+"/.cache/treecache")))
	t.Setenv(memory.Variable, "")
	t.Setenv("HOME", home)
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	for text, expected := range map[string]string{"epoch 1": version, "": version, "(null)": ""} {
		comment(text)
		p.finds(expected)
	}
}

func TestSilenceNeverMeansThatAJobIsNotFrozen(t *testing.T) {
	p, _, cluster := inJob(t)
	file, version := p.freeze(cluster)
	t.Setenv(memory.Variable, t.TempDir())
	mock(t, "squeue", timedOut)
	_, err := Find(t.Context(), 100*time.Millisecond)
	require.ErrorContains(t, err, "cannot tell whether")

	mock(t, "squeue", fmt.Sprintf(`mkdir "$0.asked" && %s; echo 7 7@1 7+1 0 %s`, timedOut, markFor(p.path(file))))
	p.finds(version)
}

// The status of the user's own command is passed on with no message.
func TestAFailedQuestionDoesNotPassForTheUsersCommand(t *testing.T) {
	_, err := ask(t.Context(), "false")
	require.Error(t, err)
	assert.NotErrorAs(t, err, new(*exec.ExitError))
}

func TestEachPartOfAJobGetsNames(t *testing.T) {
	mock(t, "squeue", `printf '%s\n' '4 4@1 4+9 0 R 5@5' '3 3@1 3+9 0 R' '2 2@1 2+9 0 (null)'`)
	names, err := slurm{}.namesOf(t.Context(), "R", "")
	require.NoError(t, err)
	assert.Equal(t, []string{"3+9", "3@1", "4+9", "4@1"}, names)
}

func TestASubmissionFailsUnlessSlurmsJobGetsItsNames(t *testing.T) {
	submit := func(answers ...error) error {
		command := exec.CommandContext(t.Context(), "true")
		return run(t.Context(), slurm{}, command, func(ctx context.Context, _ string) error {
			if _, submitted := ctx.Deadline(); !submitted {
				return errUnmarked
			}
			defer func() { answers = answers[1:] }()
			return answers[0]
		}, func() {})
	}
	require.NoError(t, submit(errSilent, nil))
	require.ErrorContains(t, submit(errSilent, errors.New("no room")), "cancel it")
}

func TestARecordOfTheLastReleaseStillOpens(t *testing.T) {
	p, comment, _ := inJob(t)
	_, version := p.freeze(here)
	cluster := fmt.Sprintf("cluster-%x", xxh3.HashString("ClusterName=c"))
	const record = "ABCDEFGHIJKLMNOPQRSTUVWXYZ.frozen"
	text := fmt.Appendf(nil, `{"Environment":null,"Code":[%[1]q],"Live":null,"Editables":null,"Versions":{%[1]q:%q}}`, p.code, version)
	require.NoError(t, errors.Join(p.Mkdir(cluster, 0o700), p.WriteFile(cluster+"/"+record, text, 0o600), p.Symlink(record, cluster+"/7@1")))
	for _, text := range []string{"treecache:" + p.path(cluster+"/"+record), "replaced"} {
		comment(text)
		require.NoError(t, p.prune(t.Context(), slurm{}, cluster))
		p.finds(version)
	}
}
