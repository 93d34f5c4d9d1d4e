package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// A worker that the job starts by ssh, and a batch script that gained the prefix by eval, look like anybody's shell.
func TestAnErrorFailsTheJobThoughNothingMarksItsReaderAsARank(t *testing.T) {
	t.Parallel()
	top := writeTree(t, map[string]int{"deep/tool.py": 1})
	c := startCluster(t, 1, "--software", top)
	r := inShell(t, top, `echo >>$D/deep/tool.py; cat `+c.prefix(0)+`$D/deep/tool.py; echo $?`)
	assert.Equal(t, "1\n", r.stdout, "it gets the error, and is not killed")
	assertFailed(t, c.wait(t), top+"/deep/tool.py")
}

func TestAShellOutsideTheJobThatTakesPlainErrorsFailsNothing(t *testing.T) {
	t.Parallel()
	top := writeTree(t, map[string]int{"deep/tool.py": 1})
	c := startCluster(t, 1, "--software", top)
	assert.Equal(t, "1\n", inShell(t, top, `echo >>$D/deep/tool.py; TREECACHE_PLAIN_ERRORS=1 cat `+c.prefix(0)+`$D/deep/tool.py; echo $?`).stdout)
	c.wait(t).ok(t)
}
