package warm

import (
	"bufio"
	"fmt"
	"io"
	"iter"
)

// An Order tells the helper of a path on storage.
type Order struct {
	Why  Reason
	Path string
	// Piece numbers the MiB of a file that has Faulted.
	Piece uint32
}

// A Reason says what has happened at an order's path.
type Reason byte

// The reasons.
const (
	Entered  Reason = 'e' // a directory is being read whole
	Sampled  Reason = 's' // the same, but its large files are too dear to guess at
	Imported Reason = 'i' // a compiled Python module is being read
	Loaded   Reason = 'l' // a program or library is being read
	Faulted  Reason = 'f' // a page of one has been touched
)

const orderFormat = "%c %d %q\n"

func (o Order) encode() []byte { return fmt.Appendf(nil, orderFormat, o.Why, o.Piece, o.Path) }

// readOrders yields orders until r ends.
func readOrders(r io.Reader) iter.Seq[Order] {
	return func(yield func(Order) bool) {
		for in := bufio.NewReader(r); ; {
			var o Order
			if _, err := fmt.Fscanf(in, orderFormat, &o.Why, &o.Piece, &o.Path); err != nil || !yield(o) {
				return
			}
		}
	}
}
