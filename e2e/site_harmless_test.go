package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestFaultyInstallationFailsOnlyAUseOfThePrefix(t *testing.T) {
	c := inCentre(t, helperSetUp+`
try() {
	as-user srun --nodes=2 true
	as-user srun --exclusive --nodes=2 true
	as-user sbatch --quiet --exclusive --output=out --wrap "cat $data; echo returned"
	await idle
	grep -oE 'returned|gives no cache.*' out | sed 's/ \*\*\*//'
}
mv /etc/treecache/secret{,.kept}; try
mv /etc/treecache/secret{.kept,}
mv /etc/treecache/site.conf{,.kept}; try
mv /etc/treecache/site.conf{.kept,}
sed -i '/libexec.treecache\|PrologFlags/d' /etc/slurm/slurm.conf; try
sinfo --noheader --format='%D %T'`, "treecache", "shared-nodes")
	assert.Equal(t, `gives no cache: /etc/treecache/secret: no such file or directory
gives no cache: open /etc/treecache/site.conf: no such file or directory
gives no cache: /etc/slurm/slurm.conf lacks PrologFlags=Contain
4 idle
`, c.stdout)
}

func TestNoCoverHidesWhatSlurmNeeds(t *testing.T) {
	c := inCentre(t, helperSetUp+`
mkdir fs/{commands,other}
cp -L /usr/bin/squeue fs/commands
on n1 sh -c 'mount -t tmpfs -o mode=755 none /usr/local/bin; ln -s /shared/fs/commands/squeue /usr/local/bin'
batch --nodelist=n1 <<'JOB'
#!/bin/bash
for dir in hooks commands other; do
	treecache run --quiet --in-place /shared/fs/$dir -- {treecache-exec} sh -c "echo $dir \$(grep -c ' /shared/fs/$dir ' /proc/$$/mounts)"
done
JOB
await clean`, "treecache", `CENTRE_PREPARE=mkdir -p fs disk/hooks; cp /usr/libexec/treecache/epilog disk/hooks; bindfs disk fs
sed -i s,^Epilog=.*,Epilog=/shared/fs/hooks/epilog, /etc/slurm/slurm.conf`)
	assert.Equal(t, "hooks 0\ncommands 0\nother 1\n", c.stdout, "the covers that root would meet")
}

func TestJobThatCoversTheRecordsLeavesItsOwn(t *testing.T) {
	c := inCentre(t, helperSetUp+`
mkdir -m 3777 backing/records fs; bindfs backing fs
for node in n1 n2 n3 n4; do
	as-user sbatch --quiet --nodelist=$node --output=$node.out --wrap 'treecache start --quiet --in-place /shared/fs >/dev/null'
done
await idle; await clean
cat n?.out; ls backing/records | wc -l`, "treecache", "linuxproc", "CENTRE_SITE=records = /shared/fs/records")
	assert.Equal(t, "4\n", c.stdout)
}

// containerPlugin does what pyxis does, at the same point: it changes a task's root before Slurm runs any TaskProlog.
const containerPlugin = `CENTRE_PREPARE=gcc -shared -fPIC -I"${CENTRE_SLURM:-/usr}/include" -o container.so -xc - <<'END'
#define _GNU_SOURCE
#include <sched.h>
#include <stdint.h>
#include <unistd.h>
#include <slurm/spank.h>
SPANK_PLUGIN(container, 1);
int slurm_spank_task_init(spank_t spank, int argc, char **argv)
{
	char image[256];
	if (spank_getenv(spank, "IMAGE", image, sizeof image) != ESPANK_SUCCESS)
		return 0;
	return unshare(CLONE_NEWUSER) || chroot(image) || chdir("/") ? -1 : 0;
}
END
echo required /shared/container.so >>/etc/slurm/plugstack.conf`

// shortCredentials shortens the wait of a step that is refused with no TaskProlog.
const shortCredentials = "CENTRE_CONF=AuthInfo=cred_expire=20"

func TestPackagedHooksRunContainersAndFailStepsThatFallToTmp(t *testing.T) {
	onBothSlurms(t, func(t *testing.T, release string) {
		c := inCentre(t, `
cat >bin/try <<'END'
#!/bin/bash
said=$("${@:2}" 2>&1)
echo "$1: $(($? != 0)) $(grep -c '^treecache: a task cannot start in' <<<"$said")"
END
chmod +x bin/try
dir=/treecache/shared/storage/env
as-user try container env IMAGE=/shared/bin srun /treecache --version
as-user try "shared node" srun --chdir=$dir true
as-user try "leaves the cache" env --chdir=$dir srun --exclusive --chdir=/tmp true
as-user sbatch --quiet --output=out --exclusive --nodes=2 --ntasks=2 <<JOB
#!/bin/bash
treecache start --quiet --in-place /shared/storage/env >/dev/null
try "own prolog" srun --prolog=/bin/true --chdir=$dir true
try cover env --chdir=storage/env srun -N1 -n1 --relative=0 touch /shared/ran >cover &
try long srun -N1 -n1 --relative=1 --chdir=$dir sleep 1000
wait; cat cover
try next srun true
JOB
as-user try alone srun --exclusive --chdir=$dir touch /shared/ran >alone & alone=$!
as-user try salloc salloc -Q --exclusive srun --chdir=$dir touch /shared/ran >salloc
wait $alone; await idle; await clean
cat alone salloc out
[ ! -e ran ]
sinfo --noheader --format='%D %T'`, "treecache", "shared-nodes", "work-on-storage", containerPlugin, shortCredentials, release)
		assert.Equal(t, `container: 0 0
shared node: 0 0
leaves the cache: 0 0
alone: 1 1
salloc: 1 1
own prolog: 1 1
long: 1 1
cover: 1 1
next: 0 0
4 idle
`, c.stdout)
	})
}

func TestAScriptThatWouldFallToTmpFailsWithAStatus(t *testing.T) {
	onBothSlurms(t, func(t *testing.T, release string) {
		c := inCentre(t, `
submit() { as-user sbatch --quiet --wait --chdir=/treecache/shared "$@" --wrap 'touch /shared/ran' || echo failed; }
submit --array=1-2 --output=/shared/script-%a >array & array=$!
submit --nodes=2 --no-requeue --output=/shared/script-wide
wait $array; await idle; await clean
cat array; grep -c '^treecache: a task cannot start in "/treecache/shared"' script-*
[ ! -e ran ]
sinfo --noheader --format='%D %T'`, "treecache", shortCredentials, release)
		assert.Equal(t, "failed\nfailed\nscript-1:1\nscript-2:1\nscript-wide:1\n4 idle\n", c.stdout)
	})
}

func TestAScriptRunsThoughItsNodeCannotLookUpItsUser(t *testing.T) {
	c := inCentre(t, `grep -v scientist /etc/passwd >passwd; on n1 mount --bind /shared/passwd /etc/passwd
as-user sbatch --quiet --wait -w n1 --output=out --wrap 'echo ran'
cat out; await idle; await clean`, "treecache")
	assert.Equal(t, "ran\n", c.stdout)
}

func TestNoWritePassesTheViewByALinkOrBesideAnOpenFile(t *testing.T) {
	c := inCentre(t, helperSetUp+`
try() { echo "$1: $(as-user touch /treecache/$1/new 2>&1 | sed 's/.*: //')"; }
for link in scratch relative chain; do await test -L /treecache/$link; done # the service began before they were made
try scratch; try relative; try chain
view=$(</run/cluster/login.view.pid)
stopped() { ! ps -Lo state= -p $view | grep -qv T; }
kill -STOP $view; await stopped
mount --mkdir -t tmpfs none busy
exec 8>/treecache/shared/busy/log
kill -CONT $view
mount --mkdir -t tmpfs none later
await grep -q ' /treecache/shared/later tmpfs ro' /proc/mounts
try shared/later
exec 8>&-
await grep -q ' /treecache/shared/busy tmpfs ro' /proc/mounts`, "treecache",
		"CENTRE_PREPARE=mkdir -m 777 scratch /links; ln -s /shared/scratch /scratch; ln -s shared/scratch /relative; ln -s ../scratch /links; ln -s /links/scratch /chain")
	const refused = ": Read-only file system\n"
	assert.Equal(t, "scratch"+refused+"relative"+refused+"chain"+refused+"shared/later"+refused, c.stdout)
}

func TestOnlyWholeNodesGetACacheInAPartitionThatStaffHaveOpened(t *testing.T) {
	onBothSlurms(t, func(t *testing.T, release string) {
		c := inCentre(t, `scontrol update PartitionName=main OverSubscribe=NO
try() { as-user srun --ntasks=1 "$@" sh -c '[ -e /run/treecache/job/job.json ] && echo cache || echo storage'; await idle; await clean; }
try --quiet; try --exclusive; try --cpus-per-task=2 --oversubscribe
scontrol update PartitionName=main OverSubscribe=FORCE:2
try --cpus-per-task=2`, "treecache", release)
		assert.Equal(t, "storage\ncache\ncache\nstorage\n", c.stdout)
	})
}
