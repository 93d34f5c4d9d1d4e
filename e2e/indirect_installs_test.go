package e2e

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAnInstallIsNoticedWhereNeitherCommandNorPathLeadsToIt(t *testing.T) {
	t.Parallel()
	const site = "/.venv/lib/python3.12/site-packages"
	for name, c := range map[string]struct {
		layout, script, packages string
	}{
		"an interpreter among many": {"for i in $(seq 20); do mkdir -p $i/conda-meta; done", "#!$PWD/.venv/bin/python", site},
		"a script that activates":   {"true", "#!/bin/sh\n. $PWD/.venv/bin/activate", site},
		"a library of R":            {"true", "#!/bin/sh", "/rlib"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			project, file := t.TempDir(), t.TempDir()+"/s.snap"
			shell(t, project, c.layout+"; mkdir -p rlib .venv/bin ."+site+"/pkg; touch .venv/bin/activate; ln -s /bin/sh .venv/bin/python; "+
				`echo "`+c.script+`" >train; chmod +x train`)
			treecache(t, "snapshot", "save", project, "--out", file).ok(t)
			launch := func() string {
				r := startProgram(t, "env", "R_LIBS="+project+"/rlib", treecachePath,
					"local", "--nodes", "1", "--cache-size", "64MiB", "--snapshot", file, "--in-place", project, "--", project+"/train").wait(t)
				r.ok(t)
				return r.stderr
			}
			assert.NotContains(t, launch(), installNotice)
			require.NoError(t, os.Mkdir(project+c.packages+"/new", 0o755))
			assert.Contains(t, launch(), c.packages+`" changed after the save`)
		})
	}
}
