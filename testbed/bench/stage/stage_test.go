package stage

import (
	"bytes"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var modified = time.Date(2021, time.March, 4, 5, 6, 7, 8, time.UTC)

// packed returns an archive, and the content of its file that spans several parts.
func packed(t *testing.T) (archive, large []byte) {
	dir := t.TempDir()
	large = make([]byte, 2*partSize+5)
	_, _ = rand.NewChaCha8([32]byte{}).Read(large)
	require.NoError(t, os.MkdirAll(filepath.Join(dir, "a/b"), 0o755))
	require.NoError(t, os.WriteFile(filepath.Join(dir, "a/b/large"), large, 0o555))
	require.NoError(t, os.Chtimes(filepath.Join(dir, "a/b/large"), modified, modified))
	require.NoError(t, os.WriteFile(filepath.Join(dir, "empty"), nil, 0o644))
	require.NoError(t, os.Symlink("a/b/large", filepath.Join(dir, "link")))
	var out bytes.Buffer
	require.NoError(t, Pack(&out, dir))
	return out.Bytes(), large
}

func TestAnArchiveKeepsContentModesTimesAndLinks(t *testing.T) {
	archive, large := packed(t)
	dir := t.TempDir()
	require.NoError(t, Unpack(dir, bytes.NewReader(archive)))

	link := filepath.Join(dir, "link")
	got, err := os.ReadFile(link)
	require.NoError(t, err)
	assert.True(t, bytes.Equal(large, got))
	info, err := os.Stat(link)
	require.NoError(t, err)
	assert.True(t, modified.Equal(info.ModTime()))
	assert.NotZero(t, info.Mode()&0o100)
	assert.FileExists(t, filepath.Join(dir, "empty"))
}

func TestAnArchiveCutShortIsAnError(t *testing.T) {
	archive, _ := packed(t)
	assert.ErrorIs(t, Unpack(t.TempDir(), bytes.NewReader(archive[:len(archive)-1])), io.ErrUnexpectedEOF)
}
