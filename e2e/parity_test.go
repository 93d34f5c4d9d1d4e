package e2e

import (
	"fmt"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// A layout is how a user's software is installed. See testdata/parity/install.sh.
type layout string

const (
	conda    layout = "conda"
	venv     layout = "venv"     // on a shared base, and inside the project
	pipUser  layout = "user"     // pip install --user
	modules  layout = "modules"  // Lmod's, with RPATHs
	source   layout = "source"   // on PYTHONPATH
	editable layout = "editable" // pip install -e
)

// A way is the flag with which a job names its software. See testdata/parity/run.sh.
type way string

const (
	plain      way = "plain" // no cache
	noFlag     way = "no-flag"
	bySoftware way = "software"
	byInPlace  way = "in-place"
	bySnapshot way = "snapshot"
	byBoth     way = "snapshot-in-place"
)

// inNamespace reports whether docs/flags.md says that ranks enter a user namespace. The centre's user has a further group.
func inNamespace(w way) bool { return w == byInPlace || w == byBoth }

// isRefused reports whether docs/flags.md says that the launch stops before any rank runs.
func (j ordinaryJob) isRefused(l layout, w way) bool {
	switch w {
	case byInPlace, byBoth:
		return j.name == "sweep" // which calls start
	case bySoftware, bySnapshot:
		return l == modules || l == editable || j.isShell || j.name == "sweep" || w == bySnapshot && j.name == "pip"
	}
	return false
}

// An ordinaryJob is a batch script in testdata/parity/jobs.
type ordinaryJob struct {
	name string
	// layouts are those that it runs in, or nil for all.
	layouts []layout
	// isShell says that its ranks' program is a shell.
	isShell bool
	// want matches its output with no cache.
	want string
	// instead returns what matches its output where docs/flags.md says that the cache changes
	// it. Where it returns "", or is nil, all must be the same as with no cache.
	instead func(layout, way) string
}

var ordinaryJobs = []ordinaryJob{
	{name: "where", want: "storage, no namespace\n", instead: func(l layout, w way) string {
		switch {
		case inNamespace(w):
			return "cache, namespace\n"
		case w == noFlag && l != conda && l != venv:
			return ""
		}
		return "cache, no namespace\n"
	}},
	{name: "imports", want: ` +4 hello /shared/fs/\S+/greeting.py (True|False)\nstatus 1\n`},
	{name: "output", want: ` +2 a_checkpoint_moves_out_of_the_project weights
 +2 a_new_lib_directory_is_seen_at_once \[True, True\]
 +2 a_replaced_file_is_still_read \('old', 'new'\)
 +2 crossed_locks_are_refused 1
 +2 output_is_on_storages_own_mount True
 +2 tools_keep_a_setgid_group see the files\n`},
	{name: "groups", isShell: true, want: "acl\nssh\ncopy project\nb.gz project\na project\nc project\n", instead: func(_ layout, w way) string {
		return when(inNamespace(w), "ssh\ncopy scientist\nb.gz scientist\na scientist\nc scientist\n")
	}},
	{name: "sweep", layouts: []layout{source, editable}, want: "1\n2\n3\n"},
	{name: "unload", layouts: []layout{modules}, want: "tool2\ntool1\ntool2\n"},
	{name: "pip", layouts: []layout{conda, venv}, want: "(conda|project)\n", instead: func(_ layout, w way) string {
		return when(inNamespace(w), "refused\n")
	}},
	{name: "copy", isShell: true, layouts: []layout{venv, source}, want: "word = \"hello\"\nexcluded\n"},
	{name: "changed", isShell: true, layouts: []layout{source}, want: "(right or failed\n){4}", instead: func(layout, way) string {
		return "(right or failed\n){4}status 1\n"
	}},
	{name: "signals", layouts: []layout{pipUser}, want: "hello\nhello\n"},
}

func when(condition bool, text string) string {
	if condition {
		return text
	}
	return ""
}

func TestOrdinaryJobsAreTheSameWithAndWithoutTheCache(t *testing.T) {
	needParityCentre(t)
	for _, l := range []layout{conda, venv, pipUser, modules, source, editable} {
		t.Run(string(l), func(t *testing.T) {
			t.Parallel()
			jobs := slices.DeleteFunc(slices.Clone(ordinaryJobs), func(j ordinaryJob) bool { return j.layouts != nil && !slices.Contains(j.layouts, l) })
			compareWays(t, coherent, l, []way{plain, noFlag, bySoftware, byInPlace, bySnapshot, byBoth}, jobs...)
		})
	}
}

func TestCPythonsFileTestsAreTheSameWithAndWithoutTheCache(t *testing.T) {
	needParityCentre(t)
	const ran = `skipped \d{1,3} of 1\d{3}\n`
	j := ordinaryJob{name: "cpython", want: ran, instead: func(_ layout, w way) string {
		return when(inNamespace(w), ran+`failed \S+test_chown_gid\nfailed \S+test_chown_without_permission\n`)
	}}
	// The tests remove directories that hold open files, which a client would otherwise keep for a moment.
	compareWays(t, coherent+",hard_remove", venv, []way{plain, noFlag, byInPlace}, j)
}

// coherent are the options of a client that caches no name or attribute, and so is as coherent as Lustre's.
const coherent = "attr_timeout=0,entry_timeout=0,negative_timeout=0"

// compareWays runs each of jobs in each of ways, on storage whose clients have those options.
func compareWays(t *testing.T, options string, l layout, ways []way, jobs ...ordinaryJob) {
	script := fmt.Sprintf("as-user parity/install.sh %s >activate; batch parity/run.sh", l)
	for _, j := range jobs {
		for _, w := range ways {
			script += fmt.Sprint(" ", w, ":", j.name)
		}
	}
	shared := inParityCentre(t, options, script)
	for _, j := range jobs {
		for _, w := range ways {
			t.Run(fmt.Sprint(j.name, "/", w), func(t *testing.T) { j.check(t, shared+"/seen", l, w) })
		}
	}
}

// check compares what run.sh saw of j in one way with what it saw with no cache.
func (j ordinaryJob) check(t *testing.T, dir string, l layout, w way) {
	seen := func(w way, part string) string { return readText(t, dir, fmt.Sprint(w, ":", j.name, part)) }
	var instead string
	if j.instead != nil {
		instead = j.instead(l, w)
	}
	switch {
	case w == plain:
		assert.Regexp(t, "^("+j.want+")exit 0\n$", seen(w, ""), "%s", seen(w, ".errors"))
	case j.isRefused(l, w):
		assert.Regexp(t, "(add|treecache run) --in-place /shared/fs/", seen(w, ".errors"))
		assert.NotRegexp(t, "^("+j.want+")", seen(w, ""))
	case instead != "":
		assert.Regexp(t, "^("+instead+")exit 0\n$", seen(w, ""), "%s", seen(w, ".errors"))
	default:
		assert.Equal(t, seen(plain, ""), seen(w, ""), "%s", seen(w, ".errors"))
		assert.Equal(t, seen(plain, ".files"), seen(w, ".files"), "name, mode, owner, group, checksum and size of each file written")
	}
}

// The README's lines run a real training job, which a second job resumes from its checkpoint.
func TestRealTrainingIsTheSameWithAndWithoutTheCache(t *testing.T) {
	env := condaEnv(t)
	needParityCentre(t)
	shared := inParityCentre(t, coherent, `parity/storage.sh `+env+` `+env+` attr_timeout=600,entry_timeout=600,negative_timeout=600
as-user sh -ec 'mkdir -p fs/data fs/project; cp parity/train.py fs/project; for i in 1 2 3 4; do seq $i 7 9000 >fs/data/shard$i; done'
train() { as-user sh -c "cat >job" <<END; batch job; }
#!/bin/sh -e
export HOME=/shared/fs CONDA_PREFIX=`+env+` PATH=`+env+`/bin:\$PATH OMP_NUM_THREADS=1 PYTHONDONTWRITEBYTECODE=1
cd /shared/fs/project
$1 >>/shared/seen/$2
END
for way in plain cached; do
	as-user sh -ec 'mkdir fs/project/checkpoints; chgrp project fs/project/checkpoints; chmod g+s fs/project/checkpoints'
	if [ $way = plain ]; then
		train 'srun python train.py --data /shared/fs/data' $way
		train 'srun python train.py' $way
	else
		train 'treecache run --path /shared/fs/data -- srun python train.py --data {treecache}/shared/fs/data' $way
		train 'treecache run --report /shared/seen/report -- srun python train.py' $way
	fi
	(cd backing/project/checkpoints; stat -c '%n %a %U %G' *; rm -r "$PWD") >seen/$way.files
done`)
	want := sortedLines(readText(t, shared, "seen/plain"))
	require.Len(t, want, 8)
	assert.Regexp(t, `^rank 1 epoch 4 shards 2 loss 0\.\d+ weights [0-9a-f]{16}\n$`, want[7])
	assert.Equal(t, want, sortedLines(readText(t, shared, "seen/cached")))
	assert.Equal(t, "0.pt 644 scientist project\n1.pt 644 scientist project\n", readText(t, shared, "seen/cached.files"))
	assert.Equal(t, readText(t, shared, "seen/plain.files"), readText(t, shared, "seen/cached.files"))
	assert.Regexp(t, `"read_bytes": ?\d{9}`, readText(t, shared, "seen/report"), "torch came through the cache")
}

func needParityCentre(t *testing.T) {
	needRoot(t)
	for _, program := range []string{"/usr/sbin/slurmctld", "bindfs"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skip("needs the packages that scripts/test installs")
		}
	}
	t.Parallel()
}

// inParityCentre runs script as root on the login node of a Slurm cluster with two nodes, whose
// writable storage is /shared/fs. It returns the directory that was /shared.
func inParityCentre(t *testing.T, options, script string) (shared string) {
	setUp := `set -eu
batch() {
	as-user sbatch --quiet --nodes=2 --ntasks-per-node=1 --exclusive --output=log "$@"
	while [ -n "$(squeue --noheader)" ]; do sleep 0.2; done; cat log >&2
}
as-user mkdir backing seen
parity/storage.sh backing /shared/fs ` + options + "\n"
	shared = t.TempDir()
	startProgram(t, "install", "-Dt", shared+"/bin", treecachePath).wait(t).ok(t)
	startProgram(t, "cp", "-r", "testdata/parity", shared).wait(t).ok(t)
	p := startProgram(t, "../testbed/slurm/cluster", "2", shared, "bash", "-c", setUp+script)
	select {
	case <-p.ended:
	case <-time.After(5 * patience): // it runs dozens of launches
	}
	r := p.wait(t)
	require.Zero(t, r.code, "%s%s", r.stdout, r.stderr)
	t.Log(r.stderr)
	return shared
}
