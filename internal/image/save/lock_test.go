package save

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/image/format"
	"kestrel.example/treecache/internal/item"
)

// Ranks get a shared lock on any saved file, so none may be one that a writer had yet to finish.
func TestASaveRefusesAFileThatAWriterHasLocked(t *testing.T) {
	for name, size := range map[string]int64{"small": 100, "large": 2*item.ChunkSize + 1, "all holes": 100 * item.ChunkSize} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, map[string][]byte{"file": nil, "empty": nil, "read": []byte("whole")})
			require.NoError(t, os.Truncate(s.at("file"), size))
			lock := func(name string, how int) (fd int) {
				f, err := os.Open(s.at(name))
				require.NoError(t, err)
				t.Cleanup(func() { f.Close() })
				require.NoError(t, unix.Flock(int(f.Fd()), how))
				return int(f.Fd())
			}
			lock("empty", unix.LOCK_EX)
			lock("read", unix.LOCK_SH)
			writer := lock("file", unix.LOCK_EX)

			_, err := Save(t.Context(), s.dir, s.out, Choices{}, unlimited, new(Progress))
			require.ErrorContains(t, err, `/file" is locked by a process that may be writing it`)
			require.NoFileExists(t, s.out)

			require.NoError(t, unix.Flock(writer, unix.LOCK_UN))
			f, _ := s.save()
			s.requireSame(f)
		})
	}
}

func TestASaveTestsTheLocksThatAnEarlierReleaseDidNot(t *testing.T) {
	s := newSite(t, map[string][]byte{"file": []byte("half")})
	s.save()
	s.settle()
	s.remark(func(m *format.Marks) { m.LocksTested = false })
	writer, err := os.Open(s.at("file"))
	require.NoError(t, err)
	defer writer.Close()
	require.NoError(t, unix.Flock(int(writer.Fd()), unix.LOCK_EX))

	_, err = Save(t.Context(), s.dir, s.out, Choices{}, unlimited, new(Progress))
	require.ErrorContains(t, err, s.at("file"))

	require.NoError(t, unix.Flock(int(writer.Fd()), unix.LOCK_UN))
	f, progress := s.save()
	require.True(t, f.Marks().LocksTested)
	require.Zero(t, progress.Read.Load())
}
