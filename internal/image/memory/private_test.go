package memory

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAMemoryThatOthersCanEnterIsRefusedAndLeftAsItIs(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, os.Chmod(dir, 0o755))
	_, err := Make(dir)
	assert.ErrorContains(t, err, "the mode 0755")
	info, err := os.Stat(dir)
	require.NoError(t, err)
	assert.EqualValues(t, 0o755, info.Mode().Perm())
}

func TestAFIFOInPlaceOfTheSizeIsNotWaitedFor(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, syscall.Mkfifo(QuotaFile(dir), 0o600))
	assert.EqualValues(t, DefaultSize, defaultSize(dir))
}
