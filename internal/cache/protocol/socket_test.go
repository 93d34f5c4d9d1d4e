package protocol

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/job"
)

func TestDiallingWritesNothingToTheDisk(t *testing.T) {
	dir := t.TempDir()
	l, err := Listen(job.Dir(dir))
	require.NoError(t, err)
	defer l.Close()
	var before, after unix.Stat_t
	require.NoError(t, unix.Stat(filepath.Join(dir, socketName), &before))
	require.Greater(t, before.Atim.Nano(), before.Ctim.Nano(), "or relatime would update it")
	conn, err := Dial(job.Dir(dir))
	require.NoError(t, err)
	defer conn.Close()
	require.NoError(t, unix.Stat(filepath.Join(dir, socketName), &after))
	require.Equal(t, before, after)
}
