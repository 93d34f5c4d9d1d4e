package node

import (
	"fmt"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/protocol"
)

// A large item is passed on in pieces while it arrives. Only its last piece waits
// until it has been checked, and each child checks the whole for itself.

// cutThrough passes what has come of an item to the peers that wait for it.
func (n *node) cutThrough(id item.ID, start []byte, size int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	f := n.flights[id]
	if f == nil {
		return
	}
	for i := range f.askers {
		a := &f.askers[i]
		if a.front || a.relayed >= len(start) || a.relay == nil && len(start) == size {
			continue
		}
		if f.start == nil {
			f.start = make([]byte, 0, size)
		}
		f.start = append(f.start, start[min(len(f.start), len(start)):]...)
		if a.relay == nil {
			a.relay = new(*a)
		}
		piece := protocol.Piece{ID: id, Off: a.relayed, Size: size, Bytes: f.start[a.relayed:len(start)]}
		a.relayed = len(start)
		n.sent.Add(int64(len(piece.Bytes)))
		a.relay.send(id, protocol.OpPiece, piece.Append)
	}
}

// glimpse is told of the start of a message that is still arriving.
func (n *node) glimpse(start []byte, size int) {
	if have, err := protocol.ReadHave(start, len(n.stripes)); err == nil {
		n.cutThrough(have.ID, have.Sealed, len(have.Sealed)+size-len(start))
	}
}

// assemble adds a piece to those that a peer has sent of its item.
func (n *node) assemble(piece protocol.Piece, from *follower) error {
	start := from.partial[piece.ID]
	if piece.Off == 0 {
		start = from.emptyItem()
	}
	if piece.Off != len(start) {
		return fmt.Errorf("a piece at %d follows %d bytes", piece.Off, len(start))
	}
	start = append(start, piece.Bytes...)
	if len(start) < piece.Size {
		from.partial[piece.ID] = start
		n.cutThrough(piece.ID, start, piece.Size)
		return nil
	}
	delete(from.partial, piece.ID)
	from.unused = append(from.unused, start)
	return n.arrive(protocol.Have{ID: piece.ID, Sealed: start}, from.Peer)
}

// emptyItem returns room for an item's pieces.
func (f *follower) emptyItem() []byte {
	if len(f.unused) == 0 {
		return make([]byte, 0, item.MaxSealed)
	}
	room := f.unused[len(f.unused)-1]
	f.unused = f.unused[:len(f.unused)-1]
	return room[:0]
}
