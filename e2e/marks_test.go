package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestAMarkThatLostItsBracesIsRefused(t *testing.T) {
	t.Parallel()
	dir := filesNamed(t, "a")
	run := func(word string) result {
		return startProgram(t, "env", "-C", dir, treecachePath, "run", "-q", "--tmp-dir", t.TempDir(), "--", "echo", word).wait(t)
	}
	r := run("--data=treecache" + dir)
	assert.Equal(t, 1, r.code)
	assert.Contains(t, r.stderr, "'{treecache}'"+dir)
	for _, word := range []string{"treecache/", "treecache/tmp", "treecache" + dir + "/new"} {
		assert.Equal(t, word+"\n", run(word).ok(t))
	}
}
