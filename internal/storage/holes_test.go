package storage

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
)

func TestHolesAreNotRead(t *testing.T) {
	t.Parallel()
	const chunks, dataAt = 32, 20*item.ChunkSize + 5
	s := onTmpfs(t)
	f, err := os.Create(s.at("sparse"))
	require.NoError(t, err)
	_, err = f.WriteAt([]byte("data"), dataAt)
	require.NoError(t, err)
	require.NoError(t, f.Truncate(chunks*item.ChunkSize-7))
	require.NoError(t, f.Close())
	want, err := os.ReadFile(s.at("sparse"))
	require.NoError(t, err)
	j := s.start()
	var got strings.Builder
	buf := NewBuffer()
	for index := range uint32(chunks) {
		a, err := j.Chunk(j.Context(), j.abs("sparse"), j.stat("sparse"), index, buf)
		require.NoError(t, err)
		require.Equal(t, index != dataAt/item.ChunkSize && index != chunks-1, a.Hole, index)
		got.Write(a.Body)
	}
	require.True(t, string(want) == got.String()) //nolint:testifylint // too long to print
	_, bytes := j.Counts()
	require.EqualValues(t, 2*item.ChunkSize-7, bytes)

	s.write("sparse", noise(chunks*item.ChunkSize-7))
	a, err := j.Chunk(j.Context(), j.abs("sparse"), j.stat("sparse"), chunks-2, buf)
	require.NoError(t, err)
	require.Error(t, a.Err(), "a hole that has since been filled")
}

func TestDataIsReadThoughStorageTakesItForAHole(t *testing.T) {
	t.Parallel()
	s := onQuirks(t, &quirks{falseHoles: true})
	s.write("sparse", large)
	require.NoError(t, os.Truncate(s.at("sparse"), 32*item.ChunkSize))
	j := s.start()
	a, err := j.Chunk(j.Context(), j.abs("sparse"), j.stat("sparse"), 0, NewBuffer())
	require.NoError(t, err)
	require.True(t, string(a.Body) == large[:item.ChunkSize], "hole: %v", a.Hole) //nolint:testifylint // too long to print
}

func TestAFileOfManyHolesIsSurveyedAsItIsRead(t *testing.T) {
	t.Parallel()
	const runs = 4 * surveySteps
	s := onTmpfs(t)
	f, err := os.Create(s.at("sparse"))
	require.NoError(t, err)
	for run := range int64(runs) {
		_, err = f.WriteAt([]byte("data"), (2*run+1)*item.ChunkSize)
		require.NoError(t, err)
	}
	require.NoError(t, f.Close())
	j := s.start()
	for index := range uint32(2 * runs) {
		a, err := j.Chunk(j.Context(), j.abs("sparse"), j.stat("sparse"), index, NewBuffer())
		require.NoError(t, err)
		require.Equal(t, index%2 == 1, a.Body[0] == 'd', index)
		require.Equal(t, index%2 == 0, a.Hole, "chunk %d takes no room, even if it had to be read", index)
	}
	_, bytes := j.Counts()
	require.Less(t, bytes, int64((runs+8)*item.ChunkSize), "only the first holes are read")
}

func TestANewRootForgetsTheHolesThatItSawAsAReaderDuringASwap(t *testing.T) {
	t.Parallel()
	const name = "data/tables/a"
	q := &quirks{}
	s := onQuirks(t, q)
	s.write(name, large, "new/tables/a", "")
	for _, sparse := range []string{name, "new/tables/a"} {
		require.NoError(t, os.Truncate(s.at(sparse), 32*item.ChunkSize))
	}
	j := s.start("data")
	first, err := os.Open(j.abs(name)) // this server answers a stat from the first file that is open, and the root closes its own when idle
	require.NoError(t, err)
	split := j.split(name)
	s.write("data/log", "")
	j.awaitLaterStamps(q)
	_, err = os.Stat(j.abs(name))
	require.NoError(t, err)
	s.swapAtNextOpen(q)
	_, _, err = split.read(0)
	require.NoError(t, err)
	require.ErrorIs(t, split.validate(0), ErrUnvalidated)
	require.NoError(t, first.Close())

	h := split.other.handles.get(j.abs(name), false)
	h.release()
	require.Eventually(t, func() bool {
		split.other.handles.mu.Lock()
		defer split.other.handles.mu.Unlock()
		return h.dataFD < 0
	}, time.Minute, time.Millisecond, "it closes an idle file")
	j.awaitLaterStamps(q)
	a, err := split.other.Range(j.Context(), split.key(0), j.stat(name), NewBuffer())
	require.NoError(t, err)
	require.NoError(t, a.Err())
	require.True(t, string(a.Body) == large[:item.ChunkSize], "hole: %v", a.Hole) //nolint:testifylint // too long to print
}

func TestAPieceIsReadExactlyWhateverTheSizeOfAPage(t *testing.T) { // not parallel, since it sets that size
	defer func(usual int) { pageSize = usual }(pageSize)
	pageSize = 64 << 10
	s := onStandIn(t)
	content := noise(item.ChunkSize + 70_000)
	s.write("large", content)
	j := s.start()
	file := j.stat("large")
	for _, offset := range []int{0, 4096, 61440, item.ChunkSize + 69632} {
		j.server.Reset()
		want := content[offset:min(offset+item.MinPiece, len(content))]
		a, err := j.Range(j.Context(), item.RangeOf(j.abs("large"), int64(offset), item.MinPiece), file, NewBuffer())
		require.NoError(t, err)
		require.Equal(t, want, string(a.Body))
		require.EqualValues(t, len(want), j.server.Counts().Ops.Bytes)
	}
}
