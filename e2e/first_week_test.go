package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestFrozenLaunchesThatDoNotGetTheCentresPrefixRunByTheirOwn(t *testing.T) {
	c := asFreezer(t, `echo 'version = 1' >$packages/pkg.py
echo 'import pkg; print(pkg.version)' >train.py
SBATCH=--nodes=4 held a <<'JOB'
for i in 1 2 3 4; do try -- srun -N1 -n1 --exact python train.py & done; wait
JOB
held b <<<'sg project -c "treecache run -q -- srun python train.py"'
echo 'version = 22' >$packages/pkg.py
release`, "treecache")
	assert.Equal(t, "1\n1\n1\n1\n1\n", c.stdout)
}

func TestTheAdvisedFlagsAreAcceptedOfAUserInTwoGroups(t *testing.T) {
	c := asFreezer(t, `mkdir -p ~/solver/{bin,lib}; build ~/solver/lib/libv.so 3
echo 'int printf(const char *, ...), version(void); int main(void) { printf("%d\n", version()); }' |
	gcc -xc - -o ~/solver/bin/solve -L$HOME/solver/lib -lv -Wl,-rpath,$HOME/solver/lib
cat >/shared/logs/job <<'JOB'
#!/bin/bash
flags=$(treecache run -- srun solve 2>&1 | sed -n 's/^ *add the flags: //p')
echo $flags; treecache run -q $flags -- srun solve
JOB
PATH=~/solver/bin:/shared/bin:/usr/bin:/bin sbatch --quiet --output=/shared/logs/a.out --error=/shared/logs/a.err /shared/logs/job; drain`)
	assert.Equal(t, "--in-place /shared/fs/me/solver\n3\n", c.stdout)
}

func TestAnEmptyEntryOfPythonPathLeadsToTheFrozenCode(t *testing.T) {
	c := asFreezer(t, `mkdir scripts src; echo 'version = 1' | tee lab.py >src/tool.py
echo 'import lab, tool; print(lab.version, tool.version)' >scripts/train.py
held a --software . <<'JOB'
PYTHONPATH=$PWD/src:$PYTHONPATH try -- srun python scripts/train.py
try -- srun env PYTHONPATH=:$PWD/src python scripts/train.py
JOB
echo 'version = 22' | tee lab.py >src/tool.py
release`)
	assert.Equal(t, "1 1\n1 1\n", c.stdout)
}
