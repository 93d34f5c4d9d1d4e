package memory

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/job"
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

func TestTheOldestHintsOfOtherProgramsMakeRoom(t *testing.T) {
	t.Setenv(Variable, t.TempDir())
	dir, err := prepare("env")
	require.NoError(t, err)
	names := []string{"/1111111111.trace", "/2222222222.trace", "/2222222222.trace.roster", "/3333333333.trace", "/00000001.snap"}
	for age, name := range names {
		require.NoError(t, os.WriteFile(dir+name, make([]byte, 100), 0o600))
		require.NoError(t, os.Chtimes(dir+name, time.Time{}, time.Now().Add(-time.Duration(age)*time.Hour)))
	}
	TrimHints(job.Memory{Dir: dir, Trace: dir + names[3], Size: 128 * 150})
	for i, stays := range []bool{true, false, false, true, true} {
		_, err := os.Stat(dir + names[i])
		assert.Equal(t, stays, err == nil, names[i])
	}
}
