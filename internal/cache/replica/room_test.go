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

func offerOf(chunk uint32, stake protocol.Stake, nth int) protocol.Offer {
	return protocol.Offer{ID: item.Salt{}.ID(item.ChunkOf("/f", chunk)), Size: item.ChunkSize, Worth: protocol.Worth{Stake: stake}, Copy: nth, Fresh: true}
}

func TestSheddingSparesOnlyWhatHasNoFetchLeftOrIsNotInTheWay(t *testing.T) {
	k := &Replica{Config: Config{Cache: eightChunks{}}, room: room{cache: eightChunks{}, copies: map[item.ID]*kept{}}}
	vital, secondVital, elsewhere := offerOf(0, protocol.Irreplaceable, 0), offerOf(1, protocol.Irreplaceable, 1), offerOf(2, protocol.Replaceable, 1)
	inUse, first, second := offerOf(3, protocol.Scarce, 0), offerOf(4, protocol.Replaceable, 0), offerOf(5, protocol.Replaceable, 1)
	inUse.InUse = true
	for _, o := range []protocol.Offer{vital, secondVital, elsewhere, inUse, first, second} {
		require.True(t, k.room.reserve(o))
		k.room.copies[o.ID].secured = true
	}
	inTheWay := func(id item.ID) bool { return id != elsewhere.ID }
	for _, next := range []protocol.Offer{second, first, inUse} {
		require.Contains(t, k.room.copies, next.ID)
		k.Shed(1, inTheWay)
		require.NotContains(t, k.room.copies, next.ID)
		require.NotNil(t, k.mending.todo.Get(next.ID), "another node may have room")
	}
	k.Shed(1<<40, inTheWay)
	require.Len(t, k.room.copies, 3)
}

// A shrinking cache has room only when it is first asked.
type shrinking struct {
	eightChunks
	asked *int
}

func (c shrinking) Keepable() int64 {
	if *c.asked++; *c.asked > 1 {
		return 0
	}
	return c.eightChunks.Keepable()
}

func TestABudgetThatFallsDuringAnOfferCostsNoVitalCopy(t *testing.T) {
	r, vital := room{cache: eightChunks{}, copies: map[item.ID]*kept{}}, offerOf(0, protocol.Irreplaceable, 0)
	require.True(t, r.reserve(vital))
	r.cache = shrinking{asked: new(0)}
	require.False(t, r.reserve(offerOf(1, protocol.Replaceable, 0)))
	require.Contains(t, r.copies, vital.ID)
}

func TestAnEvictedSpareIsPlacedAgainOnlyWhileTheJobHasRoom(t *testing.T) {
	for _, fits := range []bool{true, false} {
		misplaced := false
		r := room{cache: eightChunks{}, copies: map[item.ID]*kept{}, misplaced: func(*kept) { misplaced = true }}
		for chunk := range uint32(9) {
			o := offerOf(chunk, protocol.Replaceable, 1-int(chunk/8))
			o.Fits = fits
			require.True(t, r.reserve(o))
		}
		require.Len(t, r.copies, 8)
		require.Equal(t, fits, misplaced)
	}
}
