package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestASymlinkThatClimbsPastTheTopAfterAnotherNameLeadsWhereItDoesOnStorage(t *testing.T) {
	t.Parallel()
	top := t.TempDir()
	up := strings.Repeat("../", strings.Count(top, "/")+1)
	shell(t, top, `mkdir -p a/b; echo content >file; ln -s ../.. a/b/top
		ln -s top/`+up+`$PWD/file a/b/relative; ln -s $PWD/a/b/top/`+up+`$PWD/file a/b/absolute; ln -s top/a/../file a/b/within`)
	r := startProgram(t, treecachePath, "local", "--nodes", "1", "--", "sh", "-ec", `cd $0; cat relative absolute within; readlink within`, "{treecache}"+top+"/a/b").wait(t)
	assert.Equal(t, "content\ncontent\ncontent\ntop/a/../file\n", r.ok(t))
}

func TestAFileOfTheNodesOwnThatTheCacheWithholdsFailsTheJob(t *testing.T) {
	c := inCentre(t, `cat >job <<'END'
srun touch /tmp/staged
treecache run -q -- srun sh -c 'test -f {treecache}/tmp/staged; true' || echo status $?
treecache run -q -- srun sh -c 'test -f {treecache}/usr/lib/absent || echo missing here too; ! (echo >{treecache}/tmp/staged) 2>/dev/null' >out && uniq out
END
as-user salloc -Q -N2 sh job`)
	assert.Equal(t, "status 1\nmissing here too\n", c.stdout)
	assert.Contains(t, c.stderr, "not on shared storage")
}
