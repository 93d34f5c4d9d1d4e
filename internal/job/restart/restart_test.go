package restart

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestOnlyAWholeNoteReplacesTheLast(t *testing.T) {
	file, err := NewFile()
	require.NoError(t, err)
	defer file.Close()
	load, start := Note[string]{File: file, Slot: StorageLoad}, Note[string]{File: file, Slot: MountStart}
	_, saved := load.Load()
	assert.False(t, saved)
	long := strings.Repeat("x", 8*halfSize)
	start.Save(func() string { return long })
	for _, text := range []string{"first", "second", "third", long} {
		load.Save(func() string { return text })
	}
	_, err = file.WriteAt([]byte("cut short"), load.offset(load.current()%2+1))
	require.NoError(t, err)
	text, _ := load.Load()
	assert.Equal(t, "third", text)
	text, _ = start.Load()
	assert.Len(t, text, len(long))
}
