package storage

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// mapped maps a file for writing, and dirties every page, so that no later store is stamped.
func (s site) mapped(name string) []byte {
	f, err := os.OpenFile(s.at(name), os.O_RDWR, 0)
	require.NoError(s, err)
	defer f.Close()
	pages, err := unix.Mmap(int(f.Fd()), 0, len(large), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(s, err)
	s.Cleanup(func() { _ = unix.Munmap(pages) })
	copy(pages, large)
	return pages
}

// neverMixes rewrites d/large through pages after its first chunk has been read.
func (j *job) neverMixes(pages []byte) {
	if _, err := j.ask("d/large"); err != nil {
		assertRefusal(j, unix.ESTALE, err)
		return
	}
	_, err := j.chunkOf("d/large", 0)
	require.NoError(j, err)
	copy(pages, bytes.Repeat([]byte{'x'}, len(pages)))
	_, err = j.chunkOf("d/large", 1)
	assertRefusal(j, unix.ESTALE, err)
}

func TestFileBeingRewrittenThroughAMappingIsNeverMixed(t *testing.T) {
	t.Parallel()
	passThrough := func(t testing.TB) site { return onQuirks(t, &quirks{}) }
	for name, build := range map[string]func(testing.TB) site{"disk": onDisk, "tmpfs": onTmpfs, "FUSE": passThrough} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := build(t)
			s.write("d/large", large)
			pages := s.mapped("d/large")
			s.start().neverMixes(pages)
		})
	}
}

func TestAnotherUsersMappingIsMadeToStampItsStores(t *testing.T) {
	s := onDisk(t)
	s.write("d/large", large)
	pages := s.mapped("d/large")
	becomeNobody(s)
	s.start().neverMixes(pages)
}

func TestFileThatIsMerelyOpenForWritingIsServed(t *testing.T) {
	everywhere(t, func(t *testing.T, s site) {
		s.write("d/large", large)
		f, err := os.OpenFile(s.at("d/large"), os.O_RDWR, 0)
		require.NoError(t, err)
		defer f.Close()
		s.start().gives("d/large", large)
	})
}
