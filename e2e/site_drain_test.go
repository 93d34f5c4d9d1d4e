package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestMountAtAVeryLongPathDrainsNoNode(t *testing.T) {
	c := inCentre(t, helperSetUp+`
on n1 as-user bash -ec 'cd /tmp; mkdir -p a/m; bindfs --no-allow-other /shared/backing a/m
	for _ in {1..300}; do mkdir b; mv a b/$(printf %0250d 0); mv b a; done'
as-user srun --exclusive --nodelist=n1 cat storage/env/data
await idle
sinfo --noheader --format='%D %T'`, "treecache", "shared-nodes")
	assert.Equal(t, "cached\n4 idle\n", c.stdout)
}
