package e2e

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"kestrel.example/treecache/testbed/standin"
)

// project makes a working directory on storage, four deep. Its package finds its
// configuration from __file__. The stand-in is read-only, so jobs edit $backing.
const project = `work=$at/study/run backing=/shared/$in/study/run
mkdir -p $backing/{src/lab,configs}
echo 'import os; value = open(os.path.dirname(__file__) + "/../../configs/run.yaml").read().strip()' >$backing/src/lab/__init__.py
echo 'import lab; print(lab.value)' >$backing/train.py
echo first >$backing/configs/run.yaml
touch $backing/log
chown -R scientist $backing
printf '#!/bin/sh\necho $1 >%s; echo step >>%s; sleep 3.2 # for the clients to forget it\n' $backing/configs/run.yaml $backing/log >bin/edit
chmod +x bin/edit
activate="export CONDA_PREFIX=$at/conda PATH=$at/conda/bin:\$PATH; cd $work"
`

func TestTheUsersOwnSourceAndConfigurationStayLive(t *testing.T) {
	for name, link := range map[string]string{
		"PYTHONPATH": `export PYTHONPATH=$work/src`,
		"editable":   `echo $work/src >/shared/$in/conda/lib/$python/site-packages/lab.pth`,
	} {
		t.Run(name, func(t *testing.T) {
			// Debian's Python would look only in dist-packages.
			c := inCentre(t, centreSoftware+project+`ln -s site-packages $in/conda/lib/$python/dist-packages
batch --nodes=2 <<END
#!/bin/sh -e
$activate; `+link+`
eval "\$(treecache start)"
for value in second third none; do treecache run -- srun -N1 -w n2 python train.py; edit \$value; done
treecache stop
END`, "work-on-storage")
			assert.Equal(t, "first\nsecond\nthird\n", c.stdout)
			assert.Contains(t, c.stderr, `left on storage: "/shared/storage/projects/me/study/run/src"`)
		})
	}
}

func TestAChangeToWhatSoftwareServedIsToldAtTheNextStepAndTheEnd(t *testing.T) {
	c := inCentre(t, centreSoftware+project+`on n1 as-user salloc -Q -N2 sh -e <<END
$activate; export PYTHONPATH=$work/src
eval "\$(treecache start --software . --report /shared/report)"
treecache run -- srun -N1 python train.py </dev/null; echo unchanged >&2
treecache run -- srun -N1 python train.py </dev/null; edit second
treecache run -- srun -N1 python train.py </dev/null
treecache stop
END`, "work-on-storage")
	assert.Equal(t, "first\nfirst\nfirst\n", c.stdout)
	const file = `"/shared/storage/projects/me/study/run/configs/run.yaml"`
	assert.Equal(t, 1, strings.Count(c.stderr, "treecache: "+file+" changed after the cache started"))
	assert.Regexp(t, `"changed": \[\s*`+file+`\s*\]`, c.file(t, "report"))
}

func TestAShellScriptCanUnloadAModule(t *testing.T) {
	c := inCentre(t, centreSoftware+`for n in 1 2; do
	mkdir -p $in/tool$n/{bin,lib}
	echo "int puts(const char *); int main(void) { puts(\"solver $n\"); }" | gcc -xc - -o $in/tool$n/bin/solver
	echo "prepend_path('PATH', '$at/tool$n/bin')" >modules/tool$n.lua
done
printf '#!/bin/bash\nmodule unload tool2; solver\n' >rank; chmod +x rank
batch --nodes=4 <<END
#!/bin/bash -e
. /usr/share/lmod/lmod/init/bash; module use /shared/modules; module load tool1 tool2
FLAGS="--software $at/tool2" only-root srun solver
treecache run -- srun -N1 ./rank
treecache run -- srun -N1 timeout -s KILL 60 ./rank
treecache run --in-place $at/tool1 --in-place $at/tool2 -- srun -N1 ./rank
eval "\$(treecache start)"
treecache run -- srun -N1 bash -c 'module unload tool2; solver'
treecache stop
END`)
	assert.Equal(t, repeated([]string{"solver 1", "solver 2"}, 4), c.lines())
}

func TestAShellScriptCanLeaveItsCondaEnvironment(t *testing.T) {
	c := inCentre(t, centreSoftware+`mkdir other; printf '#!/bin/sh\necho other\n' >other/entry; chmod +x other/entry
cat >rank <<'END'
entry
PATH=${PATH/$CONDA_PREFIX\/bin//shared/other} # what conda activate does
entry
END
batch --nodes=2 <<END
#!/bin/sh -e
export CONDA_PREFIX=$at/conda PATH=$at/conda/bin:\$PATH
treecache run -- srun -N1 -w n2 bash rank
END`)
	assert.Equal(t, "n2 cached\nother\n", c.stdout)
}

func TestNamedPackagesOfPipUserGoByThePrefix(t *testing.T) {
	c := inCentre(t, centreSoftware+`site=$in/home/.local/lib/$python/site-packages
mkdir -p $site $in/home/.local/bin
echo 'import hello' >$site/mine.py
printf '#!%s\nimport mine\n' $at/conda/bin/python >$in/home/.local/bin/mine; chmod +x $in/home/.local/bin/mine
batch --nodes=4 <<END
#!/bin/sh -e
export CONDA_PREFIX=$at/conda PATH=$at/home/.local/bin:$at/conda/bin:\$PATH TREECACHE_MEMORY=/shared/memory
export FLAGS="--software $at/home/.local"
HOME=$at/home only-root srun python -c 'import mine'
HOME=$at/home only-root srun mine
HOME=$at/tool only-root srun python -c 'import hello'
END`)
	assert.Equal(t, repeated(everyNode, 3), c.lines())
}

func TestPipInstallByACachedPythonFailsAndLeavesHomeAlone(t *testing.T) {
	c := inCentre(t, centreSoftware+`/usr/bin/python3 -m venv --system-site-packages $in/pipenv
mkdir -p wheel/w-1.dist-info
(cd wheel; touch w.py w-1.dist-info/RECORD
	printf 'Metadata-Version: 2.1\nName: w\nVersion: 1\n' >w-1.dist-info/METADATA
	printf 'Wheel-Version: 1.0\nRoot-Is-Purelib: true\nTag: py3-none-any\n' >w-1.dist-info/WHEEL
	/usr/bin/python3 -m zipfile -c ../w-1-py3-none-any.whl *)
batch --nodes=2 <<END
#!/bin/sh -e
export VIRTUAL_ENV=$at/pipenv PATH=$at/pipenv/bin:\$PATH
treecache run -- srun -N1 python -c 'import sys, os; os.execl(sys.executable, sys.executable, *sys.argv[1:])' -m pip install --no-index w-1-py3-none-any.whl >&2 || echo failed
[ -e .local ] || echo untouched
END`)
	assert.Equal(t, []string{"failed", "untouched"}, c.lines())
	assert.Contains(t, c.stderr, "Read-only file system")
}

func TestAProjectWritesByRelativePathsAndCannotExcludeAPart(t *testing.T) {
	t.Parallel()
	dir := openDir(t)
	shell(t, dir, `mkdir configs results; echo 1 >configs/a; cat >run.sh <<'END'
here=$(dirname "$0")
cat "$here/configs/a" >results/out
echo 3 >"$here/beside" || echo refused
END`)
	launch := func(flags ...string) result {
		return startProgram(t, "env", slices.Concat([]string{"-C", dir, treecachePath, "local", "--nodes", "1", "--software", "."}, flags, []string{"--", "sh", "run.sh"})...).wait(t)
	}
	excluded := launch("--exclude", "results")
	assert.NotZero(t, excluded.code)
	assert.Contains(t, excluded.stderr, "drop --exclude")
	assert.NoFileExists(t, dir+"/results/out")

	assert.Equal(t, "refused\n", launch().ok(t))
	assert.Equal(t, "1\n", readText(t, dir, "results/out"))
}

func TestAJobEndsThoughTheStorageOfItsSoftwareIsStalled(t *testing.T) {
	t.Parallel()
	server := serveStandin(t, standin.Config{Dir: filesNamed(t, "a")})
	top := mountStandin(t, server, "root")
	run := startProgram(t, "env", "PYTHONPATH="+top, treecachePath, "local", "--nodes", "1", "--no-remember", "--software", top, "--in-place", top, "--",
		"sh", "-c", "cat "+top+"/a; echo ' read'; read _ || true")
	run.awaitOutput(t, "read", 1)
	server.SetMode(standin.Stall)
	defer server.SetMode(standin.Up)
	assert.Equal(t, "a read\n", run.wait(t).ok(t))
}
