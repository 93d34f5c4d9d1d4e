package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestTheScriptOfOneNodeIsServedWithItsOwnGroupAndMounts(t *testing.T) {
	c := inCentre(t, `install -d -o scientist source mine fs; echo own >source/data; bindfs source fs
batch --nodes=1 <<'END'
#!/bin/sh
sg project -c 'treecache run -q -- cat {treecache}/shared/fs/data'
bindfs --no-allow-other source mine
treecache run -q -- cat {treecache}/shared/mine/data
fusermount -uz mine
END`, "private-tmp")
	assert.Equal(t, "own\nown\n", c.stdout)
}

func TestAScriptSeesTheCacheThatItStartsInAnotherMountNamespace(t *testing.T) {
	c := inCentre(t, `for nodes in 1 2; do batch --nodes=$nodes <<'END'
#!/bin/sh -e
eval "$(treecache start -q)"
cat $TREECACHE_PREFIX/shared/storage/env/data || true
treecache stop
grep fuse.treecache /proc/self/mounts || true
END
done`, "private-tmp")
	assert.Equal(t, "cached\ncached\n", c.stdout)
}

func TestTheScriptOfOneNodeCanStartACacheAsItsJobEnds(t *testing.T) {
	c := inCentre(t, `(await test -e begun; scancel --user=scientist) &
batch --nodes=1 <<'END'
#!/bin/bash
trap 'treecache run -q -- cat {treecache}/shared/storage/env/data; exit' TERM
touch begun
while :; do sleep 0.1 & wait; done
END`, "work-on-storage")
	assert.Equal(t, "cached\n", c.stdout)
}

func TestTheScriptOfOneNodeIsServedFromAMountThatStepsLack(t *testing.T) {
	c := inCentre(t, `mkdir image mnt; touch image/program
(await test -s script; nsenter --target "$(<script)" --mount sh -c 'mount --make-rslave / && mount --bind /shared/image /shared/mnt'; touch mounted) &
batch --nodes=1 <<'END'
#!/bin/bash
echo $$ >script
until [ -e mounted ]; do sleep 0.05; done
treecache run -q -- ls {treecache}/shared/mnt
eval "$(treecache start -q)"
squeue --steps --noheader --format=%j | grep -x treecache | uniq
treecache stop
END`, "private-tmp", "work-on-storage")
	assert.Equal(t, "program\ntreecache\n", c.stdout)
}
