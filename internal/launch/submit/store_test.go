package submit

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/image"
	"kestrel.example/treecache/internal/image/save"
	"kestrel.example/treecache/internal/image/versions"
)

// A queue is a scheduler that only lists jobs.
type queue struct {
	flux
	listing string
	err     error
}

func (q queue) jobs(context.Context) (string, error) { return q.listing, q.err }

const here, there = "cluster-1", "cluster-2"

// A project is a directory of code, and a store to freeze it in.
type project struct {
	*testing.T
	store
	code string
}

func newProject(t *testing.T) project {
	s, err := makeStore(storeIn(RealPath(t.TempDir())))
	require.NoError(t, err)
	t.Cleanup(func() { s.Close() })
	return project{t, s, RealPath(t.TempDir())}
}

func (p project) path(name string) string { return filepath.Join(p.store.Name(), name) }

func (p project) edit(text string) {
	require.NoError(p, os.WriteFile(p.code+"/main.py", []byte(text), 0o644))
}

func (p project) request() Request {
	return Request{Storage: save.Storage{Calls: 4, Skew: 50 * time.Millisecond}, Progress: new(save.Progress), Notify: p.Logf}
}

// freeze returns the name of a new record, and the path of its version.
func (p project) freeze(cluster string, names ...string) (file, version string) {
	file, record := newRecordIn(cluster), Record{Code: []string{p.code}}
	require.NoError(p, p.request().freeze(p.Context(), p.store, &record, file))
	require.NoError(p, p.link(file, names))
	return file, record.Versions[p.code]
}

func (p project) age(name string) {
	require.NoError(p, p.Chtimes(name, time.Time{}, time.Now().Add(-doubtLasts-time.Hour)))
}

// mock puts a script on PATH.
func mock(t *testing.T, name, script string) {
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(dir, name), []byte("#!/bin/sh\n"+script+"\n"), 0o755))
	t.Setenv("PATH", dir+":"+os.Getenv("PATH"))
}

func TestAVersionStaysWhileAnyJobMayNeedIt(t *testing.T) {
	p := newProject(t)
	pruneHere := func(q queue) { require.Equal(t, q.err, p.prune(t.Context(), q, here)) }
	p.edit("1")
	first, old := p.freeze(here)
	_, same := p.freeze(there, "job")
	require.Equal(t, old, same, "the file is under 40 s old, but has not changed")
	p.edit("22")
	_, newest := p.freeze(here)

	pruneHere(queue{})
	assert.FileExists(t, p.path(first), "the scheduler has never listed its job")

	require.NoError(t, p.link(first, []string{"job"}))
	pruneHere(queue{listing: markFor(p.path(first))})
	pruneHere(queue{err: errors.New("no answer")})
	assert.FileExists(t, p.path(first))

	pruneHere(queue{})
	assert.NoFileExists(t, p.path(first))
	assert.FileExists(t, old, "another cluster's job has it too")

	saving := newRecordIn(here)
	require.NoError(t, p.begin(saving))
	require.NoError(t, p.prune(t.Context(), queue{}, there))
	assert.FileExists(t, old, "a submission that is saving may take it")

	p.age(saving)
	pruneHere(queue{})
	assert.NoFileExists(t, old)
	assert.FileExists(t, newest)
}

func TestAPausedPruneSparesWhatWasReplacedMeanwhile(t *testing.T) {
	p := newProject(t)
	p.edit("0")
	gone, unneeded := p.freeze(here)
	p.remove(gone)
	p.edit("1")
	waiting, needed := p.freeze(here)
	replaced, err := versions.Replaced(p.Root, snapshotsDir)
	require.NoError(t, err)
	p.edit("22")
	p.freeze(here)
	p.remove(waiting) // as if the records had been read before it was made

	require.NoError(t, p.removeUnneeded(replaced))
	assert.NoFileExists(t, unneeded)
	assert.FileExists(t, needed)
}

func TestAPruneRemovesOnlyWhatSubmitHasMade(t *testing.T) {
	p, results := newProject(t), t.TempDir()
	require.NoError(t, errors.Join(p.Mkdir(here, 0o700), p.Symlink(results, there), p.Symlink("thesis.tex", here+"/latest")))
	own := []string{p.path(here + "/thesis.tex"), p.path(here + "/peas.frozen"), filepath.Join(results, newRecordIn(""))}
	for _, file := range own {
		require.NoError(t, errors.Join(os.WriteFile(file, nil, 0o600), os.Chtimes(file, time.Time{}, time.Unix(1, 0))))
	}
	require.NoError(t, p.prune(t.Context(), queue{}, here))
	require.Error(t, p.prune(t.Context(), queue{}, there))
	for _, file := range append(own, p.path(here+"/latest")) {
		assert.FileExists(t, file)
	}
}

func TestARecordOfPBSGoesOnlyWhenItsIDIsUnknown(t *testing.T) {
	p := newProject(t)
	mock(t, "qselect", "")
	mock(t, "qstat", `case $3 in
1.a) echo 'Job Id: 1.a' ;;
2.a) echo 'qstat: cannot connect to server b' >&2; exit 1 ;;
3.a) echo 'qstat: Unknown Job Id 3.a' >&2; exit 153 ;;
*) echo "qstat: $3 Job has finished, use -x or -H" >&2; exit 35 ;;
esac`)
	stays := map[string]bool{}
	for id, expected := range map[string]bool{"1.a": true, "2.a": true, "3.a": false, "4[].a": false} {
		names, err := pbs{}.namesOf(t.Context(), "", "Welcome\n"+id+"\n")
		require.NoError(t, err)
		file, _ := p.freeze(here, names...)
		p.age(file)
		stays[file] = expected
	}
	earlier, _ := p.freeze(here, "as an earlier release named it.queued")
	stays[earlier] = true
	require.NoError(t, p.prune(t.Context(), pbs{}, here))
	for file, expected := range stays {
		_, err := p.Stat(file)
		assert.Equal(t, expected, err == nil)
	}
}

func TestAPurgedStoreIsSavedAnew(t *testing.T) {
	p := newProject(t)
	p.edit("1")
	_, version := p.freeze(here)
	require.NoError(t, os.RemoveAll(filepath.Dir(version)))
	_, version = p.freeze(here)
	assert.FileExists(t, version)
}

func TestASaveThatIsOvertakenKeepsItsOwnVersion(t *testing.T) {
	p := newProject(t)
	p.edit("1")
	name, slow := p.path("code.snap"), p.request()
	other := sync.OnceFunc(func() {
		time.Sleep(100 * time.Millisecond) // for a later instant
		quick := p.request()
		quick.Storage.Omits = func(string) bool { return true }
		_, err := save.Save(t.Context(), p.code, name, save.Choices{}, quick.Storage, quick.Progress)
		assert.NoError(t, err)
	})
	slow.Storage.Omits = func(string) bool { other(); return false }
	saved, err := save.Save(t.Context(), p.code, name, save.Choices{KeepSuperseded: true}, slow.Storage, slow.Progress)
	require.NoError(t, err)
	require.ErrorIs(t, saved.Remark, versions.ErrSuperseded)
	own, err := image.Summarize(filepath.Join(versions.Dir(name), saved.Version))
	require.NoError(t, err)
	assert.EqualValues(t, 1, own.Files)
}

func TestWhateverIsLeftOutIsLive(t *testing.T) {
	p := newProject(t)
	mock(t, "squeue", `printf '%s\037' 7 5 2 sweep n1 me '`+p.code+`' %x-%A_%3a.log '(null)'; echo`)
	for _, name := range []string{"flux-spectrum.out", "slurm-notes.out", "slurm-1.out", "slurm-2.out", "slurm-3.out", "sweep-5_002.log", "sweep-5_001.log"} {
		require.NoError(t, os.WriteFile(p.code+"/"+name, nil, 0o644))
	}
	require.NoError(t, os.Truncate(p.code+"/slurm-2.out", 2<<30))
	for _, name := range []string{"slurm-1.out", "slurm-2.out", "sweep-5_002.log"} {
		require.NoError(t, os.Chtimes(p.code+"/"+name, time.Time{}, time.Unix(1, 0)))
	}
	r := Record{Code: []string{p.code}}
	require.NoError(t, r.survey(p.code, outputsOf(t.Context(), slurm{})))
	assert.Equal(t, []string{p.code + "/slurm-2.out", p.code + "/slurm-3.out", p.code + "/sweep-5_002.log"}, r.Live)
	assert.False(t, r.omits(p.code+"/flux-spectrum.out") || r.omits(p.code+"/slurm-1.out"))
}

func TestDotDotLeavesTheRealWorkingDirectory(t *testing.T) {
	top := RealPath(t.TempDir())
	require.NoError(t, errors.Join(os.MkdirAll(top+"/project/jobs", 0o755), os.Mkdir(top+"/project/src", 0o755), os.Symlink("project/jobs", top+"/jobs")))
	t.Chdir(top + "/jobs")
	assert.Equal(t, top+"/project/src", RealPath("../src"))
	assert.Equal(t, top+"/project/src", RealPath(top+"/jobs/../src"))
	assert.Equal(t, top+"/project/data", realName(top+"/jobs/../data/"))
}

func TestAMarkKeepsAnyPath(t *testing.T) {
	const record = "/home/a b/it's,=%2F\"\xff/X" + recordEnding
	assert.Equal(t, record, recordIn(`my comment `+markFor("/earlier"+recordEnding)+` "`+markFor(record)+`"`))
	assert.Empty(t, recordIn("(null)"))
}
