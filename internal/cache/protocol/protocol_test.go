package protocol

import (
	"path"
	"testing"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/topology"
)

// FuzzMessages checks that whatever a peer sends is refused, or decodes to
// something in range that encodes back to the same message.
func FuzzMessages(f *testing.F) {
	const trees, nodes = 8, 100
	key := item.ChunkOf("/a/b", 7)
	f.Add(Want{key, Demand | Keeping, true, true, true, 9, true, true, []topology.Node{4}}.Encode())
	f.Add(append(EncodeID(salt.ID(key)), salt.Seal(nil, salt.ID(key), item.Answer{Body: []byte("body")})...))
	f.Add((&Fail{salt.ID(key), "why", Absent}).Encode())
	f.Add(Peek{salt.ID(key), Keeping, true, true, 5, true}.Encode())
	f.Add(Keep{Size: item.MaxSealed, Rest: []topology.Node{99}, Holder: topology.None, Key: key}.Encode())
	f.Add(Offer{ID: salt.ID(key), Worth: Worth{Scarce, true}, Copy: 1, Reluctant: []topology.Node{3, 4}, Busy: []topology.Node{6}, Reboots: 2, Readers: []topology.Node{5}, Bypass: Ahead, Holder: 7}.Encode())
	f.Add(Want{Key: item.EntryOf("/a/../b")}.Encode())
	f.Fuzz(func(t *testing.T, body []byte) {
		if m, err := ReadWant(body, nodes); err == nil {
			require.Equal(t, path.Clean("/"+m.Key.Path), m.Key.Path)
			again, err := ReadWant(m.Encode(), nodes)
			require.NoError(t, err)
			require.Equal(t, m, again)
		}
		if id, sealed, err := ReadHave(body); err == nil {
			_, err := item.Salt{2}.Open(id, sealed)
			require.ErrorIs(t, err, item.ErrDamaged)
		}
		if m, err := ReadStranded(body, nodes, trees); err == nil {
			require.Less(t, int(m.Tree), trees)
		}
		if m, err := ReadKeep(body, nodes); err == nil {
			require.Less(t, int(m.Rest[0]), nodes)
		}
		if m, err := ReadFail(body); err == nil {
			require.LessOrEqual(t, len(m.Encode()), len(body))
		}
		if m, err := ReadOffer(body, nodes); err == nil {
			require.Less(t, int(m.Holder), nodes)
			require.LessOrEqual(t, len(m.Encode()), len(body))
		}
		if entry, err := (item.Answer{Meta: body}).Entry(); err == nil {
			require.LessOrEqual(t, len(entry.Append(nil)), len(body))
		}
	})
}

var salt = item.Salt{1}
