package e2e

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// ownProgram installs a uname on storage, which the system's own would silently replace.
const ownProgram = `mkdir -p backing/tool/bin
printf '#!/bin/sh\necho $(hostname) own $(cat /proc/self/uid_map)\n' >backing/tool/bin/uname
chmod +x backing/tool/bin/uname
`

func TestStepsWithTheirOwnMountNamespacesSeeTheCache(t *testing.T) {
	ownCores(t, 8)
	for _, tmp := range []string{"/dev/shm", "/tmp"} {
		t.Run(tmp[1:], func(t *testing.T) {
			c := inCentre(t, ownProgram+`batch --nodes=2 --ntasks-per-node=2 <<'END'
#!/bin/sh -e
run() { PATH={treecache}/shared/storage/tool/bin:$PATH treecache run --no-remember --tmp-dir `+tmp+` -- "$@"; }
run srun uname
run srun --chdir {treecache}/shared/storage/tool/bin ./uname
run {treecache-exec} uname
END`, "private-tmp")
			// The map shows that ranks are in no user namespace.
			assert.Equal(t, slices.Concat(slices.Repeat([]string{"n1 own 0 0 4294967295"}, 5), slices.Repeat([]string{"n2 own 0 0 4294967295"}, 4)), c.lines())
			assert.Equal(t, 3, c.counts(t).Files["tool/bin/uname"], "once for each launch")
		})
	}
}

func TestStepsWithTheirOwnMountNamespacesGetTheSoftwareThatIsNamed(t *testing.T) {
	ownCores(t, 4)
	c := inCentre(t, ownProgram+`batch --nodes=2 --ntasks-per-node=2 <<'END'
#!/bin/sh -e
PATH=/shared/storage/tool/bin:$PATH
run() { treecache run --no-remember --tmp-dir /tmp --in-place /shared/storage/tool -- "$@" | cut -d' ' -f1,2; }
run srun uname
run srun --chdir {treecache}/shared/storage/tool/bin ./uname
run {treecache-exec} uname
END`, "private-tmp")
	assert.Equal(t, slices.Concat(slices.Repeat([]string{"n1 own"}, 5), slices.Repeat([]string{"n2 own"}, 4)), c.lines())
	assert.Equal(t, 3, c.counts(t).Files["tool/bin/uname"], "once for each launch")
}

func TestARankThatCannotSeeItsMountNeverStarts(t *testing.T) {
	// Without new privileges, fusermount cannot mount in the step's namespace.
	c := inCentre(t, ownProgram+`batch --nodes=1 <<'END'
#!/bin/sh
PATH=/shared/storage/tool/bin:$PATH
treecache run --tmp-dir /dev/shm --in-place /shared/storage/tool -- srun setpriv --no-new-privs {treecache-exec} uname || echo refused
END`, "private-tmp")
	assert.Equal(t, []string{"refused"}, c.lines())
	assert.Contains(t, c.stderr, "this rank was not started, as it cannot see the cache")
}

func TestSignalsMeantForRanksDoNothingToTheCache(t *testing.T) {
	c := inCentre(t, `cat >rank.py <<'END'
import os, signal, sys, time
for s in signal.valid_signals() - {signal.SIGKILL, signal.SIGSTOP}:
    signal.signal(s, lambda *_: None)
open("started-" + os.uname().nodename, "w")
while not os.path.exists("go"):
    time.sleep(0.05)
os.execvp("uname", ["uname"])
END
`+ownProgram+`as-user sbatch --quiet --nodes=2 --output=out --error=errors <<'END'
#!/bin/sh
trap : QUIT USR1 USR2
PATH=/shared/storage/tool/bin:$PATH
treecache run --software /shared/storage/tool -- srun python3 rank.py
END
await test -e started-n1 -a -e started-n2
processes() { pgrep -f '^treecache (cache|front)-process|^/tmp/[^ ]*/treecache agent'; }
processes >before
for signal in $(seq 64 | grep -vxE '9|19|32|33'); do scancel --signal=$signal 1; done
scancel --full --signal=USR1 1
processes >after
touch go
await idle
cut -d' ' -f1,2 out; cat errors >&2`)
	assert.Equal(t, []string{"n1 own", "n2 own"}, c.lines())
	assert.Len(t, strings.Fields(c.file(t, "before")), 6)
	assert.Equal(t, c.file(t, "before"), c.file(t, "after"))
	assert.NotContains(t, c.stderr, "starting another")
}

func TestACacheInMemoryKeepsWithinTheLimitThatSlurmPolls(t *testing.T) {
	c := inCentre(t, `truncate -s 600M backing/env/big
batch --nodes=2 --mem=400 <<'END'
#!/bin/sh
treecache run --report report -- srun sh -c 'cat {treecache}/shared/storage/env/big | wc -c; sleep 3'
END`, "mem-polling")
	assert.Equal(t, []string{"629145600", "629145600"}, c.lines())
	assert.NotContains(t, c.stderr, "exceeded memory limit")
	assert.Contains(t, c.file(t, "report"), `"nodes_up": 2`)
}

func TestNodesWhoseNamesOnlySlurmResolvesFindEachOther(t *testing.T) {
	c := inCentre(t, `batch --nodes=4 <<'END'
#!/bin/sh
treecache run --start-timeout 30s -- srun sh -c 'echo $(hostname) $(cat {treecache}/shared/storage/env/data)'
END`, "node-addr")
	assert.Equal(t, everyNode, c.lines())
}
