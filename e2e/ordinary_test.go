package e2e

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
)

// Each of these jobs gets at its environment by some other way than running its Python.
func TestJobsThatLookAroundTheirEnvironmentAreTheSameWithAndWithoutTheCache(t *testing.T) {
	needParityCentre(t)
	t.Run("venv", func(t *testing.T) {
		t.Parallel()
		compareWays(t, coherent, venv, []way{plain, noFlag},
			ordinaryJob{name: "leave", want: "left\nleft\nleft\n"},
			ordinaryJob{name: "around", want: "rate: 2 True\nrate: 3\nwritten\nTrue\nTrue\n"},
			ordinaryJob{name: "starter", want: "entry\nfunction\ndistinct\nalias\nfunction\ndistinct\n"},
			ordinaryJob{name: "install_between", want: "1\n2\n3\n"},
			ordinaryJob{name: "variables", want: `.*PYTHONPATH.*\n`},
			ordinaryJob{name: "uninstall", want: "extra==1\nremoved\n"},
			ordinaryJob{name: "new_venv", want: "/shared/fs/base\n"})
	})
	t.Run("modules", func(t *testing.T) {
		t.Parallel()
		compareWays(t, coherent, modules, []way{plain, noFlag, bySoftware, byInPlace},
			ordinaryJob{name: "unload_in_python", want: "tool1\n"},
			ordinaryJob{name: "purge", want: "2.0\n"},
			ordinaryJob{name: "link", want: "tool1\n/shared/fs/sw/tool1/lib\n"},
			ordinaryJob{name: "twice", want: "loaded\n"})
	})
	t.Run("own module", func(t *testing.T) {
		t.Parallel()
		compareWays(t, coherent, modules, []way{plain, noFlag}, ordinaryJob{name: "own_module", want: "1 1\n2 2\n3 3\n"})
	})
}

func TestWhatIsServedInPlaceCannotBeExcluded(t *testing.T) {
	t.Parallel()
	dir := openDir(t)
	shell(t, dir, "mkdir out")
	r := startProgram(t, treecachePath, "local", "--nodes", "1", "--in-place", dir, "--exclude", filepath.Join(dir, "out"), "--", "true").wait(t)
	assert.NotZero(t, r.code)
	assert.Contains(t, r.stderr, "cannot stay uncached")
}

// The first job is still running when the one that it has submitted starts beside it.
func TestAJobDoesNotUseTheCacheOfTheJobThatSubmittedIt(t *testing.T) {
	c := inCentre(t, `cat >second <<'END'
#!/bin/sh
echo second >backing/env/data; sleep 3.2 # for the clients to forget it
eval "$(treecache start)"
treecache run -- srun cat {treecache}/shared/storage/env/data >>seen
treecache stop
srun echo bare >>seen
END
cat >first <<'END'
#!/bin/sh -e
srun cat $TREECACHE_PREFIX/shared/storage/env/data >>seen
sbatch --quiet --wait --nodelist=n1 --mem=900 --output=later second
END
chmod +x first; chown -R scientist backing
batch --nodelist=n1 --mem=900 --wrap 'treecache run -- ./first'; cat seen; cat later >&2`)
	assert.Equal(t, "cached\nsecond\nbare\n", c.stdout)
}
