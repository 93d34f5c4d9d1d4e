package e2e

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// centreSoftware installs, deep in the centre's storage, a Python laid out as a conda
// environment, a venv on it with an editable install, and a module with an RPATH.
// From then on `only-root` requires that n1, the batch host, and the root were the
// only nodes to ask storage for anything, or with $FLAGS, for more than the way to a bind.
// With $IN_PLACE, each may also take its turns at watching storage, which are a stat a second.
const centreSoftware = `
at=/shared/storage/projects/me in=backing/projects/me
python=$(basename "$(realpath /usr/bin/python3)")
mkdir -p $in/conda/{bin,conda-meta,lib/$python/site-packages} $in/code/greeting $in/tool/{bin,lib} $in/dep/lib modules
cp /usr/bin/$python $in/conda/bin; ln -s $python $in/conda/bin/python
(cd /usr/lib/$python; cp -a --parents __pycache__ *.py encodings json re collections importlib /shared/$in/conda/lib/$python)
mkdir $in/conda/lib/$python/lib-dynload
printf '#!%s\nimport json, hello\n' $at/conda/bin/python >$in/conda/bin/entry; chmod +x $in/conda/bin/entry
cat >$in/conda/bin/long <<END; chmod +x $in/conda/bin/long
#!/bin/sh
'''exec' $at/conda/bin/python "\$0" "\$@"
' '''
import hello
END
echo 'import os; print(os.uname()[1], "cached")' >$in/conda/lib/$python/hello.py

mkdir -p $in/venv/{bin,lib/$python/site-packages}
ln -s $at/conda/bin/python $in/venv/bin/python; echo "home = $at/conda/bin" >$in/venv/pyvenv.cfg
echo $at/code >$in/venv/lib/$python/site-packages/__editable__.greeting.pth
echo 'import json, hello' >$in/code/greeting/__init__.py

echo 'const char *word(void) { return "cached"; }' | gcc -shared -xc - -o $in/dep/lib/libdep.so
echo 'int puts(const char *); const char *word(void); int main(void) { puts(word()); }' |
	gcc -xc - -o $in/tool/bin/tool -L$in/dep/lib -ldep -Wl,-rpath,$at/dep/lib
echo "prepend_path('PATH', '$at/tool/bin')" >modules/tool.lua

printf '#!/bin/sh\nsrun "$@"\n' >launch.sh; chmod +x launch.sh
echo '# as in Red Hat' >/etc/ssh/ssh_config.d/site.conf; echo 'Include /etc/ssh/ssh_config.d/*.conf' >>/etc/ssh/ssh_config
chown -R scientist backing

cat >bin/only-root <<'END'
#!/bin/sh -e
standin counts --server 10.1.0.254:7000 --reset >/dev/null
began=$(date +%s)
treecache run --report report ${FLAGS-} -- "$@"
standin counts --server 10.1.0.254:7000 | /usr/bin/python3 -I -c '
import json, os, sys, time
turns = (time.time() - int(sys.argv[1]) + 2) * bool(os.getenv("IN_PLACE"))
asked = {name: ops for name, ops in json.load(sys.stdin)["clients"].items() if ops["total"] > (ops["lookups"] + min(ops["stats"], turns)) * bool(os.getenv("FLAGS")) and name != "n1"}
assert len(asked) <= 1, asked' $began
END
chmod +x bin/only-root
`

func repeated(lines []string, times int) []string {
	return slices.Sorted(slices.Values(slices.Repeat(lines, times)))
}

func TestACondaEnvironmentIsFoundAndNeedsNoNamespace(t *testing.T) {
	c := inCentre(t, centreSoftware+`printf '#!/usr/bin/env python\nimport hello\n' >script; printf '#!/bin/sh\nexec "$@"\n' >wrapper; chmod +x script wrapper
batch --nodes=4 <<END
#!/bin/sh -e
export CONDA_PREFIX=$at/conda PATH=$at/conda/bin:\$PATH
only-root srun python -c 'import json, hello'
only-root srun $at/conda/bin/entry
only-root timeout 60 env X=1 srun ./script
only-root ./launch.sh long
only-root srun ./wrapper {treecache-exec} python -c 'import subprocess, sys; subprocess.run([sys.executable, "-c", "import hello"])' --mode eval
treecache run -- srun -N1 -w n2 sh -ec 'ssh n3 true; mkdir from; touch from/f; chgrp project from/f; rsync -a from/ to; stat -c %G to/f'
treecache run --no-find -- srun -N1 python -c 'import sys; print(sys.prefix)'
END`)
	assert.Equal(t, slices.Concat([]string{"/shared/storage/projects/me/conda"}, repeated(everyNode, 5), []string{"project"}), c.lines())
	assert.Equal(t, 5, strings.Count(c.stderr, `cached: "/shared/storage/projects/me/conda" (`))
}

func TestWhatRanksRecordOfTheirSoftwareOutlivesTheJob(t *testing.T) {
	c := inCentre(t, centreSoftware+`printf '#!/bin/sh\npython -c "import sys; print(sys.prefix)"\n' >next
cp -r /usr/lib/$python/{venv,logging} $in/conda/lib/$python
batch --nodes=2 <<END
#!/bin/sh -e
export CONDA_PREFIX=$at/conda PATH=$at/conda/bin:\$PATH
treecache run -q -- srun -N1 -w n2 python -c 'import os; os.system("sbatch -Q --output=later next")'
treecache run -q -- srun -N1 python -m venv --without-pip made
made/bin/python -c 'import sys; print(sys.base_prefix)'
END
cat later`)
	assert.Equal(t, repeated([]string{"/shared/storage/projects/me/conda"}, 2), c.lines())
}

func TestASubmittedJobGetsRealSearchPaths(t *testing.T) {
	c := inCentre(t, centreSoftware+`printf '#!/bin/sh\necho $PYTHONPATH $1 ${PIP_USER-unset}\n' >next
batch --nodes=2 <<END
#!/bin/sh -e
export PYTHONPATH=$at/code PATH=$at/conda/bin:\$PATH
treecache run -q --software $at/code -- srun -N1 -w n2 python -c 'import os, sys; os.system("echo \$PYTHONPATH; sbatch -Q --output=later next " + sys.executable)'
END
cat later`)
	const at = "/shared/storage/projects/me"
	assert.Regexp(t, "^/tmp/.*/mnt"+at+"/code\n"+at+"/code "+at+"/conda/bin/python unset\n$", c.stdout)
}

func TestAVenvAndItsBaseAreFoundAndNeedNoNamespace(t *testing.T) {
	c := inCentre(t, centreSoftware+`rm $in/venv/lib/$python/site-packages/*.pth
cat >$in/venv/lib/$python/site-packages/parent.py <<END
import os, sys
assert os.environ["VIRTUAL_ENV"] == "$at/venv" and sys.prefix != sys.base_prefix
assert open(os.environ["TREECACHE_PREFIX"] + "$at/venv/pyvenv.cfg").read() == "home = $at/conda/bin\n"
assert sorted(os.listdir(sys.prefix)) == ["bin", "lib", "pyvenv.cfg"]
assert open("/proc/self/uid_map").read().split()[2] == "4294967295"
os.execv(sys.executable, [sys.executable, "-c", "import child"])
END
echo 'import json, hello' >$in/venv/lib/$python/site-packages/child.py
printf '#!%s\nimport parent\n' $at/venv/bin/python >$in/venv/bin/entry; chmod +x $in/venv/bin/entry
batch --nodes=4 <<END
#!/bin/bash -e
only-root srun $at/venv/bin/python -c 'import child'
export VIRTUAL_ENV=$at/venv PATH=$at/venv/bin:\$PATH
only-root srun python -c 'import parent'
only-root srun entry
only-root srun /usr/bin/env X=1 $at/venv/bin/entry
only-root ./launch.sh $at/venv/bin/python -c 'import parent'
END`)
	assert.Equal(t, repeated(everyNode, 5), c.lines())
	assert.Equal(t, 5, strings.Count(c.stderr, `cached: "/shared/storage/projects/me/venv" "/shared/storage/projects/me/conda"`))
}

func TestAbsolutePathsLeadToStorageUnlessTheirTreeIsNamed(t *testing.T) {
	c := inCentre(t, centreSoftware+`batch --nodes=4 <<END
#!/bin/bash -e
. /usr/share/lmod/lmod/init/bash; module use /shared/modules; module load tool
export VIRTUAL_ENV=$at/venv PATH=$at/venv/bin:\$PATH
treecache run -q -- srun -N1 sh -ec 'python -c "import greeting" >/dev/null; tool; chgrp project out'
treecache run -q -- srun -N1 tool
treecache run -q -- srun -N1 python -c pass
export FLAGS="--software $at/tool --in-place $at/venv" TREECACHE_SOFTWARE=$at/code
IN_PLACE=1 only-root srun sh -c 'python -c "import greeting"; tool'
treecache run --in-place $at/venv -- {treecache-exec} sh -c 'ssh n3 echo ssh works >out2; cat out2'
END`)
	assert.Equal(t, slices.Concat(repeated([]string{"cached"}, 6), everyNode, []string{"ssh works"}), c.lines())
	const at = `"/shared/storage/projects/me/`
	assert.Contains(t, c.stderr, `left on storage: `+at+`code" (an editable install)`)
	assert.Contains(t, c.stderr, `left on storage: `+at+`dep/lib" (`+at+`tool/bin/tool" names it)`)
	assert.Contains(t, c.stderr, `at its own path: `+at+`dep/lib" (`+at+`tool/bin/tool" names it)`)
}

func TestNamedSoftwareIsServedAndRemembered(t *testing.T) {
	t.Parallel()
	dir := filesNamed(t, "a")
	command := []string{"-C", dir, "TREECACHE_MEMORY=" + t.TempDir(), "sh", "-ec", `"$0" local -q --nodes 1 --software . --in-place . -- cat a; "$0" memory`, treecachePath}
	assert.Contains(t, startProgram(t, "env", command...).wait(t).ok(t), dir)
}
