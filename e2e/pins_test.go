package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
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
