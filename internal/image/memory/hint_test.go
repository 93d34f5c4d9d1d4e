package memory

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestOfJobsThatRunAtOnceOnlyTheFirstWritesAHint(t *testing.T) {
	file, instant := t.TempDir()+"/trace", time.Now().Add(-time.Minute)
	write := func(h *Hint, content string, instant time.Time) string {
		h.Write(file, []byte(content), instant)
		got, err := os.ReadFile(file)
		require.NoError(t, err)
		return string(got)
	}
	var first, second, later Hint
	assert.Equal(t, "first", write(&first, "first", instant))
	assert.Equal(t, "first", write(&second, "second", instant))
	assert.Equal(t, "more", write(&first, "more", instant))
	assert.Equal(t, "later", write(&later, "later", time.Now()))
}
