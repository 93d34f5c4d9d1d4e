package submit

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/image/save"
)

// A queue is a scheduler that only lists jobs.
type queue struct {
	flux
	listing string
	err     error
}

func (q queue) jobs(context.Context) (string, error) { return q.listing, q.err }

func TestAVersionStaysWhileAnyJobMayNeedIt(t *testing.T) {
	store, code := t.TempDir()+"/store", RealPath(t.TempDir())
	edit := func(text string) { require.NoError(t, os.WriteFile(code+"/main.py", []byte(text), 0o644)) }
	freeze := func(cluster string) (file, version string) {
		r := Request{Storage: save.Storage{Calls: 4, Skew: 50 * time.Millisecond}, Progress: new(save.Progress), Notify: t.Logf}
		record := Record{Code: []string{code}}
		file = newRecordIn(store + cluster)
		require.NoError(t, r.freeze(t.Context(), &record, file))
		return file, record.Versions[code]
	}
	pruneHere := func(q queue) { require.Equal(t, q.err, prune(t.Context(), q, store+"/here")) }
	edit("1")
	first, old := freeze("/here")
	elsewhere, same := freeze("/there")
	require.Equal(t, old, same, "the file is under 40 s old, but has not changed")
	edit("22")
	_, newest := freeze("/here")

	require.NoError(t, noteQueued(t.Context(), queue{listing: markFor(elsewhere)}, elsewhere))
	pruneHere(queue{})
	assert.FileExists(t, first, "the scheduler has never listed its job")

	require.NoError(t, noteQueued(t.Context(), queue{listing: markFor(first)}, first))
	pruneHere(queue{listing: markFor(first)})
	pruneHere(queue{err: errors.New("no answer")})
	assert.FileExists(t, first)

	pruneHere(queue{})
	assert.NoFileExists(t, first)
	assert.FileExists(t, old, "another cluster's job has it too")

	saving := newRecordIn(store + "/here")
	require.NoError(t, os.WriteFile(saving, nil, 0o600))
	require.NoError(t, prune(t.Context(), queue{}, filepath.Dir(elsewhere)))
	assert.FileExists(t, old, "a submission that is saving may take it")

	require.NoError(t, os.Chtimes(saving, time.Time{}, time.Now().Add(-doubtLasts-time.Hour)))
	pruneHere(queue{})
	assert.NoFileExists(t, old)
	assert.FileExists(t, newest)
}

func TestAMarkKeepsAnyPath(t *testing.T) {
	const record = "/home/a b/it's,=%2F\"\xff/X" + recordEnding
	assert.Equal(t, record, recordIn(`my comment `+markFor("/earlier"+recordEnding)+` "`+markFor(record)+`"`))
	assert.Empty(t, recordIn("(null)"))
}
