package supervisor

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/job"
)

func TestANodeThatStartsAgainRemovesOnlyOtherJobsOldLedgers(t *testing.T) {
	dir, own, other := filepath.Join(t.TempDir(), "nodes"), &job.Spec{Key: job.NewKey()}, &job.Spec{Key: job.NewKey()}
	require.NoError(t, os.Mkdir(dir, 0o700))
	old := func(name string) string {
		path := filepath.Join(dir, "ledger-"+name)
		require.NoError(t, os.WriteFile(path, nil, 0o600))
		require.NoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(-2*ledgerLife)))
		return path
	}
	first, sibling, ended := old(own.NoteName(0)), old(own.NoteName(1)), old(other.NoteName(1))
	f, _ := openInShm(dir, own.NoteName(0))
	require.NoError(t, f.Close())
	assert.FileExists(t, first)
	assert.FileExists(t, sibling)
	assert.NoFileExists(t, ended)
}

func TestALongJobsLedgerIsNotOldWhenItsNodeIsKilled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		path := filepath.Join(dir, "ledger-long")
		require.NoError(t, os.WriteFile(path, nil, 0o600))
		keepFresh(path)
		time.Sleep(10*ledgerLife + time.Minute)
		info, err := os.Stat(path)
		require.NoError(t, err)
		assert.WithinDuration(t, time.Now(), info.ModTime(), ledgerLife/2)
	})
}
