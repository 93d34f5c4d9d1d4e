package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/status"
)

func TestWritingBesideAScriptLeavesItsProjectAsItWas(t *testing.T) {
	t.Parallel()
	project := t.TempDir()
	for name, text := range map[string]string{
		"train.sh":       `cd "${0%/*}"; cat helper lib/module; ls; ls lib`,
		"helper":         "helper\n",
		"lib/module":     "module\n",
		"results/before": "",
	} {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(project, name)), 0o755))
		require.NoError(t, os.WriteFile(filepath.Join(project, name), []byte(text), 0o644))
	}
	// No flag names the project, and ranks write before they read.
	runLocal(t, 2, `cd `+project+`; mkdir -p out/$TREECACHE_RANK; touch log added results/new
		sh $TREECACHE_PREFIX`+project+`/train.sh >out/$TREECACHE_RANK/seen`).ok(t)
	for _, rank := range []string{"0", "1"} {
		assert.Equal(t, "helper\nmodule\nhelper\nlib\nresults\ntrain.sh\nmodule\n", readText(t, project, "out/"+rank+"/seen"))
	}
}

func TestScriptEditedAfterTheStartIsNeverRunEdited(t *testing.T) {
	t.Parallel()
	script := t.TempDir() + "/train.sh"
	require.NoError(t, os.WriteFile(script, []byte("echo first"), 0o644))
	r := runLocal(t, 1, `echo echo second >`+script+`; sh $TREECACHE_PREFIX`+script)
	assert.Equal(t, "first\n", r.ok(t))
}

func TestChangesBetweenPlanAndNodeDoNotGetIn(t *testing.T) {
	t.Parallel()
	r := startProgram(t, "bash", "-ec", `cd `+t.TempDir()+`; mkdir p; echo old >p/v1; echo new >p/v2; ln -s v1 p/current; touch p/removed
		echo 127.0.0.1 >hosts
		"$0" plan --hosts hosts --out job --path p --path p/current
		ln -sfn v2 p/current; rm p/removed; touch p/added
		coproc "$0" node --job job --dir state --host 127.0.0.1
		trap 'kill $COPROC_PID; wait' EXIT
		read -r _ _ prefix <&"${COPROC[0]}"
		cat "$prefix$PWD/p/current"; echo $(cd "$prefix$PWD/p"; echo *)
		LC_ALL=C cat "$prefix$PWD/p/removed" 2>&1 | sed 's/.*: //'`, treecachePath).wait(t)
	assert.Equal(t, "old\ncurrent removed v1 v2\nStale file handle\n", r.ok(t))
}

func TestCompilingAVenvDuringTheJobBreaksNoImport(t *testing.T) {
	ownCores(t, 4)
	venv := t.TempDir()
	site, modules := venv+"/lib/python3.12/site-packages", []string{"space.inner"}
	for i := range 40 {
		modules = append(modules, fmt.Sprint("p", i), fmt.Sprint("p", i, ".sub"), fmt.Sprint("p", i, ".sub.deep"))
	}
	for _, module := range modules {
		dir := filepath.Join(site, strings.ReplaceAll(module, ".", "/"))
		require.NoError(t, os.MkdirAll(dir, 0o755))
		require.NoError(t, os.WriteFile(dir+"/__init__.py", []byte("found = True"), 0o644))
	}
	require.NoError(t, os.WriteFile(site+"/p0/late.py", []byte("found = True"), 0o644))
	modules = append(modules, "p0.late")
	python := func(dir, code string) {
		startProgram(t, "env", "-u", "PYTHONDONTWRITEBYTECODE", "PYTHONPATH="+dir, "python3", "-c", code).wait(t).ok(t)
	}
	python(site, "import p0") // leaves one package compiled in part
	c := startCluster(t, 1, "--path", venv)
	calls := int64(-1)
	require.Eventually(t, func() bool {
		before := calls
		calls = status.Summarize(c.status(t)).Storage.Calls
		return calls == before
	}, patience, time.Second, "the root never came to rest")

	all := fmt.Sprintf("import importlib\nfor m in %q.split(): assert importlib.import_module(m).found", strings.Join(modules, " "))
	python(site, all)
	require.DirExists(t, site+"/p39/sub/deep/__pycache__")
	python(c.prefix(0)+site, all)
}
