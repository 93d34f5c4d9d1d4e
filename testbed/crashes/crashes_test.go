package crashes

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const guesser = "./testdata/guesser"

func TestAPanicThatWouldBeRecoveredReachesTheLog(t *testing.T) {
	dir := t.TempDir()
	log, err := Build(dir, guesser)
	require.NoError(t, err)
	out, err := exec.Command(filepath.Join(dir, "guesser")).CombinedOutput()
	require.Error(t, err)
	require.ErrorContains(t, In(out), "panic: a mistake")
	require.ErrorContains(t, log.Close(), "panic: a mistake")
	assert.NoFileExists(t, string(log))
}

func TestAPanicThatAnOrdinaryBuildRecoversShowsInItsOutput(t *testing.T) {
	out, err := exec.Command("go", "run", guesser).CombinedOutput()
	require.NoError(t, err, "%s", out)
	require.ErrorContains(t, In(out), "a mistake")
	assert.NoError(t, In([]byte("treecache: \"/data/panic: x\" has changed\n")))
}
