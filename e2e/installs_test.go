package e2e

import (
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/testbed/standin"
)

const installNotice = "Ranks will NOT see them"

// exported returns a mount of disk whose client keeps attributes and names for an hour.
func exported(t *testing.T, disk string) string {
	if _, err := exec.LookPath("bindfs"); err != nil {
		t.Skip("needs bindfs")
	}
	top := t.TempDir()
	shell(t, "/", "bindfs --no-allow-other -o attr_timeout=3600,entry_timeout=3600 "+disk+" "+top)
	t.Cleanup(func() { shell(t, "/", "fusermount3 -uz "+top) })
	return top
}

func TestAnInstallSinceTheSaveIsNoticedWhereverItIsAndWhateverStorageStamps(t *testing.T) {
	t.Parallel()
	behind := func(config standin.Config) func(*testing.T, string) string {
		return func(t *testing.T, disk string) string {
			config.Dir = disk
			return mountStandin(t, serveStandin(t, config), "root")
		}
	}
	const replace, upgrade = "rm -r pkg; mkdir pkg", "mv pkg-1.dist-info pkg-2.dist-info"
	for name, c := range map[string]struct {
		mount         func(*testing.T, string) string
		tree, install string
	}{
		"below the top":      {func(_ *testing.T, disk string) string { return disk }, "/project", replace},
		"cached attributes":  {exported, "/project/.venv", replace},
		"a clock that lags":  {behind(standin.Config{Age: time.Hour}), "/project/.venv", replace},
		"a union or a build": {behind(standin.Config{Restamp: standin.Union}), "/project/.venv", upgrade},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			disk, file := t.TempDir(), t.TempDir()+"/s.snap"
			const site = "/project/.venv/lib/python3.12/site-packages"
			shell(t, disk, "mkdir -p project/.venv/bin ."+site+"/pkg ."+site+"/pkg-1.dist-info")
			top := c.mount(t, disk)
			treecache(t, "snapshot", "save", top+c.tree, "--out", file).ok(t)
			launch := func() string {
				r := startProgram(t, "env", "PATH="+top+"/project/.venv/bin:"+os.Getenv("PATH"), treecachePath,
					"local", "--nodes", "1", "--cache-size", "64MiB", "--snapshot", file, "--", "true").wait(t)
				r.ok(t)
				return r.stderr
			}
			shell(t, disk+site, "mkdir __pycache__; mkdir ../../../passing; rmdir ../../../passing")
			assert.NotContains(t, launch(), installNotice)
			shell(t, disk+site, c.install)
			assert.Regexp(t, `site-packages" changed .*`+installNotice, launch())
		})
	}
}

func TestDiffLeavesNoTraceInTheTree(t *testing.T) {
	t.Parallel()
	disk, file := t.TempDir(), t.TempDir()+"/s.snap"
	require.NoError(t, os.WriteFile(disk+"/f", nil, 0o644))
	treecache(t, "snapshot", "save", exported(t, disk), "--out", file).ok(t)
	before := shell(t, disk, "stat -c %z .")
	treecache(t, "snapshot", "diff", file).ok(t)
	assert.Equal(t, before, shell(t, disk, "stat -c %z ."))
}
