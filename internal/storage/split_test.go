package storage

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
)

// A splitReader is another node of a job, whose Reader is the root.
type splitReader struct {
	root  *job
	other *Reader
	name  string
}

func (j *job) split(name string) splitReader {
	j.stat(name)
	other := NewReader(j.config)
	j.Cleanup(func() { assert.NoError(j, other.Close()) })
	return splitReader{j, other, name}
}

func (s splitReader) key(index uint32) item.Key { return item.ChunkOf(s.root.abs(s.name), index) }

func (s splitReader) read(index uint32) (_ string, operations int, _ error) {
	answer, operations, err := s.other.ReadUnvalidated(s.root.Context(), s.key(index), s.root.stat(s.name), NewBuffer())
	return string(answer.Body), operations, err
}

func (s splitReader) validate(index uint32) error {
	answer, err := s.root.Validate(s.root.Context(), s.key(index), s.root.stat(s.name))
	return errors.Join(err, answer.Err())
}

func TestALoneSplitReadGivesItsChunkForAReadAndAStat(t *testing.T) {
	everywhere(t, func(t *testing.T, s site) {
		s.write("data/a", large)
		split, got := s.start().split("data/a"), ""
		require.True(t, split.root.MaySplit(split.key(0).Path))
		for index := range uint32(3) {
			chunk, operations, err := split.read(index)
			require.NoError(t, err)
			require.NoError(t, split.validate(index))
			if got += chunk; index > 0 {
				assert.Equal(t, 2, operations)
			}
		}
		assert.True(t, got == large)
	})
}

func TestTheRootRefusesWhatChangedAfterAReaderOpenedIt(t *testing.T) {
	everywhere(t, func(t *testing.T, s site) {
		s.write("data/a", large)
		split := s.start().split("data/a")
		_, _, err := split.read(0)
		require.NoError(t, err)
		s.write("data/a", strings.Repeat("x", len(large)))
		_, _, _ = split.read(1) // whether or not the reader can tell
		assertRefusal(t, unix.ESTALE, split.validate(0))
		assertRefusal(t, unix.ESTALE, split.validate(1))
	})
}

// The root's stat would pass this read if the reader's mount were of a clone, or had yet to commit the write.
func TestAReaderGivesNothingOfAFileThatWasWrittenThroughItsOwnMount(t *testing.T) {
	t.Parallel()
	for name, s := range map[string]site{"local": onTmpfs(t), "FUSE": onQuirks(t, &quirks{cacheLife: time.Hour})} {
		s.write("a", large)
		split := s.start().split("a")
		_, _, err := split.read(0)
		require.NoError(t, err, name)
		f, err := os.OpenFile(s.top+"/a", os.O_WRONLY, 0)
		require.NoError(t, err)
		_, err = f.WriteAt([]byte("x"), item.ChunkSize)
		require.NoError(t, errors.Join(err, f.Close()))
		_, _, err = split.read(1)
		assert.ErrorContains(t, err, "has changed on this machine's mount", name)
		assert.False(t, ServedNothing(err), name)
	}
}

// The root's stat would not show that, if the reader has mounted a clone.
func TestAReaderGivesNothingOfAFileThatAnotherMachineHasWritten(t *testing.T) {
	t.Parallel()
	s := onStandIn(t)
	s.write("a", large)
	split := s.start().split("a")
	_, _, err := split.read(0)
	require.NoError(t, err)
	s.write("a", strings.Repeat("x", len(large)))
	_, _, err = split.read(1)
	assert.ErrorContains(t, err, "has changed on this machine's mount")
}

func TestAReaderPassesOverItsClientsOldPages(t *testing.T) {
	t.Parallel()
	s := onStandIn(t)
	s.write("a", strings.Repeat("x", len(large)))
	_, err := os.ReadFile(s.top + "/a")
	require.NoError(t, err)
	s.write("a", large)
	chunk, _, err := s.start().split("a").read(1)
	require.NoError(t, err)
	assert.True(t, chunk == large[item.ChunkSize:2*item.ChunkSize])
}

func TestAReaderThatTheRootsStatCannotVouchForReadsNothing(t *testing.T) {
	t.Parallel()
	for name, q := range map[string]*quirks{"another version": {}, "no direct I/O": {noDirectIO: true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := onQuirks(t, q)
			s.write("a", large)
			split := s.start().split("a")
			if !q.noDirectIO { // its client has the right attributes cached
				q.hook(hooks{attributes: func(a *fuse.Attr) { a.Ctime -= 100 }})
			}
			before := q.bytesRead.Load()
			_, _, err := split.read(0)
			assertPassing(t, err)
			assert.True(t, ServedNothing(err))
			assert.Equal(t, before, q.bytesRead.Load())
		})
	}
}

func TestTheRootPassesNothingThatAReaderOpenedDuringASwap(t *testing.T) {
	t.Parallel()
	for name, output := range map[string]bool{"a quiet directory": false, "one that has gained a name": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			q := &quirks{}
			s := onQuirks(t, q)
			s.write("data/tables/a", large, "new/tables/b", "")
			require.NoError(t, os.Link(s.at("data/tables/a"), s.at("new/tables/a"))) // so that its stamps show nothing
			split := s.start("data").split("data/tables/a")
			if output {
				s.write("data/log", "")
			}
			split.root.awaitLaterStamps(q)
			s.swapAtNextOpen(q)
			_, _, err := split.read(0)
			require.NoError(t, err)
			if !output {
				assertRefusal(t, unix.ESTALE, split.validate(0))
				return
			}
			require.ErrorIs(t, split.validate(0), ErrUnvalidated)
			split.root.awaitLaterStamps(q)
			require.ErrorIs(t, split.validate(1), ErrUnvalidated, "the reader may still have that descriptor")
			assert.False(t, split.root.MaySplit(split.key(2).Path))
			split.root.gives("data/tables/a", large)
		})
	}
}
