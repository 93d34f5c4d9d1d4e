package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestAFrozenEditableProjectHidesNoOtherModule(t *testing.T) {
	c := asFreezer(t, `mkdir scripts lab json ~/other; touch lab/__init__.py json/x.py; echo $PWD >$packages/project.pth; echo ~/other >$packages/other.pth
echo 'import lab, statistics; print(statistics.mean([2, 4]))' | tee train.py >scripts/train.py
job() { held $1 --software . <<<"try -- srun python ${2:-scripts/train.py}"; }
job a
echo 'def mean(x): return 0' >statistics.py; job b; job c train.py; rm statistics.py
mkdir $packages/scripts; touch $packages/scripts/other.py; job d
touch $packages/scripts/__init__.py test.py {.,~/other}/setup.py; job a2 train.py; rm -r $packages/scripts test.py setup.py
touch fast.py $packages/fast.abi3.so; job e; rm fast.py
touch near.py ~/other/near.py; job f; rm near.py
base one 1; venv ~/one/bin/python3; sed -i 's/= false/= true/' ~/env/pyvenv.cfg; echo $PWD >$packages/project.pth
rm -f ~/one/lib/$python/site-packages; mkdir ~/one/lib/$python/site-packages; touch {.,~/one/lib/$python/site-packages}/based.py; job g
release`, "treecache", "shared-nodes")
	assert.Equal(t, "3\n3\n"+strings.Repeat("refused\n", 6), c.stdout, c.stderr)
	for _, name := range []string{"statistics", "scripts", "fast", "near", "based"} {
		assert.Contains(t, c.stderr, `your "`+name+`" would then hide another module`)
	}
}
