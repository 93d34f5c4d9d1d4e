package pack

import (
	"slices"
	"sync"

	"kestrel.example/treecache/internal/image/format"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/item/wire"
)

// A compressed item's body is the frames that a snapshot would hold its content in, so a memory takes
// them as they are. Its Table has the content's address, and each frame's lengths and checksum.

// Compress returns a plain answer as a compressed one, unless that would save next to nothing.
func Compress(a item.Answer) (_ item.Answer, ok bool) {
	address := format.AddressOf(a.Body)
	table, body := wire.Writer(nil).Bytes(address[:]), make([]byte, 0, len(a.Body)/2)
	for raw := range slices.Chunk(a.Body, format.MaxFrame) {
		stored, block := format.CompressFast(raw)
		table, body = table.Uint(uint64(block.Raw)).Uint(uint64(block.Stored)).Bytes(block.Sum[:]), append(body, stored...)
	}
	return item.Answer{Meta: a.Meta, Table: table, Body: body}, len(body) < len(a.Body)/8*7
}

// A Table describes a compressed item's content.
type Table struct {
	format.Chunk
	frames []format.Block
}

// ReadTable decodes the Table of an answer that has passed its check.
func ReadTable(encoded []byte) (t Table) {
	r := wire.NewReader(encoded)
	for copy(t.Address[:], r.Bytes()); r.More(); {
		b := format.Block{Raw: r.Below(format.MaxFrame + 1), Stored: r.Below(format.MaxFrame + format.Slack + 1)}
		copy(b.Sum[:], r.Bytes())
		t.frames, t.Length = append(t.frames, b), t.Length+b.Raw
	}
	return t
}

// A scratch holds one frame, as it is stored and as it is decoded.
type scratch struct {
	stored, raw [format.MaxFrame + format.Slack]byte
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

// ReadAt fills p from an offset of the content, within its Length. It has load copy each frame that it needs
// from an offset of the body, and checks that copy.
func (t Table) ReadAt(p []byte, off int, load func(stored []byte, off int)) error {
	buf := scratches.Get().(*scratch)
	defer scratches.Put(buf)
	at := 0
	for _, f := range t.frames {
		if off < f.Raw && len(p) > 0 {
			stored, raw := buf.stored[:f.Stored], buf.raw[:]
			direct := off == 0 && len(p) >= f.Raw+format.Slack
			if direct {
				raw = p
			}
			load(stored, at)
			if err := f.Decode(raw, stored); err != nil {
				return err
			}
			if !direct {
				copy(p, raw[off:f.Raw])
			}
			p = p[min(f.Raw-off, len(p)):]
		}
		off, at = max(off-f.Raw, 0), at+f.Stored
	}
	return nil
}

// Plain returns an answer with its content as its body.
func Plain(a item.Answer) (item.Answer, error) {
	if len(a.Table) == 0 {
		return a, nil
	}
	t := ReadTable(a.Table)
	plain := item.Answer{Meta: a.Meta, Body: make([]byte, t.Length)}
	return plain, t.ReadAt(plain.Body, 0, func(stored []byte, off int) { copy(stored, a.Body[off:]) })
}

// ChunkOf returns the chunk that holds an answer's content, and keeps its body.
func ChunkOf(a item.Answer) Chunk {
	if len(a.Table) == 0 {
		return NewChunk(a.Body)
	}
	t := ReadTable(a.Table)
	c := Chunk{Chunk: t.Chunk}
	for _, f := range t.frames {
		c.Frames, a.Body = append(c.Frames, Frame{f, a.Body[:f.Stored]}), a.Body[f.Stored:]
	}
	return c
}
