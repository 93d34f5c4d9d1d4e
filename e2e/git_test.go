package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// Git LFS has a filter that writes in .git, as this one does. Git runs it for each file whose attributes differ from those in its index.
func TestGitFindsCachedFilesUnchanged(t *testing.T) {
	t.Parallel()
	dir := openDir(t)
	shell(t, dir, `git init -q; git config user.name test; git config user.email test@example.org
git config filter.large.clean 'tee .git/large.tmp'; git config filter.large.required true
echo '*.bin filter=large' >.gitattributes; echo 1 >weights.bin
touch -d yesterday .gitattributes weights.bin; git add .; git commit -qm first; git tag -am first v1`)
	script := `git -C "$TREECACHE_PREFIX` + dir + `" describe --dirty`
	assert.Equal(t, "v1\n", runLocal(t, 1, script).ok(t))
}
