package e2e

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// asFreezer runs script as a user with two groups, in the project ~/code on shared storage, with the venv ~/env active.
// `base NAME N` makes a Python whose module release has the version N, and `build FILE N` a library whose function version returns N.
// `held NAME FLAGS...` submits the job on its input, in which `try` launches a line. `release` runs all jobs.
// The result has the output of those by their names' order, and their errors.
func asFreezer(t *testing.T, script string, options ...string) centre {
	t.Helper()
	return inCentre(t, `mkdir fs; install -d -o scientist logs backing/me{,/code}; bindfs backing fs
cat >/shared/user <<'USER'
export HOME=/shared/fs/me PYTHONDONTWRITEBYTECODE=1; cd ~/code
system=$(`+systemPython+` -c 'import os; print(os.path.dirname(os.__file__))') python=$(basename $system)
base() { mkdir -p ~/$1/{bin,lib/$python}; cp -L `+systemPython+` ~/$1/bin/python3; ln -s $system/* ~/$1/lib/$python; echo "version = $2" >~/$1/lib/$python/release.py; }
venv() { rm -rf ~/env; $1 -m venv --without-pip ~/env; }
build() { rm -f $1; echo "int version(void) { return $2; }" | gcc -shared -fPIC -xc - -o $1; }
venv `+systemPython+`; PATH=~/env/bin:$PATH packages=~/env/lib/$python/site-packages
held() {
	{ echo '#!/bin/bash'; echo 'try() { treecache run -q "$@" || echo refused; }'; cat; } >/shared/logs/$1.sh
	treecache submit "${@:2}" -- sbatch --quiet --hold --output=/shared/logs/$1.out --error=/shared/logs/$1.err $SBATCH /shared/logs/$1.sh
}
drain() { while [ -n "$(squeue --noheader)" ]; do sleep 0.1; done; }
release() { scontrol release $(squeue --noheader --format=%F | paste -sd,); drain; }
`+script+`
USER
as-user bash -e /shared/user >&2; cat logs/*.out; cat logs/*.err >&2; umount --lazy fs`, options...)
}

func TestAFrozenJobIsPlannedFromNoLiveFile(t *testing.T) {
	c := asFreezer(t, `base one 1; base two 2; ln -s one ~/python
mkdir ~/{january,february}; echo january >~/january/n; echo february >~/february/n; ln -s ~/january data
echo 'import os, release; print(release.version, open(os.path.dirname(__file__) + "/data/n").read().strip())' >train.py
echo 'import os; print(os.__file__.startswith("/usr/"))' >system.py
held a --software . <<<'try -- srun python system.py'
venv ~/python/bin/python3
printf '#!%s\nimport release; print("fit", release.version)\n' ~/env/bin/python | tee run.py >~/env/bin/fit; chmod +x run.py ~/env/bin/fit
held b --software . <<'END'
try --path data -- srun python train.py
try -- fit
try -- ./run.py
eval "$(treecache start -q)"; try -- srun fit; treecache stop
END
SBATCH=--exclusive held c <<<'try -- srun fit; try -- srun sh -c fit'
mkdir -p ~/env/{conda-meta,condabin,envs,pkgs}
held d <<<'try -- srun fit'
ln -sfn two ~/python; echo 'version = 22' >~/one/lib/$python/release.py; ln -sfn ~/february data; rm run.py
base three 3; venv ~/three/bin/python3; mkdir -p src ~/env/lib/julia; echo $PWD/src >$packages/later.pth; ln -s $PWD/src $packages/linked
release`, "treecache", "shared-nodes")
	assert.Equal(t, "True\n1 february\nfit 1\nfit 1\nfit 1\nfit 1\nrefused\nfit 1\n", c.stdout, c.stderr)
	assert.Contains(t, c.stderr, "put it back: ln -sfn one /shared/fs/me/python")
}

func TestAFrozenVenvKeepsItsBaseThoughItIsMadeAnewOnTheSystemsPython(t *testing.T) {
	c := asFreezer(t, `base one 1; venv ~/one/bin/python3
held a <<<'try -- srun python -c "import release; print(release.version)"'
held b <<<'try -- srun python -c "import release; print(release.version)"'
base two 2; ln -s one ~/python; venv ~/python/bin/python3
held c <<<'try -- srun python -c "import release; print(release.version)"'
ln -sfn two ~/python
for record in $(squeue --noheader --name=b.sh,c.sh --format=%k | cut -d: -f2); do
	`+systemPython+` -c 'import json, sys; r = json.load(open(sys.argv[1])); r.pop("Outline", 0); r.pop("Linked", 0); r["Editables"] = {}; json.dump(r, open(sys.argv[1], "w"))' $record # as earlier releases wrote it
done
venv `+systemPython+`; echo 'version = 22' >~/one/lib/$python/release.py
release`)
	assert.Equal(t, "1\n1\nrefused\n", c.stdout, c.stderr)
	assert.Contains(t, c.stderr, "not the base that was frozen")
}

func TestCondasBaseIsNotSaidToHaveChangedUntilItHas(t *testing.T) {
	c := asFreezer(t, `mkdir ~/env/{conda-meta,condabin,envs,pkgs}
held a <<<"try -- srun python -c 'print(1)'; mkdir $packages/new; try -- srun python -c 'print(2)'"
release`)
	assert.Equal(t, "1\n2\n", c.stdout, c.stderr)
	assert.Equal(t, 1, strings.Count(c.stderr, "has changed since the job was submitted"))
}

// The first job has only the prefix, and the second has its environment in place.
func TestInstalledFilesThatSymlinksLeadToAreFrozenToo(t *testing.T) {
	c := asFreezer(t, `store=~/.cache/uv; mkdir -p $store/{a/fast,b/one-1.dist-info} $packages/fast ~/results ~/env/{conda-meta,condabin,pkgs/{p/p-1.dist-info,q/other}} $packages/other src
edit() { echo "version = $1" | tee $store/{a/fast/__init__,b/one}.py ~/env/pkgs/{p/packed,q/other/__init__}.py >src/own.py; echo $1 | tee ~/results/n >$store/a/fast/n; }
edit 1; ln -s $store/a/fast/* $packages/fast; ln -s $store/b/one.py ~/env/pkgs/p/packed.py $PWD/src/own.py $packages
ln -s ~/env/pkgs/q/other/* $packages/other; ln -s ~/results .
cat >train.py <<'END'
import os, fast, one, packed, other, own
here = os.path.dirname(__file__)
print(*(m.version for m in (fast, one, packed, other, own)), *(open(d + "/n").read().strip() for d in (fast.__path__[0], here + "/results")))
END
held a --software . <<<'try -- srun python train.py; try --path ~/env/pkgs/p/packed.py -- srun python train.py'
SBATCH=--exclusive held b --software . <<'END'
try -- srun python train.py
try -- srun --chdir={treecache}$PWD sh -c '~/env/bin/python -I -c "import fast, own; print(fast.version, own.version)"'
END
edit 22; rm -r $store
release`, "treecache", "shared-nodes")
	const all = "1 1 1 1 1 1 22\n"
	assert.Equal(t, all+"1 1 22 1 1 1 22\n"+all+"1 1\n", c.stdout, c.stderr)
	assert.Equal(t, 2, strings.Count(c.stderr, "NOT frozen"), "only the results are named: %s", c.stderr)
}

// The first job has its environment in place, and the second has only the prefix.
func TestAllElseThatSymlinksLeadToIsWhollyLiveAndNamed(t *testing.T) {
	c := asFreezer(t, `mkdir -p ~/{build,tool/nets,near,kit,vendor/repo/src/pkg,db/scripts,runs/{a,b},closed} ~/env/share
edit() {
	build ~/build/libmodel.so $1; echo "int version(void); int main(void) { return !printf(\"$1 %d\\n\", version()); }" | gcc -include stdio.h -xc - -L ~/build -lmodel '-Wl,-rpath,$ORIGIN' -o ~/build/model
	printf '#!/usr/bin/env python\nfrom nets import net; print(%d, net.v)\n' $1 >~/tool/tool.py
	echo "import os, sys; sys.path.append(sys.path[0] + '/../vendor/repo/src'); import pkg; print($1, pkg.v)" >~/near/near.py
	echo "v = $1" | tee ~/{tool/nets/net,kit/__init__,vendor/repo/src/pkg/__init__,closed/lab}.py ~/db/table >~/ref.fa
}
edit 1; touch ~/db/scripts/download.sh ~/runs/{a,b}/train.py; chmod +x ~/tool/tool.py; chmod 311 ~/closed
ln -s ~/{build/model,near/near.py,vendor,runs,closed/lab.py} .; ln -s ~/tool/tool.py ~/env/bin/tool; ln -s ~/{db,ref.fa} ~/env/share; ln -s ~/kit $packages
cat >train.py <<'END'
import os, sys, kit, lab
print(kit.v, lab.v, *(open(sys.prefix + "/share/" + n).read().split()[-1] for n in ("db/table", "ref.fa")), *os.listdir(os.path.dirname(__file__) + "/runs"))
END
(while [ ! -e ~/stop ]; do echo >>~/runs/a/log; sleep 0.05; done) &
job='try -- srun ./model; try -- srun tool; try -- srun python near.py; try -- srun python train.py'
SBATCH=--exclusive held a --software . <<<$job
held b --software . $(printf -- '--software %s ' ~/{build,tool,near,vendor,kit}) <<<$job 2>/dev/null
touch ~/stop; wait; edit 22; rm -r ~/runs/b
release`, "treecache", "shared-nodes")
	assert.Equal(t, "22 22\n22 22\n22 22\n22 22 22 22 a\n1 1\n1 1\n1 1\n1 22 22 22 a\n", c.stdout, c.stderr)
	for _, dir := range strings.Fields("build tool near kit vendor db runs closed") {
		assert.Contains(t, c.stderr, "add --software /shared/fs/me/"+dir+"\n")
	}
}

// Job a runs a live project that the environment links into. Jobs b and c run a linked script, whose module becomes a package.
func TestALinkedPythonFileRunsInOneVersionWithItsNeighbours(t *testing.T) {
	c := asFreezer(t, `mkdir tools ~/{common,exp}; touch tools/plot.py; ln -s $PWD/tools/plot.py ~/env/bin/plot; ln -s ~/common/fit.py ~/exp
edit() { echo "from tools import metrics; print($1, metrics.v)" >train.py; echo "import model; print($1, model.v)" >~/common/fit.py; echo "v = $1" | tee tools/metrics.py >~/common/model.py; }
edit 1; held a <<<'try --software . -- srun python train.py'
(cd ~/exp; job='try -- srun python fit.py'; held b --software . <<<$job; held c --software . --software ~/common <<<$job)
edit 22; mkdir ~/common/model; mv ~/common/model{,/__init__}.py
release`, "treecache", "shared-nodes")
	assert.Equal(t, "22 22\n22 22\n1 1\n", c.stdout, c.stderr)
	assert.Contains(t, c.stderr, "add --software /shared/fs/me/code/tools\n")
	assert.Contains(t, c.stderr, "add --software /shared/fs/me/common\n")
}

func TestWithNoInstallationAFrozenSymlinkInPlaceLeadsToFrozenCodeOrToStorage(t *testing.T) {
	c := asFreezer(t, `mkdir src ~/{common,runs}; echo 'v = 1' >~/common/lab.py; touch ~/runs/plot.py; ln -s ~/common/lab.py ~/runs src
echo 'import os, lab; open(os.path.dirname(__file__) + "/runs/new", "w"); print(lab.v)' >src/train.py
held a --software src --software ~/common <<<'try --in-place src -- srun python src/train.py'
echo 'v = 22' >~/common/lab.py; release; ls ~/runs/new`)
	assert.Equal(t, "1\n", c.stdout, c.stderr)
}

func TestASnapshotThatAFrozenJobNamesWinsOverLinkedCode(t *testing.T) {
	c := asFreezer(t, `mkdir -p ~/lib/solver $packages/solver; edit() { echo "v = $1" >~/lib/solver/__init__.py; }
edit 1; treecache snapshot save ~/lib --out ~/paper.snap; edit 22; ln -s ~/lib/solver/__init__.py $packages/solver
held a <<<"try --snapshot ~/paper.snap --in-place ~/lib --in-place ~/env -- srun python -c 'import solver; print(solver.v)'"
edit 333; release`)
	assert.Equal(t, "1\n", c.stdout, c.stderr)
}

func TestSoftwareThatIsNamedInsideALivePathIsFrozen(t *testing.T) {
	c := asFreezer(t, `work=~/env/envs/work; mkdir -p ~/env/{conda-meta,condabin} data/tools; `+systemPython+` -m venv --without-pip $work
edit() { echo "v = $1" | tee $work/lib/$python/site-packages/lab.py data/tools/{tool,spared}.py >data/n.py; }
echo 'import lab; from data import n; from data.tools import tool, spared; print(lab.v, n.v, tool.v, spared.v)' >train.py; edit 1
job=". $work/bin/activate; try -- srun python train.py" flags="--software . --software $work --exclude data"
held a $flags <<<$job; SBATCH=--exclusive held b $flags --software data/tools --exclude data/tools/spared.py <<<$job
edit 22; release`, "treecache", "shared-nodes")
	assert.Equal(t, "1 22 22 22\n1 22 1 22\n", c.stdout, c.stderr)
	assert.NotContains(t, c.stderr, "NOT frozen")
}

func TestFrozenCodeDoesNotListTheLogOfARunningJob(t *testing.T) {
	c := asFreezer(t, `sbatch --quiet --nodelist=n2 --wrap='until [ -e ~/stop ]; do echo step; sleep 0.1; done'
until [ -s slurm-*.out ]; do sleep 0.1; done
echo 'import os; print(*os.listdir(os.path.dirname(__file__)))' >train.py
SBATCH=--nodelist=n1 held a --software . <<<'try -- srun python train.py; touch ~/stop'
scontrol release $(squeue --noheader --name=a.sh --format=%F); drain`)
	assert.Equal(t, "train.py\n", c.stdout, c.stderr)
}

func TestFrozenCodeGetsNoCompiledFileOfALaterVersion(t *testing.T) {
	c := asFreezer(t, `edit() { echo "v = $1" >lab.py; python -m compileall -qf --invalidation-mode unchecked-hash lab.py; }
echo 'import lab; print(lab.v)' >train.py; edit 1
held a --software . --exclude __pycache__ <<<'try -- srun python train.py'
edit 22; release`)
	assert.Equal(t, "1\n", c.stdout, c.stderr)
}

func TestNoFrozenBinaryLoadsAChangedLibrary(t *testing.T) {
	c := asFreezer(t, `link() { echo "int version(void), printf(const char *, ...); int $1(void) { return !printf(\"%d\\n\", version()); }" | gcc -xc - "${@:2}"; }
build ~/env/lib/libdeep.so 1; echo 'int x;' | gcc -shared -xc - -Wl,--no-as-needed -L ~/env/lib -ldeep '-Wl,-rpath,$ORIGIN' -o ~/env/lib/libsolver.so
link call -shared -fPIC -Wl,--no-as-needed -L ~/env/lib -lsolver -Wl,-rpath,$HOME/env/lib -o $packages/native.so
export PYTHONUNBUFFERED=1; echo "import ctypes, os, sys; ctypes.CDLL(sys.prefix + '/lib/$python/site-packages/native.so').call(); os.system(sys.argv[1] if sys.argv[1:] else '')" >train.py
held a <<END
try -- srun python train.py
try -- srun python train.py 'mv ~/libnew.so ~/env/lib/libdeep.so; python train.py'
try -- srun python train.py
try -- srun python -c 'import os, sys; os.stat(sys.prefix + "/lib/$python/site-packages/native.so"); print("unused"); os.system("touch ~/env/lib/libsolver.so")'
try --in-place ~/env -- srun python train.py
END
build ~/libnew.so 22; release; rm $packages/native.so
build libmodel.so 1; link main -L. -lmodel -Wl,-rpath,$PWD -o solver
held b --software . <<<'try -- srun ./solver; mv libnew.so libmodel.so; try -- srun ./solver; try --in-place . -- srun ./solver'
build libnew.so 22
release`)
	assert.Equal(t, "1\n1\nrefused\nrefused\nunused\n1\n1\nrefused\n1\n", c.stdout, c.stderr)
	assert.Contains(t, c.stderr, "add --in-place /shared/fs/me/env,")
	assert.Contains(t, c.stderr, `"/shared/fs/me/code/libmodel.so" has changed`)
}

func TestNoFrozenBinaryLoadsAChangedLibraryByARelativePath(t *testing.T) {
	c := asFreezer(t, `link() { echo 'int version(void); int main(void) { return !printf("%d\n", version()); }' | gcc -include stdio.h -xc - -xnone "$@"; }
mkdir lib; build lib/libmodel.so 1; link lib/libmodel.so -o by-name; link -Llib -lmodel -Wl,-rpath,lib -o by-rpath
held a --software . <<'END'
try -- srun ./by-name; mv new.so lib/libmodel.so
try -- srun ./by-name; try -- srun ./by-rpath
try --in-place lib -- srun ./by-name; try -- srun --chdir={treecache}$PWD ./by-rpath
END
build new.so 22; release`)
	assert.Equal(t, "1\nrefused\nrefused\n1\n1\n", c.stdout, c.stderr)
	assert.Contains(t, c.stderr, "add --in-place /shared/fs/me/code/lib,")
}

func TestAFrozenProjectsEditableInstallIsServedOrRefused(t *testing.T) {
	c := asFreezer(t, `mkdir scripts models; edit() { echo "version = $1" | tee config.py >models/net.py; }
echo 'import config, models.net; print(config.version, models.net.version)' | tee train.py >scripts/train.py
(echo "#!$HOME/env/bin/python"; cat train.py) >~/env/bin/fit; chmod +x ~/env/bin/fit; echo 'import os; os.system("fit")' >parent.py
edit 1; echo $PWD >$packages/project.pth
lines='try -- srun python parent.py; try -- srun fit; try -- srun env PYTHONPATH=/none python scripts/train.py; try -- srun python -I scripts/train.py'
held a --software . <<<$lines; SBATCH=--exclusive held b --software . <<<$lines
touch $packages/config.py
held c --software . <<<'try -- srun python scripts/train.py; PYTHONPATH=$PWD try -- srun python scripts/train.py'
rm $packages/config.py
echo 'import _hook' >$packages/project.pth; echo "import sys; sys.path.append('$PWD')" >$packages/_hook.py
held d --software . <<<'try -- srun python scripts/train.py'
echo 'import __editable___p_finder' >$packages/project.pth
finder() { printf '%s\n' "MAPPING = {'$1': '$PWD/config'}" "import os, sys; sys.path.append(os.path.dirname(MAPPING['$1']))" >$packages/__editable___p_finder.py; }
finder config; held e --software . <<<'try -- srun python scripts/train.py'
finder renamed; held f --software . <<<'try -- srun python scripts/train.py'
edit 22; release`, "treecache", "shared-nodes")
	assert.Equal(t, strings.Repeat("1 1\n1 1\n1 1\nrefused\n", 2)+"refused\n1 1\n"+"refused\n"+"1 1\nrefused\n", c.stdout, c.stderr)
	assert.Equal(t, 4, strings.Count(c.stderr, "first: export PYTHONPATH=/shared/fs/me/code"))
}

func TestACommandThatLoadsItsCodeThroughTheCacheIsNotRefused(t *testing.T) {
	c := asFreezer(t, `build libmodel.so 1; echo 'print("/treecache" in __file__)' >train.py
echo 'int version(void); int main(void) { return !printf("%d\n", version()); }' | gcc -include stdio.h -xc - -L. -lmodel -o solve
printf '#!%s\nprint("fit")\n' ~/env/bin/python >~/env/bin/fit; printf '#!/bin/sh\n' >~/env/bin/recipe; chmod +x ~/env/bin/{fit,recipe}
held a --software . <<'END'
LD_LIBRARY_PATH=:$PWD try -- srun ./solve --name solve recipe
LD_LIBRARY_PATH=. try -- srun ./solve
CLASSPATH=. R_LIBS_USER='~/R' try -- srun fit --method recipe
try -- srun fit -- recipe
PERL5LIB=. try -- srun perl train.py
END
held b <<'END'
try --software . --in-place ~/env -- srun sh -c "python {treecache}$PWD/train.py"
try --software . --in-place ~/env -- srun sh -c "python train.py {treecache}$HOME/env"
END
build libmodel.so 22; release`)
	assert.Equal(t, "1\n1\nfit\nrefused\nrefused\nTrue\nrefused\n", c.stdout, c.stderr)
	assert.Contains(t, c.stderr, "is a shell or a shell script")
}

func TestNamedCodeIsRunOnlyByCommandsThatAreKnownToLoadItThroughTheCache(t *testing.T) {
	c := asFreezer(t, `edit() { echo "version = $1" | tee model.py >$packages/installed.py; echo "int main(void) { return !printf(\"$1\\n\"); }" | gcc -include stdio.h -xc - -o solver; }
echo 'import model; print(model.version)' >train.py; echo '* python -c "import installed; print(installed.version)"' >ranks.conf
printf '#!/bin/sh\npython train.py\n' >rank.sh; printf '#!/bin/sh\nexec "$@"\n' >wrapper; chmod +x rank.sh wrapper
cp /usr/bin/xargs ~/env/bin/make; printf '#!%s\nimport os, sys; os.execvp(sys.argv[2], sys.argv[2:])\n' ~/env/bin/python >~/env/bin/conda; chmod +x ~/env/bin/conda
edit 1
held a --software . --exclude spared.py <<'END'
cp train.py spared.py; cp train.py generated.py
try -- srun timeout 100 env A=1 python train.py
try -- srun ./solver
try -- srun ./wrapper {treecache-exec} python train.py
try -- srun python spared.py
try --in-place ~/env -- srun --chdir={treecache}$PWD ./rank.sh
try -- srun python generated.py
try --in-place ~/env -- srun conda run python -m train
try -- srun make -a /dev/null
try -- srun env -i $(which python) -m train
try -- srun xargs -a /dev/null python -c 'import train'
try -- srun xargs -a /dev/null bash -c 'python train.py'
try -- srun xargs -a /dev/null ./solver
LD_PRELOAD=./solver try -- srun /bin/true
END
held b <<'END'
try -- srun --multi-prog ranks.conf
try --software . --in-place ~/env -- srun ./rank.sh
eval "$(treecache start -q)"; try -- srun --multi-prog ranks.conf; treecache stop
END
edit 22; release`)
	assert.Equal(t, strings.Repeat("1\n", 5)+strings.Repeat("refused\n", 11), c.stdout, c.stderr)
	for message, count := range map[string]int{
		"--exclude /shared/fs/me/code/generated.py": 1, "cannot tell what": 4, "by a relative path, which": 2, "leads to live code": 1,
		"the ranks would run live code": 2, "is a shell or a shell script": 1,
	} {
		assert.Equal(t, count, strings.Count(c.stderr, message), message)
	}
}

// The user edits both the environment and the code while the job waits.
func TestTheReadmesFirstJobWorksForAUserInTwoGroups(t *testing.T) {
	needRoot(t)
	readme, err := os.ReadFile("../README.md")
	require.NoError(t, err)
	blocks := regexp.MustCompile("(?s)## Your first job.*?```sh\n(.*?)```.*?```sh\n(.*?)```").FindStringSubmatch(strings.ReplaceAll(string(readme), "/projects/me", "/shared/fs/me"))
	require.NotNil(t, blocks)
	for name, quirks := range map[string][]string{"with no installation": nil, "with one": {"treecache"}} {
		t.Run(name, func(t *testing.T) {
			c := asFreezer(t, `[ $(id -G | wc -w) = 2 ]; base one 1; venv ~/one/bin/python3; PATH=${PATH#*:}
edit() { echo "version = $1" | tee ~/one/lib/$python/release.py $packages/installed.py >own.py; mkdir $packages/added$1; }
printf '#!%s\nimport installed; print(installed.version)\n' ~/env/bin/python >~/env/bin/tool; chmod +x ~/env/bin/tool
cat >train.py <<'END'
import os, subprocess, installed, own, release
print(release.version, installed.version, subprocess.getoutput("tool"), own.version, file=open("result" + os.environ["SLURM_PROCID"], "w"))
END
cat >job.sh <<'END'
`+blocks[1]+`END
edit 1; sbatch --quiet --exclusive --output=/dev/null --wrap='until [ -e edited ]; do sleep 0.1; done' # which keeps the job waiting
until [ -n "$(squeue --noheader --states=running)" ]; do sleep 0.1; done
`+blocks[2]+`edit 22; touch edited; drain; cat result* >/shared/logs/a.out; cp slurm-*.out /shared/logs/a.err`, quirks...)
			assert.Equal(t, strings.Repeat("1 1 1 22\n", 4), c.stdout, c.stderr)
		})
	}
}
