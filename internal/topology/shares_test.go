package topology

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
)

func TestWhatALostRackKeptIsSpreadThinly(t *testing.T) {
	for nodes, rack := range map[int]int{40: 8, 80: 16, 400: 64, 9600: 128} {
		top, perNode := New(hosts(nodes, 1), 8, 8, item.Salt{}), 100
		lost := func(n Node) bool { return int(n) >= rack && int(n) < 2*rack }
		far := make([]int, nodes)
		for i := range uint32(nodes * perNode) {
			replicas := top.Replicas(top.ID(item.ChunkOf("/f", i)))
			if at := slices.IndexFunc(replicas, func(n Node) bool { return !lost(n) }); at >= nearReplicas {
				far[replicas[at]]++
			}
		}
		require.Less(t, slices.Max(far), perNode*2/3, "%d nodes", nodes)
	}
}

func TestARowOfALargeJobHasFewFarReplicas(t *testing.T) {
	top, far := New(hosts(9600, 1), 8, 8, item.Salt{}), map[Node]bool{}
	for i := range uint32(1_000_000) {
		if id := top.ID(item.ChunkOf("/f", i)); top.firstReplica(id) < top.rowLength() {
			for _, n := range top.Replicas(id)[nearReplicas:] {
				far[n] = true
			}
		}
	}
	require.Less(t, len(far), fullMesh+20)
}

func TestSharesGoByRoomOnceTheRingIsWeighed(t *testing.T) {
	const nodes, chunks = 24, 200_000
	rooms := slices.Repeat(Rooms{32 << 20}, nodes)
	rooms[5], rooms[6], rooms[20], rooms[21] = 1<<30, 1<<30, 100<<20, 8<<20
	equal, top := New(hosts(nodes, 1), 8, 8, item.Salt{}), New(hosts(nodes, 1), 8, 8, item.Salt{})
	require.True(t, top.Weigh(ReadRooms(rooms.Encode(), nodes)))
	require.False(t, top.Weigh(slices.Repeat(Rooms{1 << 30}, nodes)), "a job has one table")
	firsts := make([]int, nodes)
	for i := range uint32(chunks) {
		id := top.ID(item.ChunkOf("/f", i))
		replicas := top.Replicas(id)
		firsts[replicas[0]]++
		if !slices.Contains(replicas, equal.Replicas(id)[4]) || !slices.Contains(replicas[:2], equal.Replicas(id)[0]) {
			t.Fatalf("%v have lost one of %v", replicas, equal.Replicas(id))
		}
		if len(slices.Compact(slices.Sorted(slices.Values(replicas)))) != nearReplicas+farReplicas {
			t.Fatalf("the replicas are %v", replicas)
		}
	}
	for n, count := range firsts {
		require.InEpsilon(t, float64(chunks)*float64(rooms[n])/float64(nodes*rooms.Mean()), count, 0.15, "node %d", n)
		require.InEpsilon(t, chunks*top.Share(Node(n)), count, 0.15)
	}
}

func TestRoomsOfAnotherJobOrDamagedOnesAreEmpty(t *testing.T) {
	encoded := Rooms{1 << 30, 0}.Encode()
	require.Equal(t, Rooms{1 << 30, roomUnit}, ReadRooms(encoded, 2))
	require.Nil(t, ReadRooms(encoded, 3))
	require.Nil(t, ReadRooms(encoded[:1], 1))
	require.Nil(t, ReadRooms(nil, 2))
}
