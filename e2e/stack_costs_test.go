package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/testbed/seeded"
	"kestrel.example/treecache/testbed/standin"
)

// The looks at the directories above each file once doubled a first launch's operations, and tripled a second's.
// A small or shallow tree showed only half of that, so this one has the full stack's shape and a quarter of its files.
func TestWhatADeepStackCostsStorage(t *testing.T) {
	ownCores(t, 4)
	spec := seeded.Spec{Kind: seeded.Stack, Seed: 1, Files: 10_000, Bytes: 50e6}
	tree, err := seeded.New(spec)
	require.NoError(t, err)
	var names strings.Builder
	for _, file := range tree.All() {
		fmt.Fprintln(&names, file.Path)
	}
	list, memory, snapshot := filepath.Join(t.TempDir(), "names"), t.TempDir(), filepath.Join(t.TempDir(), "stack.snap")
	require.NoError(t, os.WriteFile(list, []byte(names.String()), 0o644))
	server := serveStandin(t, standin.Config{Trees: []standin.Tree{{Spec: spec}}})
	stack := mountStandin(t, server, "root") + "/stack"

	costs := func(what string, perFile float64, do func()) {
		before := server.Counts().Ops.Total
		do()
		spent := float64(server.Counts().Ops.Total-before) / float64(spec.Files)
		t.Logf("%s: %.2f operations a file", what, spent)
		assert.LessOrEqual(t, spent, perFile, "storage's operations for each file in %s", what)
		assert.GreaterOrEqual(t, spent, 1.0, "%s has left files unchecked", what)
	}
	launch := func() {
		read := fmt.Sprintf(`cd "$TREECACHE_PREFIX%s" && xargs cat <%s | wc -c`, stack, list)
		job := remembering(t, memory, "local", "--nodes", "2", "--cache-size", "512MiB", "--software", stack, "--", "sh", "-c", read)
		assert.Equal(t, strings.Repeat(fmt.Sprintln(spec.Bytes), 2), job.wait(t).ok(t))
	}
	save := func() { treecache(t, "snapshot", "save", stack, "--out", snapshot).ok(t) }

	// With no looks at all, a file takes 3.3 operations to read and 1.2 to check. The budgets leave room for busy cores, whose rounds are smaller.
	costs("a first launch", 4.0, launch)
	costs("a second launch", 1.65, launch)
	costs("a first save", 3.5, save)
	costs("a save of the unchanged tree", 1.35, save)
}
