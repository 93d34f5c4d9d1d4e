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
