package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestAFirstUseThatOnlyOpensAPathGetsTheCache(t *testing.T) {
	c := inCentre(t, `cat >look.py <<'END'
import ctypes, os, struct, sys
if sys.argv[1] == "openat":
    top = os.open("/treecache/shared", os.O_PATH)
else:
    top = ctypes.CDLL(None).syscall(437, 0, b"/treecache/shared", struct.pack("3Q", os.O_PATH, 0, 0), ctypes.c_size_t(24))
os.fstat(top)
print(os.stat("storage/env/data", dir_fd=top).st_size)
END
for call in openat openat2; do as-user srun /usr/bin/python3 -I look.py $call || echo failed; done
await idle; await clean`, "treecache")
	assert.Equal(t, "7\n7\n", c.stdout)
}

func TestAJobWithItsOwnProcessIDsGetsACache(t *testing.T) {
	c := inCentre(t, `cat >bin/job <<'END'
#!/bin/bash
unshare --mount --propagation slave --pid --mount-proc --fork sleep infinity 2>/dev/null &
until first=$(pgrep --exact --parent $! sleep); do sleep 0.05; done
/usr/bin/treecache site prolog --job 77 --uid 4242 --gid 4242 --hosts n1 --host n1 --cancel /bin/true --mount-namespace /proc/$first/ns/mnt
echo n1 >nodes
inside() { nsenter --target $first --mount --pid as-user PBS_JOBID=77 PBS_NODEFILE=/shared/nodes "$@"; }
inside treecache run --quiet --in-place /shared/storage/env -- cat /shared/storage/env/data
inside treecache doctor | grep 'service is not running'
inside cat /treecache/shared/storage/env/data /proc/1/comm
/usr/bin/treecache site epilog --job 77
kill -KILL $first
END
on n1 bash bin/job; await clean`, "treecache")
	assert.Equal(t, "cached\ncached\nsleep\n", c.stdout)
}

func TestAJobIsToldThatSlurmCannotOpenItsInput(t *testing.T) {
	c := inCentre(t, `as-user sbatch --quiet --wait --input=/treecache/shared/storage/env/data --output=/shared/said --wrap cat || echo failed
cut -d, -f1 said || true
as-user srun --input=/treecache/shared/storage/env/data%t cat 2>said.step || echo failed
grep ^treecache: said.step | cut -d, -f1 || true
as-user srun --input=/treecache/shared/storage/env/data cat
await idle; await clean`, "treecache", shortCredentials)
	assert.Equal(t, `failed
treecache: Slurm cannot open "/treecache/shared/storage/env/data" as standard input
failed
treecache: Slurm cannot open "/treecache/shared/storage/env/data%t" as standard input
treecache: srun ends in 23 s
cached
`, c.stdout)
}

func TestAFirstUseGetsNoInventedNameOrKind(t *testing.T) {
	c := inCentre(t, `batch --wrap 'realpath -e /treecache/nope || stat --cached=always /treecache/nope || echo missing; readlink /treecache/scratch'`,
		"treecache", "CENTRE_PREPARE=ln -s shared/storage /scratch")
	assert.Equal(t, "missing\nshared/storage\n", c.stdout)
}

// The test centre's machines share their top directory, so this gives one of them a copy.
func withItsOwnTop(node string) string { return "CENTRE_PREPARE=on " + node + " " + copyTop }

const copyTop = `sh -ec 'mount --make-private /; mount --make-private /tmp; mount --mkdir -t tmpfs -o mode=755 --make-unbindable none /tmp/top
for d in /*; do if [ -L $d ] || [ $d = /etc ]; then cp -a $d /tmp/top; else mount --mkdir --rbind $d /tmp/top$d; fi; done
cd /tmp/top; mkdir old; pivot_root . old; mount --make-rprivate /old; umount --lazy /old; mount --make-shared /'`

func TestANodeThatLacksATopNameAgreesWithTheOthers(t *testing.T) {
	c := inCentre(t, `mkdir /unlisted disk; touch disk/input
for node in n1 n2 n3; do on $node bindfs /shared/disk /unlisted; done
cat >job <<'JOB'
#!/bin/sh
for node in n4 n1 n4; do ssh $node 'test -e /treecache/unlisted/input; echo $?'; done
JOB
batch -N4 job`, "treecache", withItsOwnTop("n4"))
	assert.Equal(t, "0\n0\n0\n", c.stdout)
}

func TestStorageThatTheFirstNodeLacksIsNotMissingOnANodeThatHasIt(t *testing.T) {
	c := inCentre(t, `mkdir -p /far/data /bare disk; touch disk/input; on n1 mkdir /bare
for point in /far/data /bare; do on n2 bindfs /shared/disk $point; done
cat >job <<'JOB'
#!/bin/sh
cat /treecache/shared/storage/env/data
ssh n2 "ls /treecache | grep -x shared; cat /treecache/nope /treecache/shared/storage/nope $* 2>&1 | sed 's/.*: //'"
JOB
batch -N2 job
for point in /far/data /bare; do
	as-user sbatch --quiet --wait -N2 -w n1,n2 --output=out job /treecache$point/input || echo failed
	cat out >&2
done`, "treecache", withItsOwnTop("n1"))
	assert.Equal(t, "cached\nshared\n"+strings.Repeat("No such file or directory\n", 2)+"failed\nfailed\n", c.stdout)
	assert.Contains(t, c.stderr, `the storage of "/far/data" was not mounted when and where the job was planned`)
	assert.Contains(t, c.stderr, `a rank could not read "/bare/input"`)
}

func TestAListingNamesStorageThatTheFirstNodeLacks(t *testing.T) {
	c := inCentre(t, `mkdir /data disk; touch disk/input; ln -s data /link; on n2 bindfs /shared/disk /data
cat >job <<'JOB'
#!/bin/sh
cat /treecache/shared/storage/env/data
ssh n2 "$1"
JOB
batch -N2 job 'ls /treecache | grep -x -e data -e link -e shared'
as-user sbatch --quiet --wait -N2 -w n1,n2 --output=out job 'echo /treecache/d*/input' || echo failed
cat out >&2`, "treecache", withItsOwnTop("n1"))
	assert.Equal(t, "cached\ndata\nlink\nshared\nfailed\n", c.stdout)
	assert.Contains(t, c.stderr, `the storage of "/data" was not mounted when and where the job was planned`)
}

func TestRefusedStorageThatTheFirstNodeLacksDoesNotLookEmpty(t *testing.T) {
	c := inCentre(t, `mkdir /data disk fs backing/nested; touch disk/input; bindfs backing fs
for point in /data /shared/fs/nested; do on n2 bindfs -o subtype=sshfs /shared/disk $point; done
cat >job <<'JOB'
#!/bin/sh
cat /treecache/shared/storage/env/data
ssh n2 "echo /treecache$1"
JOB
for pattern in '/data/*' '/d*/input' '/shared/fs/nested/*'; do
	as-user sbatch --quiet --wait -N2 -w n1,n2 --output=out job "$pattern" || echo failed
	grep -c 'a rank could not read' out || true
done
await idle; await clean`, "treecache")
	assert.Equal(t, strings.Repeat("failed\n1\n", 3), c.stdout)
}

func TestAHeterogeneousJobIsRefusedTheAutomaticCache(t *testing.T) {
	onBothSlurms(t, func(t *testing.T, release string) {
		// Only the backfill scheduler starts such jobs.
		c := inCentre(t, `batch -N1 : -N1 <<'JOB'
#!/bin/sh
srun --het-group=0,1 echo unused
treecache run -q -- srun --het-group=0,1 cat {treecache}/shared/storage/env/data
srun --het-group=1 cat /treecache/shared/storage/env/data
echo went on
JOB`, "treecache", "CENTRE_PREPARE=sed -i '/^SchedulerParameters=/s/$/,bf_interval=1/' /etc/slurm/slurm.conf", release)
		assert.Equal(t, "unused\nunused\ncached\ncached\n", c.stdout)
		assert.Regexp(t, "treecache: .*heterogeneous job.*write `treecache run -- srun", c.stderr)
	})
}
