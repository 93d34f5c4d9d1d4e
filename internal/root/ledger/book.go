package ledger

import (
	"slices"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/item/wire"
)

// An op is one change to the ledger. A log entry is a row of them.
type op struct {
	kind  opKind
	id    item.ID
	seen  int    // opGrant and opIntend only
	value []byte // opPublish only
}

type opKind int

const (
	opGrant opKind = iota
	opRefund
	opPublish
	opChargeAll // from here on, every item counts as granted at least once, and as often as was intended
	opIntend    // a repeated grant may follow; only an opChargeAll counts it
	opKinds
)

func (o op) append(w wire.Writer) wire.Writer {
	return w.Uint(uint64(o.kind)).Bytes(o.id[:]).Uint(uint64(o.seen)).Bytes(o.value)
}

func eachOp(data []byte, visit func(op)) error {
	r := wire.NewReader(data)
	for r.More() {
		visit(op{opKind(r.Below(int(opKinds))), item.ReadID(r), r.Below(MaxFetches + 1), r.Bytes()})
	}
	return r.Close()
}

const (
	bookFile  = "ledger.book"
	pieceSize = 256 << 10
)

// A book is the ledger itself: every committed entry that holds ops, one frame
// each, and an index of what they add up to. Its bytes only grow and are the
// same on every member, so one member's book is a prefix of another's.
type book struct {
	disk   disk
	file   file // holds the first filed bytes; nil until the first flush
	filed  uint64
	tail   []byte // the rest, which is short unless the disk is full
	index  uint64 // of the last entry
	counts map[item.ID]tally
	least  int // every item's count is at least this
	values map[item.ID]extent
}

// A tally is what the book knows of one item's fetches.
type tally struct {
	count    uint8
	intended uint8  // the highest count that a root has meant to reach
	term     uint32 // of the last grant, until that is refunded
}

// An extent is a value's place among the book's bytes.
type extent struct {
	offset    uint64
	size, sum uint32
}

func newBook(d disk) *book {
	return &book{disk: d, counts: map[item.ID]tally{}, values: map[item.ID]extent{}}
}

// loadBook reads as much of the book on d as is sound.
func loadBook(d disk) (*book, error) {
	f, err := d.open(bookFile)
	if err != nil {
		return nil, err
	}
	b := newBook(d)
	b.file = f
	for buf := make([]byte, maxFrame); ; {
		n, _ := f.ReadAt(buf, int64(b.filed))
		if b.extend(buf[:n]); len(b.tail) == 0 {
			b.tail = nil
			return b, nil
		}
		b.filed, b.tail = b.size(), b.tail[:0]
	}
}

func (b *book) size() uint64 { return b.filed + uint64(len(b.tail)) }

func (b *book) count(id item.ID) int { return max(int(b.counts[id].count), b.least) }

// enter applies a committed entry, and returns each op's outcome. It skips an
// entry that the book already has, from its file or from another member.
func (b *book) enter(index, term uint64, data []byte) (outcomes []error) {
	if index <= b.index || len(data) == 0 {
		return nil
	}
	b.index = index
	b.tail = appendFrame(b.tail, wire.Writer{}.Uint(index).Uint(term).Bytes(data))
	end := b.size() - uint64(len(data))
	var encoded wire.Writer
	_ = eachOp(data, func(o op) { // checked on arrival
		encoded = o.append(encoded[:0])
		end += uint64(len(encoded))
		outcomes = append(outcomes, b.apply(o, uint32(term), end))
	})
	return outcomes
}

// apply carries out an op whose bytes stop at end.
func (b *book) apply(o op, term uint32, end uint64) error {
	switch o.kind {
	case opGrant, opIntend:
		count := b.count(o.id)
		if count == MaxFetches {
			return ErrSpent
		}
		if count != o.seen {
			return ErrConflict
		}
		t := b.counts[o.id]
		if o.kind == opGrant {
			t.count, t.term = uint8(count+1), term
		} else {
			t.intended = max(t.intended, uint8(count+1))
		}
		b.counts[o.id] = t
	case opChargeAll:
		b.least = 1
		for id, t := range b.counts {
			b.counts[id] = tally{count: max(t.count, t.intended)}
		}
	case opRefund:
		if t := b.counts[o.id]; t.term == term {
			b.counts[o.id] = tally{count: t.count - 1, intended: t.intended}
		}
	case opPublish:
		if _, ok := b.values[o.id]; !ok {
			b.values[o.id] = extent{end - uint64(len(o.value)), uint32(len(o.value)), checksum(o.value)}
		}
	}
	return nil
}

// extend enters the whole frames at the start of data, which are the next
// bytes of a copy of this book.
func (b *book) extend(data []byte) {
	for {
		payload, rest, ok := cutFrame(data)
		r := wire.NewReader(payload)
		index, term, ops := r.Uint(), r.Uint(), r.Bytes()
		if !ok || r.Close() != nil || eachOp(ops, func(op) {}) != nil {
			return
		}
		b.enter(index, term, ops)
		data = rest
	}
}

// piece returns bytes from offset, the start of a frame, that hold at least
// that frame.
func (b *book) piece(offset uint64) ([]byte, error) {
	data, err := b.read(offset, min(pieceSize, b.size()-offset))
	if err == nil && len(data) >= frameHeader && frameSize(data) > len(data) {
		data, err = b.read(offset, min(uint64(frameSize(data)), maxFrame, b.size()-offset))
	}
	return data, err
}

// value returns the bytes at e.
func (b *book) value(e extent) ([]byte, error) {
	data, err := b.read(e.offset, uint64(e.size))
	if err == nil && checksum(data) != e.sum {
		return nil, errDamaged
	}
	return data, err
}

func (b *book) read(offset, size uint64) ([]byte, error) {
	if offset >= b.filed {
		return slices.Clone(b.tail[offset-b.filed:][:size]), nil
	}
	data := make([]byte, size)
	inFile := min(size, b.filed-offset)
	copy(data[inFile:], b.tail)
	_, err := b.file.ReadAt(data[:inFile], int64(offset))
	return data, err
}

// flush moves the tail to the file, or keeps it if the disk refuses.
func (b *book) flush() error {
	if b.file == nil {
		f, err := b.disk.create(bookFile, 0)
		if err != nil {
			return err
		}
		b.file = f
	}
	if _, err := b.file.WriteAt(b.tail, int64(b.filed)); err != nil {
		return err
	}
	b.filed, b.tail = b.size(), nil
	return nil
}

func (b *book) close() {
	if b.file != nil {
		b.file.Close()
	}
}

// verify checks every frame. It tells damage from a request for a bad offset.
func (b *book) verify() error {
	for offset := uint64(0); offset < b.size(); {
		data, err := b.piece(offset)
		if err != nil {
			return err
		}
		start := offset
		for payload, rest, ok := cutFrame(data); ok; payload, rest, ok = cutFrame(rest) {
			offset += uint64(frameHeader + len(payload))
		}
		if offset == start {
			return errDamaged
		}
	}
	return nil
}
