package protocol

import (
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/item/wire"
	"kestrel.example/treecache/internal/topology"
)

// A Stake is what it would cost the job to lose an item.
type Stake uint8

// The stakes, highest first.
const (
	Irreplaceable Stake = iota // storage will not give the item again
	Scarce                     // it will once more
	Replaceable
	Stakes
)

// Worth is what replicas go by, when they must give something up.
type Worth struct {
	Stake Stake
	// InUse says that the item is likely to be read again.
	InUse bool
}

// WorthOf returns the worth of an item that has so many fetches left.
func WorthOf(left int, inUse bool) Worth {
	return Worth{Stake(min(max(left, 0), int(Replaceable))), inUse}
}

// Offer asks a node to keep a copy of an item, and to offer the next copy to the replicas that are left.
type Offer struct {
	ID   item.ID
	Size int
	Worth
	// Piece says that the item is one, and so holds only bytes that have had their reader.
	Piece bool
	// Copy is how many nodes have taken one before.
	Copy int
	// Fresh says that the root waits for the copies.
	Fresh bool
	// Patient says that no replica has taken the copy at once, so that one with a backlog should.
	Patient bool
	// Force says that no replica has free room, so that another item's only copy should give way.
	Force bool
	// Displace says that force was not enough, since all replicas are full of items with no fetch left.
	Displace bool
	// Rest are the replicas that have yet to be asked. Reluctant come after them, and have said that they keep rebooting.
	Rest, Reluctant []topology.Node
	// Busy are those of Rest for which the root has a long queue. They get only a copy that no other takes at once.
	Busy []topology.Node
	// Reboots is how often the sender has seen the receiver reboot, and Insist says that it is one of the reluctant.
	Reboots int
	Insist  bool
	// Shaky says that the node that mends the item keeps rebooting itself.
	Shaky bool
	// Fits says that the job's caches have room for all that it has fetched.
	Fits bool
	// Readers has the one node that reads the item, if any. It is offered the second copy.
	Readers []topology.Node
	// Bypass, unless it is 0, says that the item is not on its way down its tree, and why it is needed.
	Bypass Need
	// Holder has the item. If it is topology.None, the item comes through the tree, by Key.
	Holder topology.Node
	Key    item.Key
}

// Encode returns the message's body.
func (m Offer) Encode() []byte {
	w := wire.Writer(nil).Bytes(m.ID[:]).Uint(uint64(m.Size)).Uint(uint64(m.Stake)).Bool(m.InUse).Uint(uint64(m.Copy)).Bool(m.Fresh).Bool(m.Patient).Bool(m.Force)
	w = appendNodes(appendNodes(w, m.Rest), m.Reluctant).Uint(uint64(m.Reboots)).Bool(m.Insist).Bool(m.Shaky).Uint(uint64(m.Holder + 1))
	w = appendNodes(appendNodes(w, m.Busy), m.Readers).Uint(uint64(m.Bypass)).Bool(m.Fits).Bool(m.Displace).Bool(m.Piece)
	if m.Holder == topology.None {
		w = m.Key.Append(w)
	}
	return w
}

// ReadOffer decodes a body.
func ReadOffer(body []byte, nodes int) (Offer, error) {
	const mostReboots = 1 << 30
	r := wire.NewReader(body)
	m := Offer{
		ID: item.ReadID(r), Size: r.Below(item.MaxSealed + 1), Worth: Worth{Stake(r.Below(int(Stakes))), r.Bool()},
		Copy: r.Below(nodes), Fresh: r.Bool(), Patient: r.Bool(), Force: r.Bool(), Rest: readNodes(r, nodes), Reluctant: readNodes(r, nodes),
		Reboots: r.Below(mostReboots), Insist: r.Bool(), Shaky: r.Bool(), Holder: topology.Node(r.Below(nodes+1) - 1),
		Busy: readNodes(r, nodes), Readers: readNodes(r, nodes), Bypass: Need(r.Below(needs)), Fits: r.Bool(), Displace: r.Bool(), Piece: r.Bool(),
	}
	if m.Holder == topology.None {
		m.Key = item.ReadKey(r)
	}
	return m, r.Close()
}

// Keep carries an Offer from the root towards the first of its Rest, which then makes it.
type Keep Offer

// Encode returns the message's body.
func (m Keep) Encode() []byte { return Offer(m).Encode() }

// ReadKeep decodes a body.
func ReadKeep(body []byte, nodes int) (Keep, error) {
	m, err := ReadOffer(body, nodes)
	if len(m.Rest) == 0 {
		err = wire.ErrMalformed
	}
	return Keep(m), err
}

// Placed is the reply to an Offer.
type Placed struct {
	// Holders have taken that copy, and those after it.
	Holders []topology.Node
	// Forced says that another item's only copy may have given way.
	Forced bool
	// Reluctant says that the offer was refused by a node that keeps rebooting.
	Reluctant bool
}

// Encode returns the reply's body.
func (m Placed) Encode() []byte { return appendNodes(nil, m.Holders).Bool(m.Forced).Bool(m.Reluctant) }

// ReadPlaced decodes a body. A call that was lost has none, which reads as no holders.
func ReadPlaced(body []byte, nodes int) Placed {
	r := wire.NewReader(body)
	if m := (Placed{readNodes(r, nodes), r.Bool(), r.Bool()}); r.Close() == nil {
		return m
	}
	return Placed{}
}

func appendNodes(w wire.Writer, list []topology.Node) wire.Writer {
	w = w.Uint(uint64(len(list)))
	for _, node := range list {
		w = w.Uint(uint64(node))
	}
	return w
}

func readNodes(r *wire.Reader, nodes int) (list []topology.Node) {
	for range r.Count() {
		list = append(list, topology.Node(r.Below(nodes)))
	}
	return list
}
