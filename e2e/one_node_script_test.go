package e2e

import (
	"strings"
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

func TestWhereStepsHaveTheirOwnMountsAScriptIsRefusedAndOneProcessIsNot(t *testing.T) {
	c := inCentre(t, `for nodes in 1 2; do batch --nodes=$nodes <<'END'
#!/bin/sh
(eval "$(treecache start -q)"; echo went on); echo $?
treecache run -q -- sh -c 'echo script'; echo $?
treecache run -q -- cat {treecache}/shared/storage/env/data
grep fuse.treecache /proc/self/mounts || true
END
done`, "private-tmp")
	assert.Equal(t, strings.Repeat("1\n1\ncached\n", 2), c.stdout)
	assert.Equal(t, 4, strings.Count(c.stderr, "instead of starting it for the whole script, put `treecache run --` directly before each srun"))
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
(eval "$(treecache start -q)"; echo went on) || echo refused
END`, "private-tmp", "work-on-storage")
	assert.Equal(t, "program\nrefused\n", c.stdout)
}
