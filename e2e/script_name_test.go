package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// The script compares itself with an interpreter that is run by its own path. That one finds libnear.so by $ORIGIN.
func TestACachedScriptHasTheNameThatItHasWithNoCache(t *testing.T) {
	c := inCentre(t, centreSoftware+`cp -an /usr/lib/$python/{multiprocessing,lib-dynload} $in/conda/lib/$python
gcc -shared -xc /dev/null -o $in/conda/lib/libnear.so
cat >body <<'END'
import multiprocessing, os, sys
def paths(): return sys.executable, sys.prefix, sys.base_prefix, os.__file__, next(line.split()[-1] for line in open("/proc/self/maps") if "libnear" in line)
if __name__ == "__main__":
    with multiprocessing.get_context("spawn").Pool(1) as pool: assert pool.apply(paths) == paths()
    assert all(path.startswith(os.getenv("TREECACHE_PREFIX", "/shared")) for path in paths()), paths()
    assert sys.executable == sys.prefix + "/bin/python"
    print(open("/proc/self/comm").read().strip(), os.path.basename(sys.prefix))
END
script() { printf "#!$2\n" | cat - body >$in/$1; chmod +x $in/$1; }
script conda/bin/train $at/conda/bin/python
script venv/bin/train "$at/venv/bin/python -u"
script venv/bin/by-env '/usr/bin/env python'
script venv/bin/by-shell "/bin/sh\n'''exec' $at/venv/bin/python \"\$0\" \"\$@\"\n' '''"
printf '#!/bin/sh\nexec "${0%%/*}/python" "$@"\n' >$in/conda/bin/starter; chmod +x $in/conda/bin/starter
script conda/bin/by-script $at/conda/bin/starter
cat >steps <<END
for script in conda/bin/train venv/bin/train venv/bin/by-env venv/bin/by-shell conda/bin/by-script; do
	srun -n2 --overcommit --export='ALL,LD_PRELOAD=\$ORIGIN/../lib/libnear.so' $at/\$script | uniq -d
done
END
batch -N1 <<END
#!/bin/sh -e
export VIRTUAL_ENV=$at/venv CONDA_PREFIX=$at/conda PATH=$at/venv/bin:$at/conda/bin:\$PATH PYTHONDONTWRITEBYTECODE=1
sh steps
treecache run -q -- sh steps
END`)
	const names = "train conda\ntrain venv\npython venv\npython venv\npython conda\n"
	assert.Equal(t, names+names, c.stdout, c.stderr)
}

func TestARankGetsItsScriptsNameWithoutWritingToTheNodesDisk(t *testing.T) {
	c := inCentre(t, `mkdir -p backing/conda/conda-meta; install -D /bin/cat backing/conda/bin/cat
echo '#!/shared/storage/conda/bin/cat' | install /dev/stdin backing/conda/bin/train
as-user PATH=/shared/storage/conda/bin:$PATH bash -ec 'eval "$(treecache start -q)"
chmod 500 $TREECACHE_DIR/0/entrance; treecache run -- train /proc/self/comm | tail -1
chmod 700 $TREECACHE_DIR/0/entrance; treecache stop'`)
	assert.Equal(t, "train\n", c.stdout)
}
