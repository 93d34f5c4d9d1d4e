package submit

import (
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestASaveStartsAgainOnlyForCompiledFilesAndOutput(t *testing.T) {
	mock(t, "squeue", "")
	for written, live := range map[string]string{"pkg/__pycache__/m.pyc": "pkg/__pycache__", "pkg/slurm-1.out": "pkg/slurm-1.out", "pkg/m.py": ""} {
		p := newProject(t)
		require.NoError(t, os.Mkdir(p.code+"/pkg", 0o755))
		require.NoError(t, p.begin(newRecordIn(here)))
		write := sync.OnceFunc(func() {
			time.Sleep(100 * time.Millisecond) // for a stamp that is plainly after the save's instant
			assert.NoError(t, os.MkdirAll(filepath.Dir(p.code+"/"+written), 0o755))
			assert.NoError(t, os.WriteFile(p.code+"/"+written, nil, 0o644))
		})
		r, record := p.request(), Record{Code: []string{p.code}}
		r.by, r.Storage.Omits = slurm{}, func(path string) bool { write(); return record.omits(path) }

		_, err := r.versionAtRest(t.Context(), p.store, &record, p.code)
		if live == "" {
			require.ErrorContains(t, err, "changed while the tree was being read")
		} else {
			require.NoError(t, err)
			assert.Equal(t, []string{p.code + "/" + live}, record.Live)
		}
	}
}
