package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"kestrel.example/treecache/internal/site/rpc"
)

// These tests check that /treecache changes hands on all hosts or on none, and which cache a step joins.

// nodeFaults gives a centre's script cut, heal and pids.
const nodeFaults = `
cut() { for net in eth0 fast0; do ip link set $1-$net nomaster; done; }
heal() { for net in eth0 fast0; do ip link set $1-$net master $net; done; }
pids() { pgrep --ns "$(cat /run/cluster/$1.pid)" --nslist uts --full "$2"; }
`

func TestWorkThatBeganWithALaunchKeepsItsViewThoughNothingNamesThePrefix(t *testing.T) {
	for name, launch := range map[string]string{
		"a child with no variables": `treecache run -q -- bash -c 'env -i /bin/sh reader & await test -e begun'`,
		"a step beside the run": `treecache run -q -- bash -c 'touch launched; await test -e begun' & run=$!
srun -N1 -w n2 bash -c 'await test -e launched; . ./reader' & wait $run`,
	} {
		t.Run(name, func(t *testing.T) {
			c := inCentre(t, mountWork+`cat >reader <<'END'
before=$(ls /treecache/shared/work); touch begun
until [ -e go ]; do sleep 0.05; done
ln -s "$before then $(ls /treecache/shared/work | xargs)" seen
END
batch -N2 <<'JOB'
`+jobHelpers+"touch work/a\n"+launch+`
touch work/b go; await test -L seen; readlink seen
JOB`, "treecache")
			assert.Equal(t, "a then a\n", c.stdout)
			assert.Contains(t, c.stderr, "has a process that may use it")
		})
	}
}

func TestAScriptsPipelineAndMonitorsKeepNoView(t *testing.T) {
	c := inCentre(t, mountWork+`batch -N2 <<'JOB'
`+jobHelpers+`mkdir work/in
while sleep 0.05; do :; done & monitor=$!
export DATA=/treecache/shared/work/in
for word in first second; do
	echo $word >work/in/f
	treecache run -q --in-place work/in -- srun cat $DATA/f 2>&1 | tee log | uniq
done
eval "$(treecache start -q --in-place work/in)"
# A command that had DATA among its variables would count, whenever a look caught it. Every look sees the long pause.
for pause in 0.05 1000; do (unset DATA; while sleep $pause; do :; done) & monitor="$monitor $!"; done
(timeout 100 treecache stop; true) 2>&1 | tee log
echo third >work/in/f
cat $DATA/f
kill $monitor
JOB`, "treecache")
	assert.Equal(t, "first\nsecond\nthird\n", c.stdout)
}

func TestAHostThatIsSilentAsALaunchEndsKeepsTheViewOnAllHosts(t *testing.T) {
	c := inCentre(t, mountWork+nodeFaults+`
(await test -e begun; listener=$(pids n3 'site listener$'); kill -STOP $listener; touch paused; await test -e read; kill -CONT $listener) &
batch -N3 <<'JOB'
`+jobHelpers+`touch work/a
show() { srun sh -c 'echo $(ls /treecache/shared/work)' | uniq; }
treecache run -q -- bash -c 'ls {treecache}/shared/work; touch begun; await test -e paused'
touch work/b; show; touch read
await test ! -e /run/treecache/job/user/tenancy
show
JOB
wait $!`, "treecache")
	assert.Equal(t, "a\na\na b\n", c.stdout)
	assert.Contains(t, c.stderr, "keeps its view on all hosts, since n3 does not answer")
}

func TestAStartedCacheKeepsThePrefixThoughItsListenerIsKilled(t *testing.T) {
	c := inCentre(t, mountWork+nodeFaults+`
(await test -e begun; kill -KILL $(pids n1 'site listener$'); sleep 2; await pids n1 'site listener$' >/dev/null; touch killed) &
batch -N1 <<'JOB'
`+jobHelpers+`touch work/a
eval "$(treecache start -q)"
echo $(ls /treecache/shared/work)
touch begun work/b; await test -e killed
echo $(ls /treecache/shared/work)
treecache stop
echo $(ls /treecache/shared/work)
JOB
wait $!`, "treecache")
	assert.Equal(t, "a\na\na b\n", c.stdout)
}

func TestAHostWhoseAgentWasKilledGivesThePrefixBackWithTheOthers(t *testing.T) {
	c := inCentre(t, nodeFaults+`
(await test -e begun; kill -KILL $(pids n3 'treecache [a]gent'); touch killed) &
batch -N3 <<'JOB'
`+jobHelpers+`treecache run -q -- srun -N2 -w n1,n2 bash -c 'touch begun; await test -e killed'
srun cat /treecache/shared/storage/env/data
JOB
wait $!`, "treecache")
	assert.Equal(t, "cached\ncached\ncached\n", c.stdout)
}

// The script stands in for the listener, to make a hold last.
func TestAHoldKeepsCallersOfThePrefixAndItsCoversWaitingUntilItEnds(t *testing.T) {
	ownCores(t, 8)
	for name, quirk := range map[string]string{"plain": "", "with a namespace for each job": "job-container"} {
		t.Run(name, func(t *testing.T) {
			c := inCentre(t, mountWork+fmt.Sprintf(`batch -N1 <<'JOB'
`+jobHelpers+`mkdir work/a work/b; ln -s old work/a/link; echo old | tee work/a/f >work/b/f
door() { python3 -c 'import socket, sys
s = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET); s.connect("%s")
s.send(bytes([int(sys.argv[1])]) + sys.argv[2].encode()); sys.exit(s.recv(999)[1:].decode() or 0)' $1 $TREECACHE_DIR/0; }
eval "$(treecache start -q --in-place work/a --in-place work/b)"
cat work/?/f >/dev/null; echo new | tee disk/a/f >disk/b/f
door %d
for file in work/a/f work/b/f /treecache/shared/work/a/f; do cat $file & done
readlink work/a/link &
sleep 1; echo held
door %d
wait; treecache stop; cat work/?/f
JOB`, rpc.Path, rpc.KindHold, rpc.KindResume), "treecache", quirk)
			assert.Equal(t, "held\nold\nold\nold\nold\nnew\nnew\n", c.stdout)
		})
	}
}

func TestNeitherPlanningNorTheSearchForTreecacheCostsALaunchThePrefix(t *testing.T) {
	c := inCentre(t, mountWork+`batch -N2 <<'JOB'
#!/bin/bash -e
mkdir -p work/env/{bin,conda-meta}; cp /bin/echo work/env/bin/python
printf '#!/treecache/shared/work/env/bin/python\n' >work/env/bin/tool; chmod +x work/env/bin/tool
ln -s /treecache/shared/work/env/bin/python link
treecache run -q -- srun -N1 work/env/bin/tool
treecache run -q -- srun -N1 ./link linked
PATH=/treecache/shared/work/env/bin:$PATH
treecache run -q -- srun -N1 python {treecache}
JOB`, "treecache")
	assert.Equal(t, "/treecache/shared/work/env/bin/tool\nlinked\n/treecache\n", c.stdout)
	assert.NotContains(t, c.stderr, "prefix is not")
}

func TestALaunchThatLacksThePrefixMovesItsRanksPathsToItsOwn(t *testing.T) {
	c := inCentre(t, mountWork+`batch -N2 <<'JOB'
#!/bin/bash -e
python3 -m venv --without-pip work/env
tool=/treecache/shared/work/env/bin/tool package=$(echo work/env/lib/*/site-packages)/package.py
printf '#!/treecache/shared/work/env/bin/python\nimport package, os\nprint(package.version, open(os.environ["DATA"]).read().strip())\n' >work/env/bin/tool
chmod +x work/env/bin/tool
export DATA=/treecache/shared/work/data
echo version=1 >$package; echo old >work/data
$tool
echo version=22 >$package; echo new >work/data
treecache run -q -- srun $tool
cd /treecache/shared/work; treecache run -q -- cat data
JOB`, "treecache")
	assert.Equal(t, "1 old\n22 new\n22 new\nnew\n", c.stdout)
}

func TestARunThatCameBySSHJoinsTheLaunchThatHasThePrefix(t *testing.T) {
	c := inCentre(t, mountWork+`batch -N2 <<'JOB'
#!/bin/bash -e
touch work/a
eval "$(treecache start -q)"
ls /treecache/shared/work; touch work/b
ssh n2 treecache run -q -- ls {treecache}/shared/work
treecache stop
JOB`, "treecache")
	assert.Equal(t, "a\na\n", c.stdout)
}

func TestAStepStartsNoSecondCacheInPlaceOfOneThatWasNotStopped(t *testing.T) {
	for name, fault := range map[string]string{
		"killed and swept": `pid=$(head -n 1 $TREECACHE_DIR-launcher/owner); kill -KILL $pid; await test ! -e /proc/$pid/fd/2
(unset ${!TREECACHE_*} ${!SLURM_*}; treecache run -q -- true)`,
		"cleaned away": `rm -r $TREECACHE_DIR-launcher`,
	} {
		t.Run(name, func(t *testing.T) {
			c := inCentre(t, `cat >job <<'JOB'
`+jobHelpers+`eval "$(treecache start -q)"
`+fault+`
treecache run -q -- srun echo second || echo refused
treecache stop || echo failed
treecache run -q -- srun echo new
JOB
on n1 as-user salloc -Q --exclusive -w n1 bash -e job; await idle; await clean`)
			assert.Equal(t, "refused\nfailed\nnew\n", c.stdout)
		})
	}
}

func TestAHostThatCannotServeASnapshotInPlaceGivesNoRankLiveStorage(t *testing.T) {
	c := inCentre(t, mountWork+`as-user sh -ec 'mkdir work/sw; echo saved >work/sw/f; echo "cat /shared/work/sw/f" >show
	treecache snapshot save work/sw --out work/sw.snap >&2; echo changed >work/sw/f'
on n3 mount --bind /dev/null /usr/bin/nsenter
batch -N3 --wrap 'treecache run -q --snapshot work/sw.snap --in-place work/sw -- srun --kill-on-bad-exit=0 sh show || echo failed'`)
	assert.Regexp(t, "^(saved\nsaved\n)?failed\n$", c.stdout, "the launch is refused, unless n3 is slow to say why")
	assert.Regexp(t, "n3 was up without its cache .* cannot be served in place", c.stderr)
}

func TestACoverDoesNotHideAnotherLaunchsDirectoryInPlace(t *testing.T) {
	c := inCentre(t, mountWork+`batch -N2 <<'JOB'
`+jobHelpers+`mkdir -p work/all/part; touch work/all/part/a; echo n1 >hosts
treecache run -q --hosts hosts --in-place work/all/part -- {treecache-exec} bash -c 'ls work/all/part; touch begun; await test -e covered; echo $(ls work/all/part); touch seen' &
await test -e begun; touch work/all/part/b
treecache run -q --in-place work/all -- {treecache-exec} bash -c 'touch covered; await test -e seen; echo $(ls work/all/part)'
wait $!
JOB`, "treecache")
	assert.Equal(t, "a\na\na b\n", c.stdout)
}

func TestALinkThatNamesThePrefixLeadsToEachLaunchsOwnView(t *testing.T) {
	c := inCentre(t, mountWork+`batch -N1 <<'JOB'
#!/bin/bash -e
echo old >work/f; ln -s /treecache/shared/work/f work/link
cat work/link; echo new >work/f
treecache run -q -- cat {treecache}/shared/work/link
JOB`, "treecache")
	assert.Equal(t, "old\nnew\n", c.stdout)
}

func TestAJobKeepsThePrefixForItsLaunchesThoughTheCentreIsUpgraded(t *testing.T) {
	c := inCentre(t, mountWork+`sed 's/the cache goes on/the cache GOES on/' /usr/bin/treecache >next; chmod +x next
(await test -e begun; for node in n1 n2; do on $node mount --bind /shared/next /usr/bin/treecache; done; touch upgraded) &
batch -N2 <<'JOB'
`+jobHelpers+`PATH=/usr/bin:/bin
treecache run -q -- true; touch begun; await test -e upgraded
for file in a b; do
	touch work/$file
	treecache run -q -- srun sh -c 'echo $TREECACHE_PREFIX $(ls $TREECACHE_PREFIX/shared/work)' | uniq
done
eval "$(treecache start -q)"; treecache run -q -- printenv TREECACHE_PREFIX; treecache stop
JOB
wait $!`, "treecache")
	assert.Equal(t, "/treecache a\n/treecache a b\n/treecache\n", c.stdout)
}

func TestACoverIsSeenOutsideTheJobsOwnNamespace(t *testing.T) {
	ownCores(t, 8)
	for name, setting := range map[string]string{"private": "", "shared": "Shared=true"} {
		t.Run(name, func(t *testing.T) {
			c := inCentre(t, mountWork+`batch -N2 <<'JOB'
#!/bin/bash -e
mkdir work/in; echo old >work/in/f
treecache run -q --in-place work/in -- sh -c 'cat work/in/f; echo new >disk/in/f; ssh n2 "cat /shared/work/in/f; touch /shared/work/in/g || echo refused"'
ssh n2 cat /shared/work/in/f; srun -N1 -w n2 cat work/in/f
treecache start -q --in-place work/in >/dev/null
JOB`, "treecache", "job-container", "CENTRE_CONTAINER="+setting)
			assert.Equal(t, "old\nold\nrefused\nnew\nnew\n", c.stdout)
		})
	}
}

// A host that answers its first poll late is polled again, by when it may have given the prefix back.
// The script stands in for the launcher and the listener, and polls without a pause until the agent has ended.
func TestAPrefixThatWasGivenBackIsNotReportedAsALostMount(t *testing.T) {
	c := inCentre(t, fmt.Sprintf(`batch -N1 <<'JOB'
#!/bin/bash -e
eval "$(treecache start --quiet --in-place /shared/storage/env)"
python3 - <<'LAUNCHER'
import contextlib, itertools, json, os, socket
home = os.environ["TREECACHE_DIR"]
def call(path, kind=socket.SOCK_STREAM):
    s = socket.socket(socket.AF_UNIX, kind)
    s.connect(path)
    return s
agent = call(home + "/rejoin.socket")
states = (json.loads(line.split(" ", 3)[3]) for line in agent.makefile() if line.split()[1] == "state")
barriers = itertools.count(1)
def poll():
    barrier = next(barriers)
    agent.send(b'+{"Barrier":%%d}\n' %% barrier)
    return "lost" if next(s for s in states if s.get("Barrier") == barrier).get("MountLost") else "sound"
print(poll())
door = call("%s", socket.SOCK_SEQPACKET)
door.send(bytes([%d]) + (home + "/0").encode())
door.recv(999)
answers = {poll()}
with call("%s/" + os.path.basename(home) + ".socket"), contextlib.suppress(OSError, StopIteration):
    while True: answers.add(poll())
print(*answers)
LAUNCHER
echo covers: $(grep -c /shared/storage/env /proc/mounts)
treecache stop || true # which finds the agent gone
JOB`, rpc.Path, rpc.KindHold, rpc.UserDir), "treecache")
	assert.Equal(t, "sound\nsound\ncovers: 0\n", c.stdout)
}
