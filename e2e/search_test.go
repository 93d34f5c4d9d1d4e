package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/testbed/standin"
)

const systemPython = "/usr/bin/python3"

func python(code string) string { return systemPython + ` -Bc "` + code + `"` }

// searches are command lines that seek code in $FIRST, and then in $SECOND. The
// code prints the name of the directory that it was put in.
var searches = map[string]string{
	"module":           `PYTHONPATH=$FIRST/py:$SECOND/py ` + python(`import pick`),
	"package":          `PYTHONPATH=$FIRST/py ` + python(`import pack`),
	"zipped module":    `PYTHONPATH=$FIRST/py.zip:$SECOND/py ` + python(`import pick`),
	"inserted module":  python(`import sys; sys.path[:0] = '$FIRST/py', '$SECOND/py'; import pick`),
	"inserted package": python(`import sys; sys.path[:0] = '$FIRST/own', '$SECOND/py'; import pack`),
	"inserted deep":    python(`import sys; sys.path[:0] = '$FIRST/own/v1.2/src', '$SECOND/py'; import pick`),
	"named as a file":  python(`import sys; sys.path[:0] = '$FIRST/own/my.lib', '$SECOND/py'; import pick`),
	"relative entry":   `cd $FIRST/near && ` + python(`import sys; sys.path[:0] = 'src', '$SECOND/py'; import pick`),
	"library":          `LD_LIBRARY_PATH=$FIRST/libs:$SECOND/libs ` + python(`import ctypes; ctypes.CDLL('libpick.so.1')`),
	"program by dash":  `export PATH=$FIRST/tools:$SECOND/tools; /bin/dash -c pick`,
	"program by bash":  `bash -c 'PATH=$FIRST/bin:$SECOND/bin; pick'`,
	"program by env":   `PATH=$FIRST/tools:$SECOND/tools /usr/bin/env pick`,
	"subprocess":       `PATH=$FIRST/tools:$SECOND/tools ` + python(`import subprocess; subprocess.check_call('pick')`),

	"the shell's own PATH": `PATH=$FIRST/tools:$SECOND/tools; pick`,
	"bash's own PATH":      `bash -c 'PATH=$FIRST/tools/:$SECOND/tools; pick'`,
	"a relative PATH":      `cd $FIRST && PATH=tools:$SECOND/tools && pick`,
	"a program's own PATH": python(`import os; os.environ['PATH'] = '$FIRST/tools:$SECOND/tools'; os.execvp('pick', ['pick'])`),
	"inserted zip":         python(`import sys; sys.path[:0] = '$FIRST/py.zip', '$SECOND/py'; import pick`),
	"named by a .pth":      python(`import site, sys; site.addsitedir('$FIRST/near'); sys.path.append('$SECOND/py'); import pick`),
	"site directory":       python(`import site, sys; site.addsitedir('$FIRST/site'); sys.path.append('$SECOND/py'); import pick`),
}

// installSought writes what the searches seek into a new directory, and returns
// that and its files.
func installSought(t *testing.T, name string) (top string, files []string) {
	top = t.TempDir()
	for file, text := range map[string]string{
		"py/pick.py": "print('%s')", "own/v1.2/src/pick.py": "print('%s')", "py/pack/__init__.py": "print('%s')", "tools/pick": "#!/bin/sh\necho %s",
		"own/pack/__init__.py": "print('%s')", "own/my.lib/pick.py": "print('%s')", "near/src/pick.py": "print('%s')", "bin/pick": "#!/bin/sh\necho %s",
		"site/pick.pth": "../py\n# %s", "near/pick.pth": "../own/v1.2/src\n# %s",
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
	shell(t, top, "cd py; "+systemPython+" -m zipfile -c ../py.zip pick.py")
	return top, append(files, top+"/py.zip")
}

// unseenSearches look like a use of data, unless they are in the job's software.
var unseenSearches = regexp.MustCompile(`^inserted|^named|own PATH|^relative|relative PATH|^site`)

// runSearches runs all searches at once, as ranks of c.
func (c *cluster) runSearches(t *testing.T, first, second string) map[string]result {
	running, results := map[string]*process{}, map[string]result{}
	for name, line := range searches {
		running[name] = c.startRank(t, "env", "FIRST="+first, "SECOND="+second, "dash", "-c", line)
	}
	for name, p := range running {
		results[name] = p.wait(t)
	}
	return results
}

func (c *cluster) assertFound(t *testing.T, first, second string) {
	for name, r := range c.runSearches(t, first, second) {
		assert.Equal(t, "first\n", r.stdout, "%s: %s", name, r.stderr)
	}
}

// assertStopped requires that each search which the layout shows finds the first code, or fails and runs nothing.
// It reports whether any search has missed that code.
func (c *cluster) assertStopped(t *testing.T, layout, first, second string) (missed bool) {
	for name, r := range c.runSearches(t, first, second) {
		missed = missed || r.stdout != "first\n"
		switch {
		case layout == "input":
			assert.NotContains(t, c.stderr.String(), "killed process", "nothing there is code")
		case layout == "unnamed" && unseenSearches.MatchString(name):
		case r.code == 0:
			assert.Equal(t, "first\n", r.stdout, "%s: %s", name, r.stderr)
		default:
			assert.Empty(t, r.stdout, name)
		}
	}
	return missed
}

// assertFails ends the job, which must fail for a path below dir.
func (c *cluster) assertFails(t *testing.T, dir string) {
	r := c.wait(t)
	assert.Equal(t, 1, r.code)
	assert.Contains(t, r.stderr, `a rank could not read "`+dir+"/")
}

// inEachLayout runs a test with code that the job knows nothing of, in its software, and in its input.
func inEachLayout(t *testing.T, test func(t *testing.T, layout string, flags func(top string) []string)) {
	t.Parallel()
	for layout, flag := range map[string]string{"unnamed": "", "software": "--software", "input": "--path"} {
		t.Run(layout, func(t *testing.T) {
			t.Parallel()
			test(t, layout, func(top string) []string {
				if flag == "" {
					return nil
				}
				return []string{flag, top}
			})
		})
	}
}

func TestCodeThatChangedIsNotPassedOver(t *testing.T) {
	inEachLayout(t, func(t *testing.T, layout string, flags func(string) []string) {
		first, files := installSought(t, "first")
		second, _ := installSought(t, "second")
		time.Sleep(100 * time.Millisecond) // past the clocks' skew
		c := startCluster(t, 1, flags(first)...)
		elsewhere := t.TempDir()
		for i, file := range files {
			require.NoError(t, os.Link(file, fmt.Sprint(elsewhere, "/", i)))
		}
		c.assertStopped(t, layout, c.prefix(0)+first, second)
		c.assertFails(t, first)
	})
}

func TestCodeInAReplacedDirectoryIsNotPassedOver(t *testing.T) {
	inEachLayout(t, func(t *testing.T, layout string, flags func(string) []string) {
		first, _ := installSought(t, "first")
		second, _ := installSought(t, "second")
		time.Sleep(100 * time.Millisecond) // past the clocks' skew
		c := startCluster(t, 1, flags(first)...)
		require.DirExists(t, c.prefix(0)+first+"/near")
		shell(t, first, "for d in own/v1.2 own/pack own/my.lib near/src site; do mv $d $d.old; cp -r $d.old $d; done")
		if c.assertStopped(t, layout, c.prefix(0)+first, second) { // input may have been fetched in time
			c.assertFails(t, first)
		}
	})
}

func TestCodeOnFailingStorageIsNotPassedOver(t *testing.T) {
	inEachLayout(t, func(t *testing.T, layout string, flags func(string) []string) {
		first, _ := installSought(t, "first")
		second, _ := installSought(t, "second")
		time.Sleep(100 * time.Millisecond) // past the clocks' skew
		server := serveStandin(t, standin.Config{Dir: first})
		shared := mountStandin(t, server, "root")
		c := startCluster(t, 1, flags(shared)...)
		cached := c.prefix(0) + shared
		_, err := os.ReadDir(cached)
		require.NoError(t, err)
		require.DirExists(t, cached+"/near")

		server.SetMode(standin.Fail)
		c.assertStopped(t, layout, cached, second)
		server.SetMode(standin.Up)
		require.Eventually(t, func() bool { _, err := os.ReadFile(cached + "/pick.c"); return err == nil }, patience, 100*time.Millisecond)
		time.Sleep(2 * time.Second) // failures are remembered for a second
		c.assertFound(t, cached, second)
		c.assertFails(t, shared) // though the retries have worked
	})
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
	mountProcess := c.child(t, 0, "front")
	before := writeCalls(t, mountProcess)
	time.Sleep(4 * time.Second)
	assert.Less(t, writeCalls(t, mountProcess)-before, 1000, "the front spins")
	server.SetMode(standin.Up)
	for _, rank := range waiting {
		rank.wait(t).ok(t)
	}
}

// writeCalls returns how many writes a process has made. A mount process makes one for each request.
func writeCalls(t *testing.T, pid int) (writes int) {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/io", pid))
	require.NoError(t, err)
	_, rest, _ := strings.Cut(string(text), "syscw:")
	_, err = fmt.Sscan(rest, &writes)
	require.NoError(t, err)
	return writes
}
