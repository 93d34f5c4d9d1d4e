package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/cache/protocol"
	"kestrel.example/treecache/internal/item"
)

// eightChunks is a cache of that size.
type eightChunks struct{ Cache }

func (eightChunks) Room() int64              { return 8 * item.ChunkSize }
func (eightChunks) Keepable() int64          { return 8 * item.ChunkSize }
func (eightChunks) Footprint(size int) int64 { return int64(size) }
func (eightChunks) Release(item.ID)          {}

func TestLateCopiesGiveWayInTheOrderOfTheirComingThoughTheyArePlacedAgain(t *testing.T) {
	r := room{cache: eightChunks{}, copies: map[item.ID]*kept{}}
	again := func(chunk uint32) protocol.Offer {
		o := protocol.Offer{ID: item.Salt{}.ID(item.ChunkOf("/f", chunk)), Size: item.ChunkSize}
		o.Stake = protocol.Irreplaceable
		return o
	}
	fresh := func(chunk uint32) protocol.Offer {
		o := again(chunk)
		o.Fresh, o.Force, o.Displace = true, true, true
		return o
	}
	for chunk := range uint32(8) { // of which the last four are late
		require.True(t, r.reserve(fresh(chunk)))
	}
	for chunk := range uint32(7) {
		require.True(t, r.reserve(again(chunk)))
	}
	require.True(t, r.reserve(fresh(8)))
	require.NotNil(t, r.copies[again(7).ID])
	require.Nil(t, r.copies[again(4).ID])

	r.giveUp(again(0).ID)
	require.True(t, r.reserve(again(5)))
	require.Equal(t, soleVital, r.copies[again(5).ID].rank, "there is room to keep it for good")
}
