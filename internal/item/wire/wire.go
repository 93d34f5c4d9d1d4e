// Package wire reads and writes the few field types that treecache's binary
// messages are made of.
package wire

import (
	"encoding/binary"
	"errors"
)

// ErrMalformed reports a message that is cut short, too long or out of range.
var ErrMalformed = errors.New("malformed message")

// A Writer is a message under construction.
type Writer []byte

// Uint appends an unsigned number.
func (w Writer) Uint(v uint64) Writer { return binary.AppendUvarint(w, v) }

// Int appends a signed number.
func (w Writer) Int(v int64) Writer { return binary.AppendVarint(w, v) }

// Bool appends a flag.
func (w Writer) Bool(v bool) Writer {
	if v {
		return append(w, 1)
	}
	return append(w, 0)
}

// Bytes appends b with its length.
func (w Writer) Bytes(b []byte) Writer { return append(w.Uint(uint64(len(b))), b...) }

// Text appends s with its length. s need not be UTF-8.
func (w Writer) Text(s string) Writer { return append(w.Uint(uint64(len(s))), s...) }

// A Reader takes fields off the front of a message. After the first bad field
// it returns zero values, so callers check once, with Close.
type Reader struct {
	rest []byte
	bad  bool
}

// NewReader returns a Reader of msg.
func NewReader(msg []byte) *Reader { return &Reader{rest: msg} }

// Uint reads an unsigned number.
func (r *Reader) Uint() uint64 {
	v, n := binary.Uvarint(r.rest)
	if n <= 0 {
		r.Fail()
		return 0
	}
	r.rest = r.rest[n:]
	return v
}

// Below reads an unsigned number that must be less than limit.
func (r *Reader) Below(limit int) int {
	v := r.Uint()
	if v >= uint64(limit) {
		r.Fail()
		return 0
	}
	return int(v)
}

// Int reads a signed number.
func (r *Reader) Int() int64 {
	v := r.Uint()
	return int64(v>>1) ^ -int64(v&1)
}

// Bool reads a flag.
func (r *Reader) Bool() bool { return r.Below(2) == 1 }

// Count reads the length of a list whose elements take at least a byte each.
func (r *Reader) Count() int { return r.Below(len(r.rest)) }

// Bytes reads a byte string. The result shares the message's memory.
func (r *Reader) Bytes() []byte {
	n := r.Uint()
	if n > uint64(len(r.rest)) {
		r.Fail()
		return nil
	}
	b := r.rest[:n:n]
	r.rest = r.rest[n:]
	return b
}

// Text reads a string.
func (r *Reader) Text() string { return string(r.Bytes()) }

// Rest reads all that is left. The result shares the message's memory.
func (r *Reader) Rest() []byte {
	b := r.rest
	r.rest = nil
	return b
}

// More reports whether any of the message is unread.
func (r *Reader) More() bool { return len(r.rest) > 0 }

// Fail marks the message as malformed.
func (r *Reader) Fail() { r.rest, r.bad = nil, true }

// Close returns ErrMalformed unless the message was read exactly to its end.
func (r *Reader) Close() error {
	if r.bad || r.More() {
		return ErrMalformed
	}
	return nil
}
