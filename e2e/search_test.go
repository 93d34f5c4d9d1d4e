package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/testbed/standin"
)

const systemPython = "/usr/bin/python3"

// searches are command lines that seek code in $FIRST, and then in $SECOND. The
// code prints the name of the directory that it was put in.
var searches = map[string]string{
	"module":          `PYTHONPATH=$FIRST/py:$SECOND/py ` + systemPython + ` -Bc 'import pick'`,
	"package":         `PYTHONPATH=$FIRST/py ` + systemPython + ` -Bc 'import pack'`,
	"inserted module": systemPython + ` -Bc "import sys; sys.path[:0] = '$FIRST/py', '$SECOND/py'; import pick"`,
	"inserted deep":   systemPython + ` -Bc "import sys; sys.path[:0] = '$FIRST/own/v1.2/src', '$SECOND/py'; import pick"`,
	"library":         `LD_LIBRARY_PATH=$FIRST/libs:$SECOND/libs ` + systemPython + ` -c 'import ctypes; ctypes.CDLL("libpick.so.1")'`,
	"program by dash": `PATH=$FIRST/tools:$SECOND/tools; pick`,
	"program by bash": `bash -c 'PATH=$FIRST/tools:$SECOND/tools; pick'`,
	"program by env":  `PATH=$FIRST/tools:$SECOND/tools /usr/bin/env pick`,
	"subprocess":      `PATH=$FIRST/tools:$SECOND/tools ` + systemPython + ` -c 'import subprocess; subprocess.check_call("pick")'`,
}

// installSought writes what the searches seek into a new directory, and returns
// that and its files.
func installSought(t *testing.T, name string) (top string, files []string) {
	top = t.TempDir()
	for file, text := range map[string]string{
		"py/pick.py": "print('%s')", "own/v1.2/src/pick.py": "print('%s')", "py/pack/__init__.py": "print('%s')", "tools/pick": "#!/bin/sh\necho %s",
		"libs/libpick.so.1": `int puts(const char *); __attribute__((constructor)) void hello(void) { puts("%s"); }`,
	} {
		file = filepath.Join(top, file)
		require.NoError(t, os.MkdirAll(filepath.Dir(file), 0o755))
		require.NoError(t, os.WriteFile(file, fmt.Appendf(nil, text, name), 0o755))
		files = append(files, file)
	}
	library := top + "/libs/libpick.so.1"
	require.NoError(t, os.Rename(library, top+"/pick.c"))
	out, err := exec.Command("cc", "-shared", "-fPIC", "-o", library, top+"/pick.c").CombinedOutput()
	require.NoError(t, err, "%s", out)
	return top, files
}

// assertSearches runs all searches at once. Each must find the first code, or
// with mayFail, fail and run nothing.
func assertSearches(t *testing.T, first, second string, mayFail bool) {
	running := map[string]*process{}
	for name, line := range searches {
		running[name] = startProgram(t, "env", "FIRST="+first, "SECOND="+second, "dash", "-c", line)
	}
	for name, p := range running {
		if r := p.wait(t); r.code == 0 || !mayFail {
			assert.Equal(t, "first\n", r.stdout, "%s: %s", name, r.stderr)
		} else {
			assert.Empty(t, r.stdout, name)
		}
	}
}

func TestCodeThatChangedIsNotPassedOver(t *testing.T) {
	t.Parallel()
	first, files := installSought(t, "first")
	second, _ := installSought(t, "second")
	assertSearches(t, first, second, false)
	time.Sleep(100 * time.Millisecond) // past the clocks' skew
	prefix := startCluster(t, 1).prefix(0)
	elsewhere := t.TempDir()
	for i, file := range files {
		require.NoError(t, os.Link(file, fmt.Sprint(elsewhere, "/", i)))
	}
	assertSearches(t, prefix+first, second, true)
}

func TestCodeInAReplacedDirectoryIsNotPassedOver(t *testing.T) {
	t.Parallel()
	first, _ := installSought(t, "first")
	second, _ := installSought(t, "second")
	time.Sleep(100 * time.Millisecond) // past the clocks' skew
	prefix := startCluster(t, 1).prefix(0)
	shell(t, first, "cd own; mv v1.2 old; cp -r old v1.2")
	assertSearches(t, prefix+first, second, true)
}

func TestCodeOnFailingStorageIsNotPassedOver(t *testing.T) {
	t.Parallel()
	first, _ := installSought(t, "first")
	second, _ := installSought(t, "second")
	time.Sleep(100 * time.Millisecond) // past the clocks' skew
	server := serveStandin(t, standin.Config{Dir: first})
	shared := mountStandin(t, server, "root")
	cached := startCluster(t, 1).prefix(0) + shared
	_, err := os.ReadDir(cached)
	require.NoError(t, err)

	server.SetMode(standin.Fail)
	assertSearches(t, cached, second, true)
	const retry = `import os, sys; print(sum(os.path.exists(sys.argv[1]) for _ in range(4)))`
	assert.Equal(t, "0\n", startProgram(t, systemPython, "-c", retry, cached+"/own/absent").wait(t).ok(t), "a retry is no import")
	server.SetMode(standin.Up)
	require.Eventually(t, func() bool { _, err := os.ReadFile(cached + "/pick.c"); return err == nil }, patience, 100*time.Millisecond)
	time.Sleep(2 * time.Second) // failures are remembered for a second
	assertSearches(t, cached, second, false)
}

func TestSignalsToWaitingRanksHarmNobody(t *testing.T) {
	t.Parallel()
	const ranks = 32
	top := t.TempDir()
	for i := range ranks + 1 {
		require.NoError(t, os.MkdirAll(fmt.Sprint(top, "/", i, "/below"), 0o755))
	}
	time.Sleep(100 * time.Millisecond) // past the clocks' skew
	server := serveStandin(t, standin.Config{Dir: top})
	shared := mountStandin(t, server, "root")
	c := startCluster(t, 1)
	cached := c.prefix(0) + shared
	require.DirExists(t, fmt.Sprint(cached, "/", ranks))

	server.SetMode(standin.Stall)
	defer server.SetMode(standin.Up)
	const script = `import os, signal, sys
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, 0.3, 0.3)
print("asking", flush=True)
os.stat(sys.argv[1])
signal.setitimer(signal.ITIMER_REAL, 0)`
	var waiting []*process
	for i := range ranks {
		waiting = append(waiting, startProgram(t, systemPython, "-c", script, fmt.Sprint(cached, "/", i, "/below")))
	}
	for _, rank := range waiting {
		rank.awaitOutput(t, "asking", 1)
	}
	front := c.child(t, 0, "front")
	before := writeCalls(t, front)
	time.Sleep(4 * time.Second)
	assert.Less(t, writeCalls(t, front)-before, 1000, "the front spins")
	server.SetMode(standin.Up)
	for _, rank := range waiting {
		rank.wait(t).ok(t)
	}
}

// writeCalls returns how many writes a process has made. A front makes one for each request.
func writeCalls(t *testing.T, pid int) (writes int) {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/io", pid))
	require.NoError(t, err)
	_, rest, _ := strings.Cut(string(text), "syscw:")
	_, err = fmt.Sscan(rest, &writes)
	require.NoError(t, err)
	return writes
}
