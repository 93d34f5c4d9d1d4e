package store

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
)

func sliceAt(off, length int64) item.Key {
	key := item.RangeOf("/file", off, length)
	key.Kind = item.KindSlice
	return key
}

func (f *fixture) putChunk(index uint32, answer item.Answer) item.ID {
	id := f.salt.ID(item.ChunkOf("/file", index))
	f.Put(id, f.salt.Seal(nil, id, answer))
	return id
}

func TestASliceHasItsPartOfTheChunk(t *testing.T) {
	f, body := inMemoryOnly(t), bodyOf(1)[:100_000]
	f.putChunk(1, item.Answer{Body: body})
	for _, part := range [][2]int64{{0, 4096}, {36864, 4096}, {0, 65536}, {65536, 65536}} {
		slice := sliceAt(item.ChunkSize+part[0], part[1])
		require.True(t, f.Cut(slice))
		answer, err := f.salt.Open(f.salt.ID(slice), f.Unchecked(f.salt.ID(slice)))
		require.NoError(t, err)
		require.Equal(t, body[part[0]:min(int(part[0]+part[1]), len(body))], answer.Body)
	}
}

func TestASliceOfARefusalIsThatRefusal(t *testing.T) {
	f, slice := inMemoryOnly(t), sliceAt(4096, 4096)
	f.putChunk(0, item.Answer{Errno: syscall.ESTALE})
	require.True(t, f.Cut(slice))
	require.ErrorIs(t, f.ReadAt(f.salt.ID(slice), make([]byte, 1), 0), syscall.ESTALE)
}

func TestNoSliceIsCutFromADamagedChunk(t *testing.T) {
	f, slice := inMemoryOnly(t), sliceAt(4096, 4096)
	require.False(t, f.Cut(slice))
	chunk := f.putChunk(0, item.Answer{Body: bodyOf(0)})
	f.Unchecked(chunk)[6000]++
	require.False(t, f.Cut(slice))
	require.False(t, f.InMemory(chunk), "or it would be tried for ever")
}

func TestAPartOfAPieceIsReadWithoutCheckingTheRest(t *testing.T) {
	const start, half = item.ChunkSize * 3 / 2, item.ChunkSize / 2
	f, around, body := inMemoryOnly(t), item.RangeOf("/file", start, half), bodyOf(1)[:half]
	id := f.salt.ID(around)
	f.Put(id, f.salt.Seal(nil, id, item.Answer{Body: body}))
	f.Unchecked(id)[half]++
	answer, ok := f.Part(around, item.RangeOf("/file", start+8192, 4096))
	require.True(t, ok)
	require.Equal(t, body[8192:][:4096], answer.Body)
}
