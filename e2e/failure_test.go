package e2e

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/testbed/standin"
)

// writeTree writes files of the given sizes into a new directory, and waits until a snapshot can hold them.
func writeTree(t *testing.T, sizes map[string]int) string {
	top := t.TempDir()
	for name, size := range sizes {
		require.NoError(t, os.MkdirAll(filepath.Dir(top+"/"+name), 0o755))
		require.NoError(t, os.WriteFile(top+"/"+name, bytes.Repeat([]byte("x"), size), 0o644))
	}
	time.Sleep(100 * time.Millisecond) // past the clocks' skew
	return top
}

// inShell runs a line with $D set to dir.
func inShell(t *testing.T, dir, line string) result {
	return startProgram(t, "env", "D="+dir, "bash", "-c", line).wait(t)
}

// inRank is inShell, as a rank of c's first node.
func (c *cluster) inRank(t *testing.T, dir, line string) result {
	return c.startRank(t, "env", "D="+dir, "bash", "-c", line).wait(t)
}

func TestDataThatChangedGivesAnErrorAndNoMadeUpAttributes(t *testing.T) {
	t.Parallel()
	top := writeTree(t, map[string]int{"data/train.csv": 3_000_000})
	cached, out := startCluster(t, 1).prefix(0)+top+"/data", t.TempDir()
	require.NoError(t, os.Link(top+"/data/train.csv", out+"/link"))
	for _, line := range []string{
		`wc -c < $D/train.csv`,
		`tail -c +1001 < $D/train.csv`,
		`stat $D/train.csv`,
		`cd ` + out + `; touch -d yesterday stale; printf 'stale: %s\n\t@cp $< $@\n' $D/train.csv | make -s -f -`,
		`cd ` + out + `; touch -d yesterday copy; cp -u $D/train.csv copy`,
		python(`import os; print(os.path.getsize('$D/train.csv'))`),
	} {
		r := inShell(t, cached, line+"; echo status $?")
		assert.Regexp(t, `^status [12]\n$`, r.stdout, line)
		assert.Contains(t, r.stderr, "Stale file handle", line)
	}
}

func TestAFileThatNeverExistedIsNotFoundWhileStorageFails(t *testing.T) {
	t.Parallel()
	server := serveStandin(t, standin.Config{Dir: writeTree(t, map[string]int{"jobs/1/run/log": 1})})
	shared := mountStandin(t, server, "root")
	cached := startCluster(t, 1).prefix(0) + shared + "/jobs/1/run"
	require.DirExists(t, filepath.Dir(filepath.Dir(cached))) // any nearer, and its listing might be fetched ahead
	server.SetMode(standin.Fail)
	defer server.SetMode(standin.Up)
	r := inShell(t, cached, `[ -f $D/DONE ] || echo no; [ -e $D/DONE ] || echo no; cat $D/DONE`)
	assert.Equal(t, "no\nno\n", r.stdout)
	assert.Contains(t, r.stderr, "Input/output error")
}

func TestWhoIsKilledForAFailureInSoftware(t *testing.T) {
	t.Parallel()
	names := []string{"lib/deep/table.dat", "lib/deep/__pycache__/m.cpython-311.pyc", "input/deep/a.csv", "input/deep/model.pth", "input/bin/train.dat"}
	top := writeTree(t, map[string]int{names[0]: 1, names[1]: 1, names[2]: 1, names[3]: 1, names[4]: 1})
	shell(t, top, "touch input/pyvenv.cfg; sleep 0.1") // or the input would be fetched ahead, before it can be changed
	c := startCluster(t, 1, "--software", top, "--path", top+"/input")
	for _, name := range names {
		require.NoError(t, os.WriteFile(top+"/"+name, []byte("changed"), 0o644))
	}
	const killed, toldOfIt = "137\n", "1\n"
	const fromAThread = `import os, threading; t = threading.Thread(target=os.path.exists, args=['$D/lib/deep/table.dat']); t.start(); t.join()`
	for line, want := range map[string]string{
		`cat $D/` + names[0]: killed,
		`unshare -Upf sh -c 'cat $D/` + names[0] + `; exit $?'`: killed,
		python(fromAThread):                           killed,
		`TREECACHE_PLAIN_ERRORS=1 cat $D/` + names[0]: toldOfIt,
		`cat $D/` + names[1]:                          toldOfIt,
		`cat $D/` + names[2]:                          toldOfIt,
		`cat $D/` + names[3]:                          toldOfIt,
		`cat $D/` + names[4]:                          toldOfIt,
		`env -i cat $D/` + names[0]:                   killed,
		// Such a process hides what it is, but not whose child.
		python(`import ctypes; ctypes.CDLL(None).prctl(4, 0); open('$D/` + names[0] + `')`): killed,
	} {
		r := c.inRank(t, c.prefix(0)+top, line+"; echo $?")
		assert.Equal(t, want, r.stdout, line)
		assert.Equal(t, want == toldOfIt, strings.Contains(r.stderr, "Stale file handle"), "%s: %s", line, r.stderr)
	}
	assert.Equal(t, toldOfIt, inShell(t, c.prefix(0)+top, `cat $D/`+names[0]+"; echo $?").stdout, "a shell outside the job")
	assert.Regexp(t, `killed process \d+ \(".*/cat"\).* "`+top+"/"+names[0]+`" .*was changed`, c.stderr.String())
}

func TestALibraryThatCannotBeReadToItsEndIsNotPassedOver(t *testing.T) {
	t.Parallel()
	top := writeTree(t, map[string]int{"lib/modules.zip": 8 << 20, "other/pick.py": 0})
	c := startCluster(t, 1, "--software", top)
	require.FileExists(t, c.prefix(0)+top+"/lib/modules.zip")
	require.NoError(t, os.Link(top+"/lib/modules.zip", t.TempDir()+"/link"))
	r := c.inRank(t, c.prefix(0)+top, `PYTHONPATH=$D/lib/modules.zip:$D/other `+python(`import pick`)+"; echo $?")
	assert.Equal(t, "137\n", r.stdout)
}

func TestAZipThatAProgramHasAddedIsNotPassedOverIfItCannotBeRead(t *testing.T) {
	t.Parallel()
	top := writeTree(t, map[string]int{"modules.zip": 8 << 20, "other/pick.py": 0})
	c := startCluster(t, 1, "--path", top+"/other")
	require.FileExists(t, c.prefix(0)+top+"/modules.zip")
	require.NoError(t, os.Link(top+"/modules.zip", t.TempDir()+"/link"))
	r := c.inRank(t, c.prefix(0)+top, python(`import sys; sys.path[:0] = '$D/modules.zip', '$D/other'; import pick`)+"; echo $?")
	assert.Equal(t, "137\n", r.stdout)
}

func TestALookAtDataBesideAShellsOwnPathGetsThePlainError(t *testing.T) {
	t.Parallel()
	top := writeTree(t, map[string]int{"tools/pick": 1, "data/DONE": 1})
	c := startCluster(t, 1)
	require.NoError(t, os.Link(top+"/data/DONE", t.TempDir()+"/link"))
	r := c.inRank(t, c.prefix(0)+top, `PATH=$D/tools:$D/data/bin:$PATH; note="$D/data: no DONE yet"; [ -f $D/data/DONE ] || echo no`)
	assert.Equal(t, "no\n", r.ok(t))
}

// pytest asks this of each directory beside those that lead to its tests.
func TestALookAtWhatADirectoryBesideTheSoftwareIsGetsThePlainError(t *testing.T) {
	t.Parallel()
	top := writeTree(t, map[string]int{"far/env/bin/tool": 1, "far/other/deep/log": 1})
	c := startCluster(t, 1, "--software", top+"/far/env")
	shell(t, top, "touch far/other/deep/new")
	r := c.inRank(t, c.prefix(0)+top+"/far/other/deep", `stat $D/pyvenv.cfg $D/__init__.py; echo $?; stat $D/module.py; echo $?`)
	assert.Equal(t, "1\n137\n", r.stdout)
	assert.Equal(t, 2, strings.Count(r.stderr, "Stale file handle"))
}

// Python takes a directory whose __init__.py it cannot stat for a namespace package.
func TestAPackageWhoseInitHasChangedIsNotImportedEmpty(t *testing.T) {
	t.Parallel()
	top := writeTree(t, map[string]int{"src/pack/__init__.py": 1})
	c := startCluster(t, 1)
	shell(t, top, "echo >>src/pack/__init__.py")
	r := c.inRank(t, c.prefix(0)+top+"/src", systemPython+` -c "import sys; sys.path.append('$D'); import pack; print(pack.__file__)"; echo $?`)
	assert.Equal(t, "137\n", r.stdout, r.stderr)
}

func TestACallThatPopulatesAMappingEndsThoughItsFileHasChanged(t *testing.T) {
	t.Parallel()
	top := t.TempDir()
	shell(t, top, "head -c 64M /dev/zero >big")
	r := treecache(t, "local", "--nodes", "1", "--", systemPython, "-c", `import mmap, os, signal, sys
cached = os.open(sys.argv[1] + sys.argv[2], os.O_RDONLY)
os.pwrite(os.open(sys.argv[2], os.O_WRONLY), b"x", 0)
signal.alarm(60)
mmap.mmap(cached, 0, flags=mmap.MAP_PRIVATE | mmap.MAP_POPULATE, prot=mmap.PROT_READ)`, "{treecache}", top+"/big")
	assert.NotZero(t, r.code)
	assert.Contains(t, r.stderr, "would have tried for ever to map")
}

// hiddenPopulators changes a cached file, and has 32 processes that /proc hides take turns at a page of it. It prints how they end.
const hiddenPopulators = `import ctypes, mmap, os, signal, sys
cached = os.open(sys.argv[1] + sys.argv[2], os.O_RDONLY)
os.pwrite(os.open(sys.argv[2], os.O_WRONLY), b"x", 0)
PR_SET_DUMPABLE = 4
for _ in range(32):
    if os.fork() == 0:
        ctypes.CDLL(None).prctl(PR_SET_DUMPABLE, 0, 0, 0, 0)
        signal.alarm(60)
        mmap.mmap(cached, 4 << 20, flags=mmap.MAP_PRIVATE | mmap.MAP_POPULATE, prot=mmap.PROT_READ, offset=40 << 20)
        os._exit(0)
print({signal.Signals(os.wait()[1] & 127).name for _ in range(32)})`

func TestThePopulatingCallsOfProcessesThatProcHidesEnd(t *testing.T) {
	t.Parallel()
	top := t.TempDir()
	shell(t, top, "head -c 64M /dev/zero >big")
	r := treecache(t, "local", "--nodes", "1", "--", "env", "TREECACHE_PLAIN_ERRORS=1", systemPython, "-c", hiddenPopulators, "{treecache}", top+"/big")
	assert.Equal(t, "{'SIGKILL'}\n", r.stdout, r.stderr)
}

func TestAReaderThatProcHidesOutlivesAnyNumberOfErrors(t *testing.T) {
	t.Parallel()
	top := t.TempDir()
	shell(t, top, "head -c 64M /dev/zero >big")
	r := treecache(t, "local", "--nodes", "1", "--", "env", "TREECACHE_PLAIN_ERRORS=1", systemPython, "-c", `import ctypes, os, sys
cached = os.open(sys.argv[1] + sys.argv[2], os.O_RDONLY)
os.pwrite(os.open(sys.argv[2], os.O_WRONLY), b"x", 0)
PR_SET_DUMPABLE = 4
ctypes.CDLL(None).prctl(PR_SET_DUMPABLE, 0, 0, 0, 0)
errors = 0
for _ in range(1100):
    try: os.pread(cached, 1, 50 << 20)
    except OSError: errors += 1
print(errors)`, "{treecache}", top+"/big")
	assert.Equal(t, "1100\n", r.stdout, r.stderr)
}

// One signal stops or continues all threads of a process.
func TestThreadsThatProcHidesOutliveTheirErrors(t *testing.T) {
	t.Parallel()
	top := t.TempDir()
	shell(t, top, "head -c 64M /dev/zero >big")
	r := treecache(t, "local", "--nodes", "1", "--", "env", "TREECACHE_PLAIN_ERRORS=1", systemPython, "-c", `import ctypes, os, sys, threading
cached = os.open(sys.argv[1] + sys.argv[2], os.O_RDONLY)
os.pwrite(os.open(sys.argv[2], os.O_WRONLY), b"x", 0)
PR_SET_DUMPABLE = 4
ctypes.CDLL(None).prctl(PR_SET_DUMPABLE, 0, 0, 0, 0)
errors = []
def read(at):
    for _ in range(30):
        try: os.pread(cached, 1, at)
        except OSError as e: errors.append(e)
threads = [threading.Thread(target=read, args=[(40 + k) << 20]) for k in range(12)]
for thread in threads: thread.start()
for thread in threads: thread.join()
print(len(errors))`, "{treecache}", top+"/big")
	assert.Equal(t, "360\n", r.stdout, r.stderr)
}

func TestAHiddenReaderGoesOnIfTheMountProcessThatStoppedItDies(t *testing.T) {
	t.Parallel()
	top := t.TempDir()
	shell(t, top, "head -c 64M /dev/zero >big")
	c := startCluster(t, 1)
	reader := startProgram(t, "env", "TREECACHE_PLAIN_ERRORS=1", systemPython, "-c", `import ctypes, os, signal, sys, threading
cached = os.open(sys.argv[1] + sys.argv[2], os.O_RDONLY)
os.pwrite(os.open(sys.argv[2], os.O_WRONLY), b"x", 0)
def read():
    for _ in range(12):
        try: os.pread(cached, 1, 50 << 20)
        except OSError: pass
if os.fork() == 0:
    PR_SET_DUMPABLE = 4
    ctypes.CDLL(None).prctl(PR_SET_DUMPABLE, 0, 0, 0, 0)
    threading.Thread(target=read).start()
    sys.exit()
if os.WIFSTOPPED(status := os.waitpid(-1, os.WUNTRACED)[1]):
    os.kill(int(sys.argv[3]), signal.SIGKILL)
    status = os.wait()[1]
print(status)`, c.prefix(0), top+"/big", fmt.Sprint(c.child(t, 0, "front")))
	assert.Equal(t, "0\n", reader.wait(t).ok(t))
}

// LMDB does without its lock file where that is read-only.
func TestToOpenAChangedFileForWritingIsRefusedAsAnyWriteIs(t *testing.T) {
	t.Parallel()
	top := t.TempDir()
	shell(t, top, "mkdir data; echo old >data/lock")
	r := startProgram(t, "env", "TOP="+top, treecachePath, "local", "--nodes", "1", "--", systemPython, "-c", `import errno, os
lock = os.environ["TOP"] + os.sep + "data" + os.sep + "lock"
os.write(os.open(lock, os.O_RDWR), b"new")
try: os.open(os.environ["TREECACHE_PREFIX"] + lock, os.O_RDWR | os.O_CREAT)
except OSError as e: print(errno.errorcode[e.errno])`).wait(t)
	assert.Equal(t, "EROFS\n", r.ok(t))
}
