package topology

import (
	"math"

	"kestrel.example/treecache/internal/item/wire"
)

// Rooms has the size of each node's cache, by node. It is empty in a job whose nodes get equal shares of the items.
type Rooms []int64

// roomUnit is what an encoded room counts, and mostUnits keeps all sums of them exact.
const roomUnit, mostUnits = 1 << 20, 1 << 30

// Encode rounds each room down to whole units.
func (r Rooms) Encode() (w wire.Writer) {
	for _, room := range r {
		w = w.Uint(uint64(min(max(room/roomUnit, 1), mostUnits)))
	}
	return w
}

// ReadRooms decodes the rooms of a job of so many nodes. Anything else reads as empty.
func ReadRooms(encoded []byte, nodes int) (rooms Rooms) {
	r := wire.NewReader(encoded)
	for r.More() {
		rooms = append(rooms, int64(max(r.Below(mostUnits+1), 1))*roomUnit)
	}
	if r.Close() != nil || len(rooms) != nodes {
		return nil
	}
	return rooms
}

// Mean returns the mean of rooms that are not empty.
func (r Rooms) Mean() int64 {
	var total int64
	for _, room := range r {
		total += room
	}
	return total / int64(len(r))
}

// shares is Walker's alias table. Each position on the ring keeps a part of the items that
// fall to it, and leaves the rest to one other, so that each node's share goes by its room.
type shares struct {
	rooms   Rooms
	mean    int64
	columns []column // by position
}

// A column leaves to its heir the items whose toss is above keeps.
type column struct {
	keeps uint32
	heir  int32
}

// taker returns the position that takes an item which falls to another. s may be nil.
func (s *shares) taker(at int, toss uint32) int {
	if s == nil || toss <= s.columns[at].keeps {
		return at
	}
	return int(s.columns[at].heir)
}

// Weigh gives each node a share of the items by its room, and reports whether that is news. A job has only one table of rooms.
// An item's earlier first replicas stay among its replicas, so a node that has yet to hear of the table loses no item by it.
func (t *Topology) Weigh(rooms Rooms) bool {
	if len(rooms) == 0 || t.shares.Load() != nil {
		return false
	}
	s := &shares{rooms: rooms, mean: rooms.Mean(), columns: make([]column, len(t.ring))}
	left := make([]int64, len(t.ring))
	var small, large []int32
	for at, node := range t.ring {
		s.columns[at].keeps, left[at] = math.MaxUint32, rooms[node]
		if left[at] < s.mean {
			small = append(small, int32(at))
		} else {
			large = append(large, int32(at))
		}
	}
	for ; len(small) > 0 && len(large) > 0; small = small[1:] {
		at, heir := small[0], large[0]
		s.columns[at] = column{uint32(float64(left[at]) / float64(s.mean) * math.MaxUint32), heir}
		if left[heir] -= s.mean - left[at]; left[heir] < s.mean {
			small, large = append(small, heir), large[1:]
		}
	}
	return t.shares.CompareAndSwap(nil, s)
}

// Rooms returns what the ring was weighed by.
func (t *Topology) Rooms() Rooms {
	if s := t.shares.Load(); s != nil {
		return s.rooms
	}
	return nil
}

// Share returns the fraction of the items of which n is the first replica.
func (t *Topology) Share(n Node) float64 {
	if s := t.shares.Load(); s != nil {
		return float64(s.rooms[n]) / float64(s.mean) / float64(t.Nodes())
	}
	return 1 / float64(t.Nodes())
}
