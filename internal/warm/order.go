package warm

import (
	"bufio"
	"io"
	"iter"
)

// An Order tells the helper of a path on storage.
type Order struct {
	Why  Reason
	Path string
}

// A Reason says what has happened at an order's path.
type Reason byte

// The reasons.
const (
	Entered  Reason = 'e' // a directory is being read whole
	Imported Reason = 'i' // a compiled Python module is being read
	Loaded   Reason = 'l' // a program or library is being read
)

func (o Order) encode() []byte { return append(append([]byte{byte(o.Why)}, o.Path...), 0) }

// readOrders yields orders until r ends.
func readOrders(r io.Reader) iter.Seq[Order] {
	return func(yield func(Order) bool) {
		for in := bufio.NewReader(r); ; {
			text, err := in.ReadString(0)
			if err != nil || len(text) < 2 || !yield(Order{Reason(text[0]), text[1 : len(text)-1]}) {
				return
			}
		}
	}
}
