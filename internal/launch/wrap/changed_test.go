package wrap

import (
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAFarmOfStepsSharesItsChecksOfStorage(t *testing.T) {
	c := Cache{Dir: t.TempDir() + "/c"}
	require.NoError(t, os.Mkdir(c.LauncherDir(), 0o700))
	var checks atomic.Int64
	began := time.Now()
	require.NoError(t, c.AnswerChanged(t.Context(), func() []string { checks.Add(1); return []string{"a"} }))
	for range 200 {
		assert.Equal(t, []string{"a"}, c.Changed())
	}
	assert.LessOrEqual(t, checks.Load(), 6+int64(time.Since(began)/(10*time.Second)))
	assert.GreaterOrEqual(t, checks.Load(), int64(6), "a script's first steps each get their own")
}
