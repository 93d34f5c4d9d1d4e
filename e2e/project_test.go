package e2e

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/testbed/standin"
)

// deepProject makes a project four deep, with a script, a package of ten modules and a
// program. `count NAME COMMAND...` saves what a command costs storage from cold clients.
const deepProject = `work=$at/study/run backing=/shared/$in/study/run
mkdir -p $backing/pkg $in/home; rm $in/venv/lib/$python/site-packages/*.pth
for i in $(seq 0 9); do echo "import json" >$backing/pkg/m$i.py; echo "from . import m$i" >>$backing/pkg/__init__.py; done
echo 'import os, pkg, sys; print(os.getcwd(), file=open(sys.argv[1], "a"))' | tee $backing/train.py >$backing/pkg/__main__.py
cp /bin/true $backing/solve; /usr/bin/python3 -m compileall -q $backing/pkg
cat >bin/count <<'END'
#!/bin/sh -e
name=$1; shift
sleep 3.1; standin counts --server 10.1.0.254:7000 --reset >/dev/null
"$@"
standin counts --server 10.1.0.254:7000 >/shared/count-$name
END
chmod +x bin/count
login="cd $work; export HOME=$at/home TREECACHE_MEMORY=/shared/memory"
conda="export CONDA_PREFIX=$at/conda PATH=$at/conda/bin:\$PATH"
venv="export VIRTUAL_ENV=$at/venv PATH=$at/venv/bin:\$PATH"
`

const projectDir = "/shared/storage/projects/me/study/run"

// saved returns what `count name` saw.
func (c centre) saved(t *testing.T, name string) (counts standin.Counts) {
	require.NoError(t, json.Unmarshal([]byte(c.file(t, "count-"+name)), &counts))
	return counts
}

// mostOfTheRest returns the most operations that `count name` saw from a node other than the root.
func (c centre) mostOfTheRest(t *testing.T, name string) (most int64) {
	counts := c.saved(t, name)
	t.Logf("storage's operations in %q, by host: %+v", name, counts.Clients)
	require.Positive(t, counts.Clients["n1"].Total, "the root")
	for _, node := range []string{"n2", "n3", "n4"} {
		most = max(most, counts.Clients[node].Total)
	}
	return most
}

func TestAProjectCostsANodeNoMoreThanSrunTrue(t *testing.T) {
	ownCores(t, 8)
	for _, kind := range []string{"conda", "venv"} {
		t.Run(kind, func(t *testing.T) {
			c := inCentre(t, centreSoftware+deepProject+`batch --nodes=4 --ntasks-per-node=2 <<END
#!/bin/sh -e
$login
count true srun /bin/true
$`+kind+`
run="treecache run -q --software . -- srun"
count script \$run python train.py /shared/real
count solve \$run ./solve
count chdir \$run --chdir {treecache}$work python train.py /shared/frozen
count module \$run --chdir={treecache}$work python -m pkg /shared/frozen
END`, "work-on-storage")
			baseline := c.mostOfTheRest(t, "true")
			assert.Positive(t, baseline)
			assert.LessOrEqual(t, c.mostOfTheRest(t, "script"), baseline)
			assert.LessOrEqual(t, c.mostOfTheRest(t, "solve"), baseline)
			assert.Zero(t, c.mostOfTheRest(t, "chdir"))
			assert.Zero(t, c.mostOfTheRest(t, "module"))
			assert.Equal(t, strings.Repeat(projectDir+"\n", 8), c.file(t, "real"))
			assert.Equal(t, 16, strings.Count(c.file(t, "frozen"), "/mnt"+projectDir+"\n"))
			assert.NotContains(t, c.stderr, "error")
		})
	}
}

func TestARankReadsNothingOfATreeInPlaceFromStorageOnItsWayIn(t *testing.T) {
	ownCores(t, 4)
	c := inCentre(t, centreSoftware+deepProject+`batch --nodes=4 <<END
#!/bin/sh -e
$login; $conda
count it treecache run -q --in-place $at/conda --software . -- srun python train.py /dev/null
END`, "work-on-storage")
	require.NotEmpty(t, c.counts(t).Files)
	for file, reads := range c.counts(t).Files {
		assert.Equal(t, 1, reads, file)
	}
}

func TestALaunchPrintsTheFlagsThatLeaveNothingOnStorage(t *testing.T) {
	c := inCentre(t, centreSoftware+deepProject+`seq -f n%g 9600 >hosts
batch --nodes=2 <<END
#!/bin/sh -e
$login; $conda; PATH=\$PATH:$at/tool/bin
treecache run --dry-run -- srun python train.py 'a b' >/shared/dry
treecache run --dry-run --hosts /shared/hosts -- srun python train.py 'a b' >/shared/dry-large
treecache run --dry-run --hosts /shared/hosts --software $at/tool --in-place $at/dep/lib -- srun tool >/shared/large
treecache run --dry-run --exclude $at/conda -- srun python -c pass >/shared/excluded
treecache run -q -- srun python train.py /dev/null 2>/shared/first
flags=\$(sed -n 's/^  add the flags: //p' /shared/first)
treecache run \$flags -q -- srun python train.py /dev/null 2>/shared/second
END`, "work-on-storage")
	assert.Contains(t, c.file(t, "dry"), `cached: "/shared/storage/projects/me/conda"`)
	assert.Contains(t, c.file(t, "dry"), "\n  add the flags: --software . --software /shared/storage/projects/me/tool --in-place /shared/storage/projects/me/dep/lib\n")
	assert.Contains(t, c.file(t, "dry-large"), "\n  add the flags: --software . --software /shared/storage/projects/me/tool --in-place /shared/storage/projects/me/dep/lib\n  give the launcher: --chdir='{treecache}'\"$(pwd -P)\"\n")
	assert.NotContains(t, c.file(t, "dry")+c.file(t, "dry-large"), "a b", "the shell may have put this job's variables in an argument")
	assert.Contains(t, c.file(t, "dry-large"), "uncached software that can need thousands more")
	assert.NotContains(t, c.file(t, "dry"), "operations", "it cannot know what is left costs")
	assert.Contains(t, c.file(t, "large"), "about 12800 operations a second")
	assert.Contains(t, c.file(t, "excluded"), "no software would be cached")
	assert.Contains(t, c.file(t, "first"), `left on storage: "`+projectDir+`"`)
	assert.Contains(t, c.file(t, "second"), `cached: "`+projectDir+`"`)
	assert.NotContains(t, c.file(t, "second"), "left on storage")
}

func TestPlanAndExecMoveAProjectAsRunDoes(t *testing.T) {
	t.Parallel()
	dir := openDir(t)
	shell(t, dir, `echo 'import os, sys; print(__file__, os.getcwd()); open(sys.argv[1], "w").write("out")' >train.py; echo 127.0.0.1 >hosts`)
	state := openDir(t)
	out := startProgram(t, "sh", "-ec", `cd "$1"
		"$0" plan --hosts hosts --software . --out "$2/job" -- python3 train.py
		"$0" node --job "$2/job" --dir "$2" --host 127.0.0.1 >/dev/null & trap "kill $!; wait" EXIT
		"$0" exec --dir "$2" -- python3 train.py "$1/result"; cat result`, treecachePath, dir, state).wait(t).ok(t)
	assert.Equal(t, state+"/0/mnt"+dir+"/train.py "+dir+"\nout", out)
}
