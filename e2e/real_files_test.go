package e2e

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// copiedVenv makes top/venv, whose base top/base is a copy of the system's Python that shares its library.
const copiedVenv = `mkdir -p base/bin base/lib base/conda-meta venv/bin
	cp -L ` + systemPython + ` base/bin/python3; ln -s $(` + systemPython + ` -c 'import os; print(os.path.dirname(os.__file__))') base/lib
	ln -s $PWD/base/bin/python3 venv/bin; echo "home = $PWD/base/bin" >venv/pyvenv.cfg
`

// toolsOnPath adds to copiedVenv what usesOfPath finds.
const toolsOnPath = copiedVenv + `cp /bin/bash base/bin; mkdir base/share; echo table >base/share/data
printf '#!%s\nout = open(__import__("sys").argv[1], "w")\ndef keep(): pass\nout.write("written")\n' $PWD/venv/bin/python3 >venv/bin/tool
printf '#!%s\nGRID=fine\n' $PWD/base/bin/bash >base/bin/settings.sh
chmod +x venv/bin/tool base/bin/settings.sh
`

// usesOfPath is given the directory of toolsOnPath, the venv's Python and a directory for output. It prints whatPathHas.
const (
	usesOfPath = `cmp $(which tool) $0/venv/bin/tool && cmp $(dirname $1)/tool $0/venv/bin/tool && echo same
python3 $(which tool) $2/out; cat $2/out; echo
cat $(dirname $(readlink -f $(which settings.sh)))/../share/data
. settings.sh; echo $GRID
`
	whatPathHas = "same\nwritten\ntable\nfine\n"
	runsShell   = `import os, sys; os.execvp("sh", ["sh", "-c", *sys.argv[1:3], sys.executable, sys.argv[3]])`
)

func TestASearchOfPathFindsTheRealFile(t *testing.T) {
	t.Parallel()
	top := t.TempDir()
	shell(t, top, toolsOnPath)
	r := startProgram(t, "env", "PATH="+top+"/venv/bin:"+top+"/base/bin:/usr/bin:/bin", treecachePath, "local", "--nodes", "1", "--software", top, "--",
		"python3", "-c", runsShell, usesOfPath, top, t.TempDir()).wait(t)
	assert.Equal(t, whatPathHas, r.ok(t))
}

// The user has two groups, so only the prefix serves the snapshots.
func TestASearchOfPathFindsTheRealFileInAFrozenJob(t *testing.T) {
	c := inCentre(t, `mkdir fs; install -d -o scientist backing/me; bindfs backing fs; cd fs/me
cat >/shared/uses <<'END'
`+usesOfPath+`cat $(dirname $(which settings.sh))/../share/data
show; exec-form; by-sbang; $(realpath $(which show))
python3 -c 'import release; print(release.version)'
python3 /shared/hidden.py $2/hidden; cat $2/hidden
END
cat >/shared/hidden.py <<'END'
import ctypes, os, runpy, shutil, subprocess
ctypes.CDLL(None).prctl(4, 0)  # PR_SET_DUMPABLE, after which /proc shows none of its calls
print(open(os.path.dirname(os.path.realpath(shutil.which("settings.sh"))) + "/../share/data").read(), end="", flush=True)
exec(open(shutil.which("tool")).read())
subprocess.run("show")
END
as-user bash -e <<'END'
`+toolsOnPath+`library=base/lib/$(ls base/lib); system=$(readlink $library); rm $library; mkdir $library; ln -s $system/* $library
long=$(printf 'python%0120d' 3); ln -s python3 venv/bin/$long
script() { printf '%s\n' "${@:2}" 'import release; print(release.version)' >venv/bin/$1; chmod +x venv/bin/$1; }
script show "#!$PWD/venv/bin/python3"
script exec-form '#!/bin/sh' "'''exec' $PWD/venv/bin/$long \"\$0\" \"\$@\"" "' '''"
script by-sbang "#!/bin/sh $PWD/sbang" "#!$PWD/venv/bin/python3"
echo 'exec $(sed -n "2s/^#!//p" $1) "$@"' >sbang
export PATH=$PWD/venv/bin:$PWD/base/bin:$PATH VIRTUAL_ENV=$PWD/venv TREECACHE_MEMORY=$PWD/cache PYTHONDONTWRITEBYTECODE=1
echo 'version = 1' >$library/release.py
cat >job <<'JOB'
#!/bin/bash
treecache run -q -- srun python3 -c '`+runsShell+`' "$(</shared/uses)" $PWD $PWD
treecache run -q -- srun xargs -a /dev/null $PWD/venv/bin/python3 -c 'import release; print(release.version)'
treecache run -q -- srun by-sbang
JOB
job=$(treecache submit -- sbatch --parsable --hold --output=log --error=errors job)
echo 'version = 22' >$library/release.py
scontrol release $job
END
await idle; cat log; cat errors >&2; cd /shared; umount --lazy fs`)
	assert.Equal(t, whatPathHas+"table\n1\n1\n1\n1\n1\ntable\n1\nwritten1\n1\n", c.stdout, c.stderr)
}

func TestAProgramThatCanOnlyBeExecutedIsNeverPassedOver(t *testing.T) {
	if os.Geteuid() == 0 {
		t.Skip("root can read every file")
	}
	t.Parallel()
	top := t.TempDir()
	shell(t, top, `mkdir -p new/bin old/bin; install -m 111 /bin/echo new/bin/solver; cp /bin/true old/bin/solver; cp /usr/bin/xargs old/bin`)
	run := func(flag string, command ...string) result {
		return startProgram(t, "env", append([]string{"PATH=" + top + "/new/bin:" + top + "/old/bin:/usr/bin:/bin",
			treecachePath, "local", "--nodes", "1", flag, top, "--"}, command...)...).wait(t)
	}
	assert.Equal(t, "new\n", run("--software", "env", "solver", "new").ok(t))
	for _, flag := range []string{"--software", "--in-place"} {
		r := run(flag, "xargs", "-a", "/dev/null", "solver")
		assert.NotZero(t, r.code, flag)
		assert.Contains(t, r.stderr, "can be run but not read", flag)
	}
}

func TestASymlinkThatClimbsPastTheTopLeadsWhereItDoesOnStorage(t *testing.T) {
	t.Parallel()
	top := t.TempDir()
	require.NoError(t, os.WriteFile(top+"/table", []byte("content\n"), 0o644))
	up := strings.Repeat("../", strings.Count(top, "/"))
	for name, target := range map[string]string{"relative": up + ".." + top + "/table", "absolute": "/.." + top + "/table", "null": up + "dev/null"} {
		require.NoError(t, os.Symlink(target, top+"/"+name))
	}
	r := runLocal(t, 1, `cd $TREECACHE_PREFIX`+top+`; cat relative absolute null; (echo >relative) 2>/dev/null || echo refused`, "--path", top)
	assert.Equal(t, "content\ncontent\nrefused\n", r.ok(t))
}

func TestARelativeSymlinkLeadsToEachNodesOwnFiles(t *testing.T) {
	c := inCentre(t, `ln -s ../../../tmp/own backing/env/own; ln -s ../../../usr/bin/hostname backing/env/program; ln -s ../../storage/env/data backing/env/back
for n in n1 n2; do on $n sh -c 'hostname >/tmp/own'; done
as-user salloc -Q -N2 treecache run -- srun sh -c 'cd {treecache}/shared/storage/env; echo $(cat own) $(./program) $(readlink back)'`)
	assert.Equal(t, []string{"n1 n1 ../../storage/env/data", "n2 n2 ../../storage/env/data"}, c.lines())
}

func TestASymlinkToWhatHoldsTheMountsStaysUnderThePrefix(t *testing.T) {
	c := inCentre(t, `ln -s /shared backing/env/projects; ln -s / backing/env/top
as-user salloc -Q -N2 treecache run -- srun -N1 sh -c 'for way in projects top/shared; do
	realpath {treecache}/shared/storage/env/$way/storage/env/data | sed "s,^{treecache},cached ,"; done'`)
	assert.Equal(t, strings.Repeat("cached /shared/storage/env/data\n", 2), c.stdout)
}

func TestOnOneMachineASymlinkToAnotherDiskStaysUnderThePrefix(t *testing.T) {
	needRoot(t)
	t.Parallel()
	r := startProgram(t, "unshare", "--mount", "sh", "-ec", `cd $1; mkdir a b; mount -t tmpfs a a; mount -t tmpfs b b; echo old >b/input; ln -s $1/b a/link
		$0 local --nodes 1 --path a -- sh -c "echo new >{treecache}$1/a/link/input" || cat b/input`, treecachePath, t.TempDir()).wait(t)
	assert.Equal(t, "old\n", r.ok(t))
}

func TestSourceThatIsLinkedIntoAPackageStaysOnStorage(t *testing.T) {
	t.Parallel()
	top := t.TempDir()
	shell(t, top, copiedVenv+`packages=venv/lib/$(ls base/lib)/site-packages; mkdir -p $packages/lab src/solver src/mesh
		touch src/solver/__init__.py src/mesh/__init__.py; ln -s $PWD/src/solver $packages/lab; ln -sr src/mesh $packages/lab`)
	r := startProgram(t, treecachePath, "local", "--nodes", "1", "--software", top+"/venv", "--software", top+"/base", "--", top+"/venv/bin/python3", "-Bc",
		`import os, lab.solver, lab.mesh
for module in lab.solver, lab.mesh: print(module.__file__.startswith(os.environ["TREECACHE_PREFIX"]), os.access(module.__file__, os.W_OK))`).wait(t)
	assert.Equal(t, "True True\nTrue True\n", r.ok(t))
}

func TestDotsAfterASymlinkInASearchPathLeadWhereTheKernelTakesThem(t *testing.T) {
	t.Parallel()
	top := t.TempDir()
	shell(t, top, `mkdir -p bin new/bin new/run; ln -s new/run current; cp /bin/false bin/solver; cp /usr/bin/printenv new/bin/solver`)
	for flag, libraries := range map[string]string{"--path": "/current/../lib", "--software": "/new/lib"} {
		r := startProgram(t, "env", "PATH="+top+"/current/../bin:/usr/bin:/bin", "LD_LIBRARY_PATH="+top+"/current/../lib",
			treecachePath, "local", "--nodes", "1", flag, top, "--", "solver", "LD_LIBRARY_PATH").wait(t)
		assert.True(t, strings.HasSuffix(r.ok(t), top+libraries+"\n"), r.stdout)
	}
}
