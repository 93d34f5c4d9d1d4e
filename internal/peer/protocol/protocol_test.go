package protocol

import (
	"path"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
)

// FuzzMessages checks that whatever a peer sends is refused, or decodes to
// something in range that encodes back to the same message.
func FuzzMessages(f *testing.F) {
	const stripes, nodes = 8, 100
	key := item.ChunkOf("/a/b", 7)
	f.Add(Want{key, Demand | Keeping, true, true}.Encode())
	f.Add(append(Have{ID: key.ID()}.AppendHeader(nil), item.Salt(1).Seal(nil, key.ID(), item.Answer{Body: []byte("body")})...))
	f.Add(append(Have{ID: key.ID(), Hops: 3, Stripe: 7}.AppendHeader(nil), "sealed"...))
	f.Add((&Fail{key.ID(), "why", Local}).Encode())
	f.Add(Follow{7, true}.Encode())
	f.Add(Used{key, item.MaxSealed, 3}.Encode())
	f.Add(Keep{key, 99, true}.Encode())
	f.Add(Offer{key.ID(), true, true, key}.Encode())
	f.Add(Checkup{[]string{"/a", "/b"}, 99, time.Second, 3}.Encode())
	f.Add(Want{Key: item.EntryOf("/a/../b")}.Encode())
	f.Fuzz(func(t *testing.T, body []byte) {
		if m, err := ReadWant(body); err == nil {
			require.Equal(t, path.Clean("/"+m.Key.Path), m.Key.Path)
			again, err := ReadWant(m.Encode())
			require.NoError(t, err)
			require.Equal(t, m, again)
		}
		if m, err := ReadHave(body, stripes); err == nil {
			require.Less(t, int(m.Stripe), stripes)
			_, err := item.Salt(2).Open(m.ID, m.Sealed)
			require.ErrorIs(t, err, item.ErrDamaged)
		}
		if m, err := ReadFollow(body, stripes); err == nil {
			require.Less(t, int(m.Stripe), stripes)
		}
		if m, err := ReadStranded(body, nodes, stripes); err == nil {
			require.Less(t, int(m.Stripe), stripes)
		}
		if m, err := ReadKeep(body, nodes); err == nil {
			require.Less(t, int(m.Keeper), nodes)
		}
		if m, err := ReadUsed(body); err == nil {
			require.LessOrEqual(t, m.Size, item.MaxSealed)
		}
		if m, err := ReadCheckup(body, nodes); err == nil {
			require.Less(t, int(m.Receiver), nodes)
			again, err := ReadCheckup(m.Encode(), nodes)
			require.NoError(t, err)
			require.Equal(t, m, again)
		}
		if m, err := ReadFail(body); err == nil {
			require.LessOrEqual(t, len(m.Encode()), len(body))
		}
		if m, err := ReadOffer(body); err == nil {
			require.LessOrEqual(t, len(m.Encode()), len(body))
		}
		if entry, err := (item.Answer{Meta: body}).Entry(); err == nil {
			require.LessOrEqual(t, len(entry.Append(nil)), len(body))
		}
	})
}
