package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// advisedEnv has an environment with an awkward name, whose solver is a shell, and a project. `follow LOG` saves as LOG advises, and prints the flags to add.
const advisedEnv = mountWork + `
export ENV_NAME='it'\''s $(touch PWNED) env'
mkdir -p "disk/$ENV_NAME"/{conda-meta,bin,share} disk/study
cp /bin/dash "disk/$ENV_NAME/bin/solver"
head -c 3M /dev/urandom | tee disk/study/table >"disk/$ENV_NAME/share/table"
cat >bin/follow <<'END'; chmod +x bin/follow
#!/bin/bash -e
eval "$(grep -A1 '^  snapshot ' $1 | sed 1d)" >&2
sed -n 's/^    add the flags: //p' $1
END
cat >login <<END
$(declare -p ENV_NAME)
export PATH="/shared/work/\$ENV_NAME/bin:\$PATH" TREECACHE_MEMORY=/shared/work/memory
cd /shared/work/study
END
`

func TestALaunchThatAChangedEnvironmentFailsPrintsLinesThatWork(t *testing.T) {
	c := inCentre(t, advisedEnv+`chown -R scientist disk
batch --nodes=2 <<'END'
#!/bin/bash -e
. ./login
# This is what a conda create does to the files of other environments.
relink='ln "/shared/disk/$1/table" $(mktemp -up /shared/disk)
	cat "$TREECACHE_PREFIX/shared/work/$1/table" >/dev/null && printf "%s\n" "$2"'
word=$'\e[2J \' \\ "!x $HOME \xff'
! treecache run -- srun -N1 solver -c "$relink" - "$ENV_NAME/share" "$word" 2>/shared/failed
eval "flags=($(follow /shared/failed))"
treecache run "${flags[@]}" -- srun -N1 solver -c "$relink" - "$ENV_NAME/share" "$word" 2>/shared/saved

! treecache run --software . -- srun -N1 solver -c "$relink" - study own 2>/shared/own

(
	eval "$(treecache start)"
	! treecache run -- srun -N1 solver -c "$relink" - "$ENV_NAME/share" never
	! treecache stop 2>/shared/stopped
)
eval "flags=($(follow /shared/stopped))"
eval "$(treecache start "${flags[@]}")"
treecache run -- srun -N1 solver -c "$relink" - "$ENV_NAME/share" step
treecache stop
find /shared/disk -name PWNED
END`)
	assert.Equal(t, "\x1b[2J ' \\ \"!x $HOME \xff\nstep\n", c.stdout)
	assert.Contains(t, c.file(t, "failed"), "NOT see later changes")
	assert.NotContains(t, c.file(t, "failed"), "\x1b")
	assert.Contains(t, c.file(t, "own"), "given to ranks")
	for _, log := range []string{"saved", "own"} {
		assert.NotContains(t, c.file(t, log), "snapshot save")
	}
}

func TestOnlyALargeSlowLaunchIsAdvisedToSaveItsEnvironment(t *testing.T) {
	c := inCentre(t, advisedEnv+`chown -R scientist disk
mkdir -p backing/big/{conda-meta,bin,lib/{0..80}}; cp /bin/dash backing/big/bin/solver; touch backing/big/lib/{0..80}/{0..99}
batch --nodes=2 <<'END'
#!/bin/bash -e
. ./login
solver=/shared/storage/big/bin/solver
treecache run -- srun $solver -c 'ls $TREECACHE_PREFIX/shared/storage/big/lib/7 | wc -l' 2>/shared/small
check='sleep ${PAUSE-0} & cd $TREECACHE_PREFIX/shared/storage/big; find lib -size 0 -type f | wc -l; wait'
PAUSE=10 treecache run -- srun $solver -c "$check" 2>/shared/large
treecache run $(follow /shared/large) -- srun $solver -c "$check" 2>/shared/saved
END`)
	assert.Equal(t, 4, strings.Count(c.stdout, "8100\n"))
	assert.Contains(t, c.file(t, "saved"), `from snapshot "/shared/work/study/big.snap"`)
	for _, log := range []string{"small", "saved"} {
		assert.NotContains(t, c.file(t, log), "snapshot save")
	}
}

func TestALaunchOnManySmallFilesPrintsLinesThatServeThemFromASnapshot(t *testing.T) {
	c := inCentre(t, advisedEnv+`chown -R scientist disk
mkdir -p backing/set/{0..80}; for f in backing/set/{0..80}/{0..99}; do echo "${f#backing/set/}" >$f; done
batch --nodes=2 <<'END'
#!/bin/bash -e
. ./login
check='sleep ${PAUSE-0} & cd $0; grep -r "" . | grep -cx "\./\(.*\):\1"; wait'
PAUSE=10 treecache run --path /shared/storage/set -- srun sh -c "$check" {treecache}/shared/storage/set 2>/shared/live
treecache run $(follow /shared/live) --path /shared/storage/set -- srun sh -c "$check" {treecache}/shared/storage/set 2>/shared/saved
END`)
	assert.Equal(t, strings.Repeat("8100\n", 4), c.stdout)
	assert.Contains(t, c.file(t, "live"), "small files")
	assert.Contains(t, c.file(t, "saved"), `from snapshot "/shared/work/study/set.snap"`)
	assert.NotContains(t, c.file(t, "saved"), "snapshot save")
}
