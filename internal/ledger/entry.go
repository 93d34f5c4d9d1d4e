package ledger

import (
	"encoding/binary"
	"hash/crc32"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/item/wire"
)

// An entry is one record of the log: its kind, the size of its body, the body, and a checksum of those.
type entry []byte

type entryKind byte

const (
	entryTerm    entryKind = iota // a term, to which all entries belong until the next such, and its leader's token
	entryCount                    // a counter, and how many grants to add to it: fewer than 0 for a refund
	entryPart                     // some bytes of the next entry's value
	entryValue                    // an item, and the last bytes of its value
	entrySettled                  // a term whose unused grants have been refunded
	entryAdmit                    // the token of a process that may vote once this is committed
)

// maxPart keeps entries small, so that a large value holds up no heartbeat on a slow link.
const maxPart = 32 << 10

var checksums = crc32.MakeTable(crc32.Castagnoli)

func newEntry(kind entryKind, body []byte) entry {
	e := wire.Writer{byte(kind)}.Bytes(body)
	return binary.LittleEndian.AppendUint32(e, crc32.Checksum(e, checksums))
}

// firstEntry returns the entry that data starts with, or nil if that is cut short or damaged.
func firstEntry(data []byte) entry {
	if len(data) <= crc32.Size {
		return nil
	}
	size, n := binary.Uvarint(data[1 : len(data)-crc32.Size])
	if n <= 0 || size > uint64(len(data)-1-n-crc32.Size) {
		return nil
	}
	end := 1 + n + int(size)
	if crc32.Checksum(data[:end], checksums) != binary.LittleEndian.Uint32(data[end:]) {
		return nil
	}
	return data[:end+crc32.Size]
}

func (e entry) kind() entryKind { return entryKind(e[0]) }

func (e entry) body() []byte {
	_, n := binary.Uvarint(e[1:])
	return e[1+n : len(e)-crc32.Size]
}

func termEntry(kind entryKind, t term, token string) entry {
	return newEntry(kind, append(wire.Writer{}.Uint(uint64(t)), token...))
}

func (e entry) term() term { return term(wire.NewReader(e.body()).Uint()) }

// A counter is the first half of an item's ID, since every node holds every count.
// Two items that shared one would only have fewer fetches.
type counter [8]byte

func counterOf(id item.ID) counter { return counter(id[:]) }

func countEntry(of counter, grants int) entry {
	return newEntry(entryCount, wire.Writer(of[:]).Int(int64(grants)))
}

func (e entry) count() (of counter, grants int) {
	body := e.body()
	n, _ := binary.Varint(body[copy(of[:], body):])
	return of, int(n)
}

func valueEntries(id item.ID, value []byte) (entries []byte) {
	for ; len(value) > maxPart; value = value[maxPart:] {
		entries = append(entries, newEntry(entryPart, value[:maxPart])...)
	}
	return append(entries, newEntry(entryValue, append(id[:], value...))...)
}

func (e entry) value() (id item.ID, rest []byte) {
	body := e.body()
	return id, body[copy(id[:], body):]
}
