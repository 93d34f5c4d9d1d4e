package e2e

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// Storage takes about 8 s over the directory, and a call may take 5.
func TestAHugeDirectoryIsListedThoughThatOutlastsTheDeadline(t *testing.T) {
	t.Parallel()
	top := filesNamed(t, "a")
	dir := filepath.Join(top, "huge")
	require.NoError(t, os.Mkdir(dir, 0o755))
	want := make([]string, 40_000)
	for i := range want {
		want[i] = fmt.Sprintf("%060d", i)
		require.NoError(t, os.Link(top+"/a", filepath.Join(dir, want[i])))
	}
	direct, err := os.Open(dir)
	require.NoError(t, err)
	defer direct.Close()
	want, err = direct.Readdirnames(0) // in the order that every launch must give, whenever its calls end
	require.NoError(t, err)
	require.Len(t, want, 40_000)
	// To read back to the last of these would take the next root longer than a call may.
	for name, loseRootAfter := range map[string]int{"no fault": 0, "root lost early": 100, "root lost late": 30_000} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 3, "--deadline", "5s", "--storage-ops", "40", "--no-find")
			f, err := os.Open(c.prefix(2) + dir)
			require.NoError(t, err)
			defer f.Close()
			got, err := f.Readdirnames(max(100, loseRootAfter))
			require.NoError(t, err)
			if loseRootAfter > 0 {
				require.NoError(t, syscall.Kill(c.child(t, 0, "cache"), syscall.SIGKILL))
			}
			for err == nil {
				var more []string
				more, err = f.Readdirnames(1000)
				got = append(got, more...)
			}
			require.ErrorIs(t, err, io.EOF)
			require.True(t, slices.Equal(want, got), "%d names", len(got))
		})
	}
}
