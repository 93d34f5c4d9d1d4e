package procfs

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// A look for each lock would take minutes for a rank that holds thousands.
func TestAProcessesDescriptorsAreListedOnce(t *testing.T) {
	file, err := os.Create(t.TempDir() + "/f")
	require.NoError(t, err)
	_, ino := fileAt(ByDescriptor(file))
	open, unknown := OpenFiles{}, Descriptor{Process: Thread(os.Getpid())}
	assert.True(t, open.MayHold(unknown, ino))
	require.NoError(t, file.Close())
	assert.True(t, open.MayHold(unknown, ino))
	assert.False(t, OpenFiles{}.MayHold(unknown, ino))
}
