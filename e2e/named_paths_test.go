package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestARelativePathAfterTheMarkIsRefusedInVariablesAndSteps(t *testing.T) {
	c := inCentre(t, `as-user bash -c 'DATA={treecache}data treecache run -q -- echo ran
eval "$(treecache start -q)"
DATA={treecache}data treecache run -- echo ran; treecache run -- echo {treecache}data
treecache stop'`)
	assert.Empty(t, c.stdout)
	assert.Equal(t, 3, strings.Count(c.stderr, "needs an absolute path"))
}

func TestEachProgramOfALineHasItsEnvironmentCached(t *testing.T) {
	c := inCentre(t, `for name in learner actor; do mkdir -p backing/$name/conda-meta; install -D /bin/true backing/$name/bin/python; done
as-user treecache run --dry-run -- mpirun -n 1 storage/learner/bin/python : -n 3 storage/actor/bin/python`)
	assert.Contains(t, c.stdout, `cached: "/shared/storage/learner" "/shared/storage/actor"`)
}
