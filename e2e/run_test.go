package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestRunWithNoAllocationUsesThisMachine(t *testing.T) {
	file, tmp := filepath.Join(t.TempDir(), "data"), filepath.Join(t.TempDir(), "it's $odd")
	require.NoError(t, os.WriteFile(file, []byte("cached\n"), 0o600))
	require.NoError(t, os.Mkdir(tmp, 0o700))
	p := startProgram(t, treecachePath, "run", "--tmp-dir", tmp, "--",
		"sh", "-c", `trap 'cat "$0"; exit 3' TERM; echo waiting; while :; do sleep 0.05; done`, "{treecache}"+file)
	p.awaitOutput(t, "waiting\n", 1)
	require.NoError(t, p.cmd.Process.Signal(syscall.SIGTERM))

	r := p.wait(t)
	assert.Equal(t, "waiting\ncached\n", r.stdout)
	assert.Equal(t, 3, r.code)
	assert.Contains(t, r.stderr, "1 node, start")
	assert.Empty(t, leftIn(tmp))
}

func TestRunNamesWhatIsWrong(t *testing.T) {
	hosts := func(text string) string {
		file := filepath.Join(t.TempDir(), "hosts")
		require.NoError(t, os.WriteFile(file, []byte(text), 0o600))
		return file
	}
	for want, flags := range map[string][]string{
		"--port must be":        {"--port", "80"},
		"--tmp-dir":             {"--tmp-dir", "/no/such"},
		"--cache-size must be":  {"--cache-size", "1K"},
		"line 2":                {"--hosts", hosts("a\nb!")},
		"are both this machine": {"--hosts", hosts("localhost\n127.0.0.1")},
		"no-such-shell":         {"--hosts", hosts("a"), "--remote-shell", "no-such-shell"},
		"did not start in 1s":   {"--hosts", hosts("a"), "--remote-shell", "tail -q -n0 -f /dev/null", "--start-timeout", "1s"},
	} {
		r := treecache(t, append(append([]string{"run"}, flags...), "--", "echo", "ran")...)
		assert.Equal(t, result{"", r.stderr, 1}, r)
		assert.Contains(t, r.stderr, want)
	}
}

func TestAFailedStartFailsTheScript(t *testing.T) {
	for flags, says := range map[string]string{"--path /no/such": `"/no/such"`, "--no-such-flag .": "unknown flag", "stray": "unexpected argument"} {
		r := startProgram(t, "sh", "-c", `eval "$("$0" start `+flags+`)"; echo went on`, treecachePath).wait(t)
		assert.Equal(t, result{"", r.stderr, 1}, r)
		assert.Contains(t, r.stderr, says)
	}
}

func TestACommandEndsWithARunThatIsKilled(t *testing.T) {
	tmp, pidFile := t.TempDir(), t.TempDir()+"/pid"
	p := startProgram(t, treecachePath, "run", "--tmp-dir", tmp, "--",
		"sh", "-c", `trap '' TERM; echo $$ >$0; echo waiting; exec sleep 600`, pidFile)
	p.awaitOutput(t, "waiting\n", 1)
	pid, err := os.ReadFile(pidFile)
	require.NoError(t, err)
	require.NoError(t, p.cmd.Process.Kill())
	require.Eventually(t, func() bool {
		_, ended := os.Readlink("/proc/" + strings.TrimSpace(string(pid)) + "/exe")
		return ended != nil
	}, patience, 10*time.Millisecond, "though it ignores SIGTERM")
	require.Eventually(t, func() bool {
		return len(leftIn(tmp)) == 1 // the launcher's own
	}, patience, 10*time.Millisecond)
}
