package fuse

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAHelperThatIsForbiddenIsNotCalledMissing(t *testing.T) {
	helper := filepath.Join(t.TempDir(), "fusermount3")
	assert.ErrorContains(t, run(firstRunnable([]string{helper}, nil)), "not installed")
	require.NoError(t, os.WriteFile(helper, nil, 0o644))
	assert.ErrorContains(t, run(firstRunnable([]string{helper, helper + "-absent"}, nil)), "is installed, but you may not run it")
}
