package protocol

import (
	"time"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/item/wire"
)

// Hedge has a node read an item that the root is stuck on.
type Hedge struct {
	Key item.Key
	// Granted says that the ledger has counted the fetch.
	Granted bool
}

// Encode returns m as a body.
func (m Hedge) Encode() []byte { return m.Key.Append(nil).Bool(m.Granted) }

// ReadHedge decodes a body.
func ReadHedge(body []byte) (Hedge, error) {
	r := wire.NewReader(body)
	return Hedge{item.ReadKey(r), r.Bool()}, r.Close()
}

// Progress is how much a node got done in some time: bytes from storage, or nanoseconds of CPU.
type Progress struct {
	Done int64
	Took time.Duration
}

// Rate returns how much that is a second.
func (m Progress) Rate() float64 { return float64(m.Done) / max(m.Took, 1).Seconds() }

// Encode returns m as a body.
func (m Progress) Encode() []byte { return wire.Writer(nil).Int(m.Done).Int(int64(m.Took)) }

// ReadProgress decodes a body.
func ReadProgress(body []byte) (Progress, error) {
	r := wire.NewReader(body)
	return Progress{r.Int(), time.Duration(r.Int())}, r.Close()
}

// HandIn is content that a node other than the root has read. With no body, it only asks whether the root has that.
type HandIn struct {
	Key    item.Key
	Answer item.Answer
}

// Encode returns m as a body.
func (m HandIn) Encode() []byte {
	return m.Key.Append(nil).Bytes(m.Answer.Meta).Bytes(m.Answer.Body)
}

// ReadHandIn decodes a body.
func ReadHandIn(body []byte) (HandIn, error) {
	r := wire.NewReader(body)
	return HandIn{item.ReadKey(r), item.Answer{Meta: r.Bytes(), Body: r.Bytes()}}, r.Close()
}
