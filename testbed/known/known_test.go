// Package known holds a script for each bug that is still open. Each is expected to fail.
//
// testdata/open lists them, with any arguments. A script exits 1 if its bug shows, 0 if it
// does not, and otherwise could not tell. It is run by root, from the top of the checkout.
package known

import (
	"context"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var show = flag.Bool("show", false, "run the scripts, which takes root and some minutes")

const (
	top = "../.."
	// limit is several times what the slowest script takes.
	limit = 8 * time.Minute
)

// rigs gives, by a script's ending, the program that runs it. Others run by themselves.
var rigs = map[string]string{".py": "rig/machines", ".job": "rig/slurm-job"}

type bug struct {
	name      string
	arguments []string
}

func openBugs(t *testing.T) (bugs []bug) {
	list, err := os.ReadFile("testdata/open")
	require.NoError(t, err)
	for line := range strings.Lines(string(list)) {
		words := strings.Fields(line)
		bugs = append(bugs, bug{words[0], words[1:]})
	}
	return bugs
}

func (b bug) command(t *testing.T) (argv []string) {
	dir, err := filepath.Abs("testdata")
	require.NoError(t, err)
	scripts, err := filepath.Glob(filepath.Join(dir, b.name+".*"))
	require.NoError(t, err)
	require.Len(t, scripts, 1, b.name)
	if rig, ok := rigs[filepath.Ext(scripts[0])]; ok {
		argv = []string{filepath.Join(dir, rig)}
	}
	return append(append(argv, scripts[0]), b.arguments...)
}

func TestEachOpenBugHasAScriptAndIsOpenInTheJournal(t *testing.T) {
	index, err := os.ReadFile(top + "/journal/bugs/README.md")
	require.NoError(t, err)
	for _, b := range openBugs(t) {
		require.NotEmpty(t, b.command(t))
		require.Regexp(t, "(?m)^\\| open \\|[^|]*`"+b.name+"[ `]", string(index), b.name)
	}
}

// A bug that does not show is reported, and fails nothing: some show only now and then.
func TestOpenBugsAreExpectedToFail(t *testing.T) {
	if !*show {
		t.Skip("needs -show")
	}
	programs, err := os.MkdirTemp("", "treecache-known-") // which other users must be able to enter
	require.NoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(programs) })
	require.NoError(t, os.Chmod(programs, 0o755))
	t.Setenv("CGO_ENABLED", "0")
	t.Setenv("BIN", programs)
	t.Setenv("TREECACHE", programs+"/treecache")
	built, err := exec.Command("go", "build", "-o", programs, top+"/cmd/treecache", top+"/testbed/cmd/standin").CombinedOutput()
	require.NoError(t, err, "%s", built)
	for _, b := range openBugs(t) {
		t.Run(b.name, func(t *testing.T) {
			t.Parallel()
			switch code, last := play(t, b.command(t)); code {
			case 1:
				t.Skip("fails, as expected: ", last)
			case 0:
				t.Log("PASSES, though it was expected to fail: ", last)
			default:
				t.Skip("COULD NOT TELL: ", last)
			}
		})
	}
}

// play returns a script's exit code, and the last line that it printed.
func play(t *testing.T, argv []string) (code int, last string) {
	log, err := os.Create(filepath.Join(t.TempDir(), "log")) // a pipe would be held open by what the script leaves running
	require.NoError(t, err)
	defer log.Close()
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	defer cancel()
	cmd := exec.CommandContext(ctx, argv[0], argv[1:]...)
	cmd.Dir, cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = top, log, log, &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	require.NoError(t, cmd.Start())
	_ = cmd.Wait() // its status is the result
	printed, err := os.ReadFile(log.Name())
	require.NoError(t, err)
	text := strings.TrimSpace(string(printed))
	return cmd.ProcessState.ExitCode(), text[strings.LastIndexByte(text, '\n')+1:]
}
