package memory

import (
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func prepared(t *testing.T) (memory string) {
	t.Setenv(Variable, t.TempDir())
	memory, err := prepare("software")
	require.NoError(t, err)
	return memory
}

func TestAnotherUsersLinkIsNoMemory(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can make a link for another user")
	}
	memory, results := prepared(t), t.TempDir()
	require.NoError(t, os.RemoveAll(memory))
	require.NoError(t, os.Symlink(results, memory))
	require.NoError(t, os.Lchown(memory, 54321, 54321))
	_, err := prepare("software")
	assert.ErrorContains(t, err, "belongs to another user")
	assert.ErrorContains(t, WriteFile(filepath.Join(memory, LabelName), nil), "belongs to another user", "as a job that has begun would")
	assert.NoFileExists(t, filepath.Join(results, LabelName))
}

func TestClearRemovesOnlyWhatLaunchesWrote(t *testing.T) {
	memory := prepared(t)
	dir, digest := filepath.Dir(memory), strings.Repeat("0a", 16)
	for _, name := range []string{"00000001.snap", "00000002.snap.draft", "0123456789abcdef.trace", "123456789abcdef.trace.roster", "new-17"} {
		require.NoError(t, os.WriteFile(filepath.Join(memory, name), nil, 0o600))
	}
	users := []string{digest + ".data", digest + ".index/table", "memory-" + digest + "/thesis.tex"}
	for _, name := range users {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(dir, name)), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), nil, 0o600))
	}
	require.NoError(t, Clear(dir))
	assert.NoDirExists(t, memory)
	for _, name := range users {
		assert.FileExists(t, filepath.Join(dir, name))
	}
}

func TestClearSucceedsWhileAJobAddsToAMemory(t *testing.T) {
	memory := prepared(t)
	done := make(chan struct{})
	var job sync.WaitGroup
	defer job.Wait()
	defer close(done)
	job.Go(func() {
		for {
			select {
			case <-done:
				return
			default:
				_, _ = prepare("software")
				_ = WriteFile(memory+"/0123456789abcdef.trace", nil)
			}
		}
	})
	for range 3000 {
		require.NoError(t, Clear(filepath.Dir(memory)))
	}
}
