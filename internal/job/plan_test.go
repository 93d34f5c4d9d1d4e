package job

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func options(nodes int) Spec {
	return Spec{
		Nodes: make([]Address, nodes), FanOut: DefaultFanOut, MostTrees: DefaultTrees, StorageCalls: DefaultStorageCalls,
		MaxFetches: DefaultMaxFetches, Skew: DefaultSkew, Deadline: DefaultDeadline,
	}
}

func openSnapshot(file string) (version, dir string, err error) { return file + ".1", "/stack", nil }

// workIn makes dirs in a fresh working directory, and returns that.
func workIn(t *testing.T, dirs ...string) string {
	cwd, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	t.Chdir(cwd)
	for _, dir := range dirs {
		require.NoError(t, os.MkdirAll(dir, 0o755))
	}
	return cwd
}

func TestPlanPinsWhatIsNamedOrImpliedOnce(t *testing.T) {
	cwd := workIn(t, "env", "input", "stack.snap")
	o := options(2)
	o.Paths, o.Preloads, o.Snapshots = []string{"env", "./env/", PrefixMark + cwd + "/input"}, []string{"input"}, []string{"stack.snap"}
	command := []string{"/bin/sh", "-c", `python train.py --rate 0.5 --in="$TREECACHE_PREFIX/data/a" https://x.example/y >/dev/null`, "/two words"}
	environ := []string{"PYTHONPATH=/lib/py::" + cwd + "/env", "EDITOR=/usr/bin/vi"}

	s, err := Plan(o, command, environ, openSnapshot)
	require.NoError(t, err)
	assert.Equal(t, []string{cwd + "/env", cwd + "/input"}, s.Paths)
	assert.Equal(t, []string{
		cwd, cwd + "/env", cwd + "/input", cwd + "/stack.snap.1",
		"/bin/sh", cwd + "/train.py", "/data/a", "/two", "/two words", "/lib/py",
	}, s.Pins)
	assert.NotZero(t, s.Key)
}

func TestPlanHintsAtTheWorkingDirectoryAndTheScripts(t *testing.T) {
	cwd := workIn(t, "code", "input")
	o := options(1)
	o.Paths = []string{"input"}
	command := []string{"srun", "/bin/sh", "$TREECACHE_PREFIX" + cwd + "/code/train.py", "input/a.h5"}
	s, err := Plan(o, command, nil, nil)
	require.NoError(t, err)
	assert.Equal(t, []string{cwd + "/input", cwd, cwd + "/code"}, s.Hints)
}

func TestPlanFollowsSymlinksWhereTheKernelWould(t *testing.T) {
	cwd := workIn(t, "envs/a/lib", "envs/b")
	require.NoError(t, os.Symlink("envs/a", "current"))
	o := options(1)
	o.Paths, o.InPlace = []string{"current/../b"}, []string{"envs/a/lib", "current"}
	s, err := Plan(o, nil, nil, nil)
	require.NoError(t, err)
	assert.Equal(t, []string{cwd + "/envs/b"}, s.Paths)
	assert.Equal(t, []string{cwd + "/envs/a"}, s.InPlace)
	assert.Contains(t, s.Pins, cwd+"/current")
}

func TestPlanNamesTheCauseOfBadOptions(t *testing.T) {
	cwd := workIn(t)
	require.NoError(t, os.WriteFile("file", nil, 0o644))
	for want, spoil := range map[string]func(*Spec){
		"--fan-out must":                        func(o *Spec) { o.FanOut = 0 },
		"--stripes must":                        func(o *Spec) { o.MostTrees = MaxTrees + 1 },
		"--storage-ops must":                    func(o *Spec) { o.StorageOps = -1 },
		"--max-fetches must":                    func(o *Spec) { o.MaxFetches = 0 },
		"--storage-calls must":                  func(o *Spec) { o.StorageCalls = 0 },
		"--deadline must":                       func(o *Spec) { o.Deadline = 0 },
		"--clock-skew must":                     func(o *Spec) { o.Skew = time.Hour },
		`--path: "` + cwd + `/gone": no such`:   func(o *Spec) { o.Paths = []string{"gone"} },
		"--preload: the path is empty":          func(o *Spec) { o.Preloads = []string{""} },
		`--in-place: "` + cwd + `/file": not a`: func(o *Spec) { o.InPlace = []string{"file"} },
		`--in-place: "/" is the whole machine`:  func(o *Spec) { o.InPlace = []string{"/"} },
	} {
		o := options(1)
		spoil(&o)
		_, err := Plan(o, nil, nil, nil)
		assert.ErrorContains(t, err, want)
	}
}
