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
func TestTheCodeThatFrozenSymlinksLeadToIsFrozenToo(t *testing.T) {
	c := asFreezer(t, `store=~/.cache/uv; mkdir -p $store/{fast,other} $packages/fast ~/{common,deeper,results} ~/env/{conda-meta,condabin,pkgs/p} src
edit() { echo "version = $1" | tee $store/fast/__init__.py ~/env/pkgs/p/packed.py ~/common/tools.py ~/deeper/deep.py ~/settings.py >src/own.py; echo $1 | tee ~/results/n >~/beside; }
edit 1; ln -s $store/fast/__init__.py $packages/fast; ln -s ~/env/pkgs/p/packed.py $PWD/src/own.py $packages
touch ~/common/__init__.py; ln -s ../common lib; ln -s ../deeper/deep.py ~/common; ln -s ~/settings.py ~/results .
cat >train.py <<'END'
import os, fast, packed, own, settings, lib.tools, lib.deep
print(*(m.version for m in (fast, packed, own, settings, lib.tools, lib.deep)), *(open(f"{os.path.dirname(__file__)}/{n}").read().strip() for n in ("results/n", "../beside")))
END
held a --software . <<<'try -- srun python train.py'
SBATCH=--exclusive held b --software . <<'END'
try -- srun python train.py
try -- srun --chdir={treecache}$PWD sh -c '~/env/bin/python -I -c "import fast, own; print(fast.version, own.version)"'
END
truncate -s 2G ~/huge.so; ln -s ~/huge.so ~/common
held c --software . </dev/null 2>/shared/logs/c.err || echo unsubmitted >/shared/logs/c.out
edit 22; rm -r $store ~/common/huge.so
release`, "treecache", "shared-nodes")
	assert.Equal(t, "1 1 1 1 1 1 22 22\n1 1 1 1 1 1 22 22\n1 1\nunsubmitted\n", c.stdout, c.stderr)
	assert.Contains(t, c.stderr, "--exclude /shared/fs/me/code/lib")
}

// The last two jobs have the links in place.
func TestALinkedDirectoryIsLiveUnlessItIsAPackageOrNamed(t *testing.T) {
	c := asFreezer(t, `mkdir -p ~/{runs/{a,b,c},sets/a/part,common/{nets,parts},tools,kit} src
touch ~/runs/{plot.py,{a,b,c}/{train.py,log}} ~/sets/a/{,part/}download.sh ~/common/parts/__init__.py
edit() { echo "v = $1" | tee ~/common/{nets/net,loss,unused}.py ~/kit/__init__.py >~/tools/tool.py; echo $1 | tee ~/{runs/a/n,sets/a/part/n} >~/kit/n; }
edit 1; ln -s ~/runs ~/tools ~/kit ~/common/train.py src; ln -s ~/sets/a src/data; ln -s a ~/runs/latest; echo 22 >~/runs/b/n; truncate -s 2G ~/sets/a/huge
mkdir -p $packages/tracker ~/common/tracker/{kept,gone}; touch $packages/tracker/__init__.py ~/common/tracker/{kept,gone}/train.py
echo 'from nets import net' >~/common/model.py; echo 'import loss' >~/common/parts/__init__.py
cat >~/common/train.py <<'END'
import os, sys, model, parts, tracker
here = os.path.dirname(__file__); sys.path.append(here)
from tools import tool
print(model.net.v, parts.loss.v, tool.v, *(open(f"{here}/{n}/n").read().strip() for n in ("kit", "runs/a", "runs/latest", "data/part")))
print(*sorted(os.listdir(here + "/runs")))
assert os.listdir(os.path.dirname(os.path.realpath(model.__file__)) + "/tracker") == ["kept"]
END
echo 'import os, kit; from tools import tool; print(kit.v, tool.v); open(os.path.dirname(__file__) + "/runs/a/new", "w")' >src/write.py
(while [ ! -e ~/stop ]; do echo >>~/runs/a/log; sleep 0.05; done) &
held a --software . --software ~/tools <<<'try --path ~/sets --in-place ~/tools -- srun python src/train.py'
held b --software src --software ~/tools <<<'try --in-place src -- srun python src/write.py'
held c --software src <<<'try --in-place src -- srun python src/write.py'
touch ~/stop; wait; edit 22; ln -sfn b ~/runs/latest; rm -r ~/runs/c ~/common/tracker/gone; mv ~/sets/a/part ~/moved; ln -s ~/moved ~/sets/a/part
release`)
	assert.Equal(t, "1 1 1 1 22 22 22\na b latest plot.py\n1 1\n1 22\n", c.stdout, c.stderr)
	assert.Equal(t, 1, strings.Count(c.stderr, "add --software /shared/fs/me/tools\n"), c.stderr)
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
