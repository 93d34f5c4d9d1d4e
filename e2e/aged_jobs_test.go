package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// A running job's longest timers are of five minutes. These jobs outlast them all in real time, so that runPasses sees
// any crash that one causes. Their file comes early in the alphabet, so that other tests run meanwhile.
const (
	agedSteps, agedStep = 31, 10
	agedLasts           = "LASTS=7m"
)

// aged is smallVenv with a package of many modules, and input of as many files. Each rank of train.py uses another of
// both at each step, and then prints a digest of them all. `want` has that of a run with no cache.
// `job NAME LINE` writes a script that prints to /shared/logs/NAME.out.
var aged = manualsPaths + smallVenv + fmt.Sprintf(`steps=%d step=%d
mkdir ../data; install -do scientist /shared/{kept,memory}; bindfs /shared/{kept,memory}
for i in $(seq $steps); do echo "value = '$RANDOM'" >$(dirname $package)/part$i.py; head -c 2500000 /dev/urandom >../data/$i; done
cat >train.py <<END
import hashlib, importlib, os, sys, time
digest, began = hashlib.sha256(), time.monotonic()
for i in range(1, $steps + 1):
    time.sleep(max(began + i * int(sys.argv[2]) - time.monotonic(), 0))
    digest.update(importlib.import_module(f"part{i}").value.encode() + open(f"{sys.argv[1]}/{i}", "rb").read())
    assert not os.path.exists(f"{sys.argv[1]}/missing{i}")
sys.stdout.write(digest.hexdigest() + "\n")
END
../env/bin/python -B train.py ../data 0 >/shared/want
me() { as-user TREECACHE_LOG=info TREECACHE_CACHE_SIZE=512MiB TREECACHE_MEMORY=/shared/memory TREECACHE_MEMORY_SIZE=64MiB PATH=/projects/me/env/bin:$PATH "$@"; }
job() { printf '#!/bin/bash -e\n#SBATCH --output=/shared/logs/%%s.out --error=/shared/logs/%%s.err\n%%s\necho passed\n' $1 $1 "$2" >/shared/$1.sh; }
train="python train.py {treecache}/projects/me/data"
`, agedSteps, agedStep)

// assertAged checks that each job's two ranks have given the uncached result.
func (c centre) assertAged(t *testing.T, jobs ...string) {
	t.Helper()
	for _, job := range jobs {
		assert.Equal(t, strings.Repeat(c.file(t, "want"), 2)+"passed\n", c.file(t, "logs/"+job+".out"), "%s: %s", job, c.file(t, "logs/"+job+".err"))
	}
}

func TestEachKindOfLaunchOutlastsEveryTimer(t *testing.T) {
	c := inCentre(t, aged+`
me treecache snapshot save ../env --out ../env.snap >&2
job earlier "treecache run -- srun $train 0"
me sbatch --quiet --wait --nodes=2 /shared/earlier.sh
ls /shared/memory/memory-*/* >&2
job live "treecache run --no-remember -- srun $train $step"
job remembered "treecache run -- srun $train $step"
job snapshot "treecache run --no-remember --snapshot ../env.snap -- srun $train $step"
job submitted "treecache run --software . -- srun $train $step"
for job in live remembered snapshot; do me sbatch --quiet --nodes=2 --mem=1024 /shared/$job.sh; done
me treecache submit -- sbatch --quiet --nodes=2 --mem=1024 /shared/submitted.sh
until idle; do sleep 1; done; cd /shared; umount --lazy memory`, agedLasts)
	c.assertAged(t, "live", "remembered", "snapshot", "submitted")
	assert.Contains(t, c.file(t, "logs/live.err"), "environments are secured")
	assert.NotContains(t, c.file(t, "logs/remembered.err"), "will read its software anew")
}

func TestLaunchesAtASiteOutlastEveryTimer(t *testing.T) {
	c := inCentre(t, aged+`
job automatic "srun /treecache/projects/me/env/bin/python train.py /treecache/projects/me/data $step"
job readers "treecache run --no-remember --readers 2 --path ../data -- srun $train $step"
for job in automatic readers; do me sbatch --quiet --nodes=2 /shared/$job.sh; done
until idle; do sleep 1; done; cd /shared; umount --lazy memory`, "treecache", "CENTRE_SITE=mount = /projects", agedLasts)
	c.assertAged(t, "automatic", "readers")
}
