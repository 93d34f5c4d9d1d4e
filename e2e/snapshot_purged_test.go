package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestAJobsLineStillWorksOnceItsSavedTreeIsPurged(t *testing.T) {
	c := inCentre(t, `install -d -o scientist lab lab/env lab/env/bin lab/env/data; install /bin/cat lab/env/bin/show; echo 42 >lab/env/data/f; sleep 1
as-user treecache snapshot save lab/env --out lab/env.snap >&2
rm -r lab/env/*; sleep 1
as-user env PATH=/shared/lab/env/bin:$PATH treecache run --snapshot lab/env.snap -- show /shared/lab/env/data/f || echo no program
as-user treecache run --snapshot lab/env.snap --path lab/env/data -- cat {treecache}/shared/lab/env/data/f || echo no path
as-user treecache run --snapshot lab/env.snap --preload lab/env/data -- cat {treecache}/shared/lab/env/data/f || echo no preload
as-user treecache run --snapshot lab/env.snap --path lab/other -- true || echo refused
as-user treecache run --snapshot lab/env.snap --path lab/env/dtaa -- true || echo refused
as-user env PATH=/shared/lab/env/bin:$PATH treecache run --snapshot lab/env.snap -- no-such-program || echo $?`)
	assert.Equal(t, "42\n42\n42\nrefused\nrefused\n127\n", c.stdout)
}

func TestASaveByTheSitesPrefixHoldsStoragesOwnPath(t *testing.T) {
	c := inCentre(t, `install -d -o scientist lab; sleep 1
as-user treecache snapshot save /treecache/shared/storage/env --out lab/env.snap`, "treecache")
	assert.Contains(t, c.stdout, `saved "/shared/storage/env"`)
}
