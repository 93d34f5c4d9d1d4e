package e2e

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
)

// These tests have `run` and `start` take the prefix of a centre's installation.

// mountWork mounts /shared/work, since the stand-in takes no writes.
const mountWork = `
install -d -o scientist disk work
bindfs disk work
`

func TestEachRunAtACentreHasItsOwnSnapshotUnderThePrefix(t *testing.T) {
	c := inCentre(t, mountWork+`
batch -N4 <<'JOB'
#!/bin/bash -e
for word in first second; do
	echo $word >work/result
	treecache run --quiet -- srun sh -c 'echo $SLURM_STEP_ID $TREECACHE_PREFIX $(cat /treecache/shared/work/result /treecache/shared/storage/env/data)'
done
JOB`, "treecache")
	first, second := "0 /treecache first cached", "1 /treecache second cached"
	assert.Equal(t, []string{first, first, first, first, second, second, second, second}, c.lines())
	assert.NotRegexp(t, "treecache|error", c.stderr)
}

func TestCoversAreSeenByEveryProcessAndEndWithTheirCache(t *testing.T) {
	c := inCentre(t, `
chown scientist backing/env/data
batch -N2 <<'JOB'
#!/bin/bash -e
eval "$(treecache start --quiet --in-place /shared/storage/env)"
cat storage/env/data
echo edited >backing/env/data
srun storage/env/show
treecache run -- srun sh -c 'echo $(cat /proc/self/uid_map) $(command -v srun) $(pgrep -cf "watcher-[p]rocess")'
treecache stop
srun sh -c 'echo covers: $(grep -c /shared/storage/env /proc/mounts)'
JOB`, "treecache")
	rank := "0 0 4294967295 /usr/bin/srun 0"
	assert.Equal(t, []string{rank, rank, "cached", "covers: 0", "covers: 0", "n1 cached", "n2 cached"}, c.lines())
	assert.NotRegexp(t, "treecache|error", c.stderr)
}

// jobHelpers begins a job's script, and gives it await.
const jobHelpers = `#!/bin/bash -e
await() { until "$@"; do sleep 0.05; done; }
export -f await
`

func TestRunsThatOverlapAtACentreEachKeepTheirSnapshot(t *testing.T) {
	c := inCentre(t, mountWork+`
as-user mkdir work/in
batch -N2 <<'JOB'
`+jobHelpers+`
show() { echo $1 $(cat $TREECACHE_PREFIX/shared/work/in/* /shared/work/in/*) $([ $TREECACHE_PREFIX = /treecache ] && echo site); }
export -f show
echo a >work/in/a
treecache run -q --in-place work/in -- srun --overlap bash -c 'show first; touch first-$(hostname); await test -e second-n1 -a -e second-n2; show first' &
first=$!
await test -e first-n1 -a -e first-n2
echo b >disk/in/b
treecache run -q --in-place work/in -- srun --overlap bash -c 'show second; touch second-$(hostname); await test -e ended; show second' &
wait $first
touch ended
wait $!
treecache run -q -- bash -c 'show third'
JOB`, "treecache")
	want := slices.Concat(slices.Repeat([]string{"first a a site"}, 4), slices.Repeat([]string{"second a b a b"}, 4), []string{"third a b a b site"})
	assert.Equal(t, want, c.lines())
	assert.Contains(t, c.stderr, "this launch's prefix is not /treecache")
}

func TestARunBesideTheJobsOwnCacheHasANewSnapshot(t *testing.T) {
	c := inCentre(t, mountWork+`batch -N2 <<'JOB'
#!/bin/bash -e
touch work/a
echo own $(ls /treecache/shared/work)
touch work/b
treecache run -q -- srun sh -c 'echo run $(ls {treecache}/shared/work)'
srun sh -c 'echo own $(ls /treecache/shared/work)'
JOB`, "treecache")
	assert.Equal(t, []string{"own a", "own a", "own a", "run a b", "run a b"}, c.lines())
}

func TestARunTakesThePrefixThatItsCommandSpellsOut(t *testing.T) {
	c := inCentre(t, mountWork+`batch -N2 <<'JOB'
#!/bin/bash -e
printf '#!/bin/sh\necho $TREECACHE_PREFIX $DATA $(cat $DATA)\n' >work/show; chmod +x work/show
export DATA=/treecache/shared/work/result PYTHONPATH=/treecache/shared/work LD_LIBRARY_PATH=/treecache/shared/work
for word in first second; do
	echo $word >work/result
	treecache run -q --path /treecache/shared/work -- srun /treecache/shared/work/show
done
JOB`, "treecache")
	const both = "/treecache /treecache/shared/work/result "
	assert.Equal(t, []string{both + "first", both + "first", both + "second", both + "second"}, c.lines())
}

func TestThePrefixKeepsItsSnapshotUnderAProcessThatOutlivesItsLaunch(t *testing.T) {
	ownCores(t, 8)
	const started = `eval "$(treecache start -q)"; `
	const stop = ` & await test -e begun; treecache stop`
	for name, launch := range map[string]string{
		"a rank's child":          `treecache run -q -- bash -c 'perl reader & await test -e begun'`,
		"a bare step":             started + `srun -N1 -w n2 perl reader` + stop,
		"a step with a title":     started + `srun -N1 -w n2 perl reader title` + stop,
		"a command that names it": started + `ssh n2 perl reader /treecache/shared` + stop,
		"an open file":            started + `perl reader </treecache/shared/work/a` + stop,
	} {
		t.Run(name, func(t *testing.T) {
			c := inCentre(t, mountWork+`cat >reader <<'END'
$0 = "worker" x 1000 if $ARGV[0] eq "title";
sub list { opendir my $dir, "/treecache/shared/work"; join "", sort grep /\w/, readdir $dir }
my $before = list();
open my $mark, ">", "begun";
select undef, undef, undef, 0.05 until -e "go";
symlink "$before then " . list(), "seen";
END
batch -N2 <<'JOB'
`+jobHelpers+`touch work/a
`+launch+`
touch work/b
treecache run -q -- sh -c 'echo run $(ls {treecache}/shared/work)'
touch go; await test -L seen; readlink seen
free() { [ "$(treecache run -q -- printenv TREECACHE_PREFIX)" = /treecache ]; }
await free
echo own $(ls /treecache/shared/work)
JOB`, "treecache")
			assert.Equal(t, "run a b\na then a\nown a b\n", c.stdout)
		})
	}
}

func TestAnErrorAfterARunHasFinishedEndsTheJob(t *testing.T) {
	c := inCentre(t, `batch -N2 <<'JOB'
`+jobHelpers+`treecache run -q -- bash -c '(await test -e go; cat {treecache}/shared/backing/env/data) &' # which is not on storage
touch go
sleep 60; echo went on
JOB`, "treecache")
	assert.Empty(t, c.stdout)
	assert.Regexp(t, `treecache: the job has failed.*"/shared/backing`, c.stderr)
}

func TestARunWorksAsElsewhereIfItCannotHaveThePrefix(t *testing.T) {
	ownCores(t, 8)
	for name, quirk := range map[string]string{
		"on shared nodes":      "shared-nodes",
		"with a private tmp":   "private-tmp",
		"on an unlisted mount": "CENTRE_PREPARE=mkdir /shared/other; echo mount = /shared/other >/etc/treecache/site.conf",
	} {
		t.Run(name, func(t *testing.T) {
			c := inCentre(t, `batch -N4 <<'JOB'
#!/bin/sh
treecache run -q --in-place /shared/storage/env -- srun sh -c '[ $TREECACHE_PREFIX != /treecache ] && /shared/storage/env/show'
JOB`, "treecache", quirk)
			assert.Equal(t, everyNode, c.lines())
			assert.Equal(t, 1, c.counts(t).Files["env/data"])
		})
	}
}

func TestRanksStartInADirectoryThatSlurmCannotEnter(t *testing.T) {
	ownCores(t, 8)
	onBothSlurms(t, func(t *testing.T, release string) {
		c := inCentre(t, `batch -N2 <<'JOB'
#!/bin/bash -e
eval "$(treecache start -q --in-place /shared/storage/env)"
for dir in /treecache/shared/storage/env /shared/storage/env; do
	(cd $dir; treecache run -- srun cat data; treecache run -- srun ./show; treecache run -- srun --chdir .. cat env/data)
	treecache run -- srun --chdir $dir cat data
	treecache run -- srun --chdir $dir {treecache-exec} cat data
done
treecache stop
cd /shared/storage/env
treecache run -q --in-place . -- mpirun -n 2 --map-by node sh -c 'cat data$SLURM_REMOTE_CWD'
treecache run -q --in-place . -- cat data
JOB`, "treecache", "work-on-storage", release)
		assert.Equal(t, append(slices.Repeat([]string{"cached"}, 19), "n1 cached", "n1 cached", "n2 cached", "n2 cached"), c.lines())
		assert.NotRegexp(t, "treecache|error", c.stderr)
		assert.Equal(t, 3, c.counts(t).Files["env/data"], "once for each cache")
	})
}

func TestANewRootReadsBeneathACoverOverStoragesMountPoint(t *testing.T) {
	ownCores(t, 8)
	for name, quirk := range map[string]string{"plain": "", "with a namespace for each job": "job-container"} {
		t.Run(name, func(t *testing.T) {
			c := inCentre(t, `mkdir backing/far; echo unread >backing/far/f
(await test -e begun; kill -KILL $(pgrep --ns "$(cat /run/cluster/n1.pid)" --nslist uts --full 'cache-[p]rocess'); touch killed) &
batch -N4 <<'JOB'
`+jobHelpers+`eval "$(treecache start -q --in-place /shared/storage)"
srun storage/env/show
touch begun; await test -e killed
srun -N1 -n1 -w n3 cat storage/far/f
treecache stop
JOB
wait $!`, "treecache", quirk)
			assert.Equal(t, append(slices.Clone(everyNode), "unread"), c.lines())
			assert.NotContains(t, c.stderr, "failed")
			assert.Equal(t, 1, c.counts(t).Files["env/data"])
		})
	}
}

func TestASavedSnapshotCoversItsTreeAtACentre(t *testing.T) {
	c := inCentre(t, mountWork+`as-user sh -ec 'mkdir work/sw; echo saved >work/sw/f
	treecache snapshot save work/sw --out work/sw.snap >&2; echo changed >work/sw/f'
batch -N2 <<'JOB'
#!/bin/sh -e
treecache run -q --snapshot work/sw.snap -- ssh n2 cat work/sw/f /treecache/shared/work/sw/f
ssh n2 cat work/sw/f /treecache/shared/work/sw/f
JOB`, "treecache")
	assert.Equal(t, "saved\nsaved\nchanged\nchanged\n", c.stdout)
}

func TestAKilledRunGivesBackThePrefixAndItsCovers(t *testing.T) {
	c := inCentre(t, mountWork+`batch -N2 <<'JOB'
`+jobHelpers+`mkdir work/in
treecache run -q --in-place work/in -- sh -c 'kill -KILL $PPID' || echo killed
await srun touch work/in/new 2>/dev/null
srun ls /treecache/shared/work/in
JOB`, "treecache")
	assert.Equal(t, "killed\nnew\nnew\n", c.stdout)
}

func TestAReportIsWrittenBeneathItsLaunchsOwnCover(t *testing.T) {
	c := inCentre(t, mountWork+`batch -N1 <<'JOB'
#!/bin/bash -e
mkdir work/in
treecache run -q --in-place work/in --report $PWD/work/in/report --record work/in/order -- ls work/in
ls disk/in
JOB`, "treecache")
	assert.Equal(t, "order\nreport\n", c.stdout)
}

func TestAJobThatARankSubmitsKeepsOnlyThePrefixesThatTheUserTyped(t *testing.T) {
	c := inCentre(t, mountWork+`batch -N1 <<'JOB'
#!/bin/bash -e
mkdir -p work/project/src; export PYTHONPATH=/shared/work/project/src:/treecache/shared/storage/env
treecache run -q --no-remember --software work/project -- srun perl -le 'print $ENV{PYTHONPATH}; exec qw(sbatch -Q -o later --wrap), "printenv PYTHONPATH"'
JOB
cat later`, "treecache")
	const paths = "/shared/work/project/src:/treecache/shared/storage/env\n"
	assert.Equal(t, "/treecache"+paths+paths, c.stdout)
}
