package e2e

import (
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/mount/guard"
	"kestrel.example/treecache/testbed/account"
)

// passVariable is set in the process that runs the tests, to the directory that has the programs.
const passVariable = "E2E_PROGRAMS"

// The programs under test. Any user can run them.
var (
	treecachePath = filepath.Join(os.Getenv(passVariable), "treecache")
	standinPath   = filepath.Join(os.Getenv(passVariable), "standin")
)

// TestMain runs the tests if this process is one of the passes, and else starts those. See runPasses.
func TestMain(m *testing.M) {
	if os.Getenv(passVariable) != "" {
		memories, _ := os.MkdirTemp("", "treecache-e2e-memory-") // or they would fill the user's own
		_ = os.Setenv("TREECACHE_MEMORY", memories)
		_ = os.Unsetenv(guard.PlainErrorsVariable) // it is for this process, and not for the programs that it starts
		code := m.Run()
		_ = os.RemoveAll(memories)
		os.Exit(code)
	}
	flag.Parse()
	dir, err := os.MkdirTemp("", "treecache-e2e-")
	if err == nil {
		err = errors.Join(runPasses(dir), os.RemoveAll(dir))
	}
	if err != nil {
		log.Fatal(err)
	}
}

// needRoot has the test run by root, if root started the tests, and else skips it.
// Such a test should still start the product with asUser.
func needRoot(t *testing.T) {
	if os.Geteuid() != 0 {
		putOff(t, needRootList, 0)
		t.Skip("left for root")
	}
}

// ownCores has the test run after the others, in a process of its own, on n cores that no other test uses.
// It is the first line of every test that asserts an exact count or a real time.
func ownCores(t *testing.T, n int) {
	if os.Getenv(ownCoresVariable) == "" {
		putOff(t, needCoresList, n)
		t.Skip("left for cores of its own")
	}
}

// putOff adds the test to a list for a later pass.
func putOff(t *testing.T, list string, ownCores int) {
	file, err := os.OpenFile(filepath.Join(os.Getenv(passVariable), list), os.O_WRONLY|os.O_APPEND, 0)
	require.NoError(t, err)
	test, _, _ := strings.Cut(t.Name(), "/")
	_, err = fmt.Fprintln(file, test, ownCores)
	require.NoError(t, errors.Join(err, file.Close()))
}

// userArgv returns a command line that runs argv as an ordinary user. For root,
// that makes a mount namespace.
func userArgv(t *testing.T, argv ...string) []string {
	if os.Geteuid() != 0 {
		return argv
	}
	script, err := filepath.Abs("../scripts/as-user")
	require.NoError(t, err)
	return append([]string{script}, argv...)
}

// asUser starts a program as an ordinary user, whoever runs the test.
func asUser(t *testing.T, argv ...string) *process {
	argv = userArgv(t, argv...)
	return startProgram(t, argv[0], argv[1:]...)
}

// openDir returns a temporary directory that belongs to the user of asUser.
func openDir(t *testing.T) string {
	dir := t.TempDir()
	if os.Geteuid() == 0 {
		user, err := account.Get()
		require.NoError(t, err)
		require.NoError(t, user.Own(dir, filepath.Dir(dir)))
	}
	return dir
}
