package ledger

import (
	"encoding/binary"
	"slices"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/item/wire"
	"kestrel.example/treecache/internal/peer/topology"
)

// An entry is one record of the log: its kind, the size of its body, and the body.
type entry []byte

type entryKind byte

const (
	entryConfig     entryKind = iota // a config
	entryCount                       // an item, and how often it may have been fetched
	entryExactCount                  // the same, for an item that was out of reach when the floor was set
	entryPart                        // some bytes of the next entry's value
	entryValue                       // an item, and the last bytes of its value
	entrySettled                     // a term whose leader has reported its last grants
	entryBlank                       // nothing: see recovery
)

// maxPart keeps entries small, so that a large value holds up no heartbeat on a slow link.
const maxPart = 32 << 10

func newEntry(kind entryKind, body []byte) entry { return entry(wire.Writer{byte(kind)}.Bytes(body)) }

// firstEntry returns the entry that data starts with, or nil.
func firstEntry(data []byte) entry {
	if len(data) == 0 {
		return nil
	}
	size, n := binary.Uvarint(data[1:])
	if n <= 0 || size > uint64(len(data)-1-n) {
		return nil
	}
	return data[:1+n+int(size)]
}

// wellFormed reports whether data is whole entries that fit a job of so many nodes.
func wellFormed(data []byte, nodes int) bool {
	for e := firstEntry(data); e != nil; e = firstEntry(data) {
		if e.kind() == entryConfig {
			c := readConfig(e, 0)
			if len(c.members) == 0 || c.members[0] != c.term.leader() || int(slices.Max(c.members)) >= nodes {
				return false
			}
		}
		data = data[len(e):]
	}
	return len(data) == 0
}

func (e entry) kind() entryKind { return entryKind(e[0]) }

func (e entry) body() []byte {
	_, n := binary.Uvarint(e[1:])
	return e[1+n:]
}

// value splits the body of an entryValue.
func (e entry) value() (id item.ID, rest []byte) {
	body := e.body()
	return id, body[copy(id[:], body):]
}

// A counter is the first half of an item's ID, since every node holds every count.
// Two items that shared one would only have fewer fetches.
type counter [8]byte

func counterOf(id item.ID) counter { return counter(id[:]) }

// count splits the body of an entryCount.
func (e entry) count() (of counter, count int) {
	body := e.body()
	n, _ := binary.Uvarint(body[copy(of[:], body):])
	return of, int(n)
}

func countEntry(kind entryKind, of counter, count int) entry {
	return newEntry(kind, wire.Writer(of[:]).Uint(uint64(count)))
}

func valueEntries(id item.ID, value []byte) (entries []byte) {
	for ; len(value) > maxPart; value = value[maxPart:] {
		entries = append(entries, newEntry(entryPart, value[:maxPart])...)
	}
	return append(entries, newEntry(entryValue, append(id[:], value...))...)
}

// A config begins each term. Another follows whenever a part of it changes.
type config struct {
	term    term
	members []topology.Node // the leader first
	version uint64          // counts the changes of members in this term
	// fast says that first grants need only the members, and not a quorum.
	fast bool
	// floor is how often an item may have been fetched that had no count in the
	// log when the floor was set.
	floor int
	// floorAt is the offset at which it was last set.
	floorAt int
	// floorFor is the term whose leader can lift the floor, if any can.
	floorFor term

	start int // the entry's offset in the log
}

func (c config) has(n topology.Node) bool { return slices.Contains(c.members, n) }

func (c config) entry() entry {
	w := wire.Writer{}.Uint(uint64(c.term)).Uint(c.version).Bool(c.fast).Uint(uint64(c.floor)).Uint(uint64(c.floorAt)).Uint(uint64(c.floorFor))
	return newEntry(entryConfig, appendNodes(w, c.members))
}

func readConfig(e entry, start int) config {
	r := wire.NewReader(e.body())
	return config{
		term: term(r.Uint()), version: r.Uint(), fast: r.Bool(),
		floor: int(r.Uint()), floorAt: int(r.Uint()), floorFor: term(r.Uint()),
		members: readNodes(r, 1<<nodeBits), start: start,
	}
}
