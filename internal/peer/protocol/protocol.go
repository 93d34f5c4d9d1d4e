// Package protocol defines the messages on a cache process's links: to its
// peers, to its front, and to commands such as status.
//
// Items are asked for and delivered by name, not as calls. So a push, a reply
// and a second opinion are one message, and whichever comes first ends the wait.
package protocol

import (
	"fmt"
	"math/bits"
	"time"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/item/wire"
	"kestrel.example/treecache/internal/peer/topology"
	"kestrel.example/treecache/internal/peer/transport/link"
)

// The messages. Those marked "call" are replied to.
const (
	OpWant     = link.FirstOp + iota // Want: answered in time by OpHave, OpReady or OpFail
	OpHave                           // Have: an item, for a peer
	OpReady                          // ID: to the front, an item is cached; to a peer, it was just pushed
	OpFail                           // Fail
	OpFollow                         // Follow
	OpPeek                           // call, ID: fails unless OpHave came before the reply
	OpKeep                           // call, Keep
	OpOffer                          // call, Offer: fails unless the copy was taken
	OpSurvey                         // call, an ID or nothing: replies with lines from a whole subtree
	OpNews                           // ledger.News
	OpCouncil                        // the ledger's own business
	OpOrder                          // call: replies with the root's order file
	OpStatus                         // call: replies with status.Job as JSON
	OpFront                          // says that the sender is the node's front
	OpReport                         // call: the front replies with status.Front as JSON
	OpPing                           // call
	OpStranded                       // Stranded
	OpRead                           // Want: the front has found the item in the cache
	OpUsed                           // Used
	OpCheckup                        // call, Checkup: fails unless the node could be the root
)

// A Need is a set of reasons to want an item.
type Need uint8

// The reasons. The first three stand for the item.Urgency of the same name.
const (
	Demand Need = 1 << iota
	Ahead
	Idle
	Keeping // a keeper is fetching its copy
	needs
)

// NeedOf returns the reason that stands for u.
func NeedOf(u item.Urgency) Need { return 1 << u }

// Urgency returns the most pressing of n's reasons.
func (n Need) Urgency() item.Urgency {
	return item.Urgency(bits.TrailingZeros8(uint8(n | Idle)))
}

// Want asks for an item.
type Want struct {
	Key  item.Key
	Need Need
	// Repeat marks a Want that only adds reasons to an earlier one on the same
	// link. If that has been answered, this one is not.
	Repeat bool
	// Searched says that the item's keepers have been asked in vain.
	Searched bool
}

// Encode returns the message's body.
func (m Want) Encode() []byte {
	return m.Key.Append(nil).Uint(uint64(m.Need)).Bool(m.Repeat).Bool(m.Searched)
}

// ReadWant decodes a body.
func ReadWant(body []byte) (Want, error) {
	r := wire.NewReader(body)
	return Want{item.ReadKey(r), Need(r.Below(int(needs))), r.Bool(), r.Bool()}, r.Close()
}

// Have delivers an item.
type Have struct {
	ID item.ID
	// Hops, if not 0, asks to pass the item on to the followers of Stripe. It
	// falls at each step, so a push dies out even while the trees are changing.
	Hops   uint8
	Stripe topology.Stripe
	Sealed item.Sealed
}

// AppendHeader appends all of the body but Sealed, which must follow.
func (m Have) AppendHeader(dst []byte) []byte {
	return wire.Writer(dst).Bytes(m.ID[:]).Uint(uint64(m.Hops)).Uint(uint64(m.Stripe))
}

// ReadHave decodes a body. Sealed shares its memory, and is not yet checked.
func ReadHave(body []byte, stripes int) (Have, error) {
	r := wire.NewReader(body)
	return Have{item.ReadID(r), uint8(r.Below(1 << 8)), topology.Stripe(r.Below(stripes)), r.Rest()}, r.Close()
}

// Used tells a stripe's followers of the job's first use of an item that is too
// large to push.
type Used struct {
	Key  item.Key
	Size int
	Hops uint8 // as in Have
}

// Encode returns the message's body.
func (m Used) Encode() []byte { return m.Key.Append(nil).Uint(uint64(m.Size)).Uint(uint64(m.Hops)) }

// ReadUsed decodes a body.
func ReadUsed(body []byte) (Used, error) {
	r := wire.NewReader(body)
	return Used{item.ReadKey(r), r.Below(item.MaxSealed + 1), uint8(r.Below(1 << 8))}, r.Close()
}

// Fail ends a Want with a passing failure.
type Fail struct {
	ID     item.ID
	Reason string
	Scope  Scope
}

// A Scope says how far a failure holds.
type Scope uint8

// The scopes.
const (
	Everywhere Scope = iota // asking elsewhere will not help
	Local                   // the trouble is the sender's own, so another node may do better
	Unwanted                // it holds only while no rank wants the item
	Evicted                 // the item has passed through the sender, so its keepers should have it
	scopes
)

func (m *Fail) Error() string { return m.Reason }

// Encode returns the message's body.
func (m *Fail) Encode() []byte {
	return wire.Writer(nil).Bytes(m.ID[:]).Text(m.Reason).Uint(uint64(m.Scope))
}

// ReadFail decodes a body.
func ReadFail(body []byte) (*Fail, error) {
	r := wire.NewReader(body)
	return &Fail{item.ReadID(r), r.Text(), Scope(r.Below(int(scopes)))}, r.Close()
}

// Follow starts or stops the pushes of one stripe to the sender.
type Follow struct {
	Stripe topology.Stripe
	On     bool
}

// Encode returns the message's body.
func (m Follow) Encode() []byte { return wire.Writer(nil).Uint(uint64(m.Stripe)).Bool(m.On) }

// ReadFollow decodes a body.
func ReadFollow(body []byte, stripes int) (Follow, error) {
	r := wire.NewReader(body)
	return Follow{topology.Stripe(r.Below(stripes)), r.Bool()}, r.Close()
}

// Stranded says that a node has long found nobody to ask for a stripe's items,
// not even a root. It is repeated while that lasts, and flows down to the fronts.
type Stranded struct {
	Node   topology.Node
	Stripe topology.Stripe
}

// StrandedLasts is how long a Stranded holds unless it is repeated.
const StrandedLasts = 5 * time.Second

func (m Stranded) String() string {
	return fmt.Sprintf("node %d can find no root: most nodes of the ledger's council are lost, or that node is cut off", m.Node)
}

// Encode returns the message's body.
func (m Stranded) Encode() []byte {
	return wire.Writer(nil).Uint(uint64(m.Node)).Uint(uint64(m.Stripe))
}

// ReadStranded decodes a body.
func ReadStranded(body []byte, nodes, stripes int) (Stranded, error) {
	r := wire.NewReader(body)
	return Stranded{topology.Node(r.Below(nodes)), topology.Stripe(r.Below(stripes))}, r.Close()
}

// Keep travels down an item's tree, and asks Keeper to fetch the item and see
// that it is kept.
type Keep struct {
	Key    item.Key
	Keeper topology.Node
	// Irreplaceable says that storage will not give the item again.
	Irreplaceable bool
}

// Encode returns the message's body.
func (m Keep) Encode() []byte {
	return m.Key.Append(nil).Uint(uint64(m.Keeper)).Bool(m.Irreplaceable)
}

// ReadKeep decodes a body.
func ReadKeep(body []byte, nodes int) (Keep, error) {
	r := wire.NewReader(body)
	return Keep{item.ReadKey(r), topology.Node(r.Below(nodes)), r.Bool()}, r.Close()
}

// Offer asks a node to keep a copy of an item that the sender has.
type Offer struct {
	ID item.ID
	// Last asks for the copy that is never evicted, and not a spare.
	Last          bool
	Irreplaceable bool // as in Keep
	// Coming, if not zero, is the item's key. It asks for a spare to be fetched through
	// the tree, where it is likely to be on its way, rather than from the sender.
	Coming item.Key
}

// Encode returns the message's body.
func (m Offer) Encode() []byte {
	w := wire.Writer(nil).Bytes(m.ID[:]).Bool(m.Last).Bool(m.Irreplaceable)
	if m.Coming != (item.Key{}) {
		w = m.Coming.Append(w)
	}
	return w
}

// ReadOffer decodes a body.
func ReadOffer(body []byte) (Offer, error) {
	r := wire.NewReader(body)
	m := Offer{ID: item.ReadID(r), Last: r.Bool(), Irreplaceable: r.Bool()}
	if r.More() {
		m.Coming = item.ReadKey(r)
	}
	return m, r.Close()
}

// Checkup is what a member must pass to take the lead from an unwell root. It
// always includes a write to the member's cache.
type Checkup struct {
	// Points are mounts of storage that must answer.
	Points []string
	// If Within is set, the member must send a parcel to Receiver in that time.
	Receiver topology.Node
	Within   time.Duration
	// Padding, if not 0, makes the message a parcel of so many bytes, which asks
	// nothing and serves to time a link.
	Padding int
}

// Encode returns the message's body.
func (m Checkup) Encode() []byte {
	w := wire.Writer(nil).Uint(uint64(m.Receiver)).Int(int64(m.Within)).Bytes(make([]byte, m.Padding))
	for _, point := range m.Points {
		w = w.Text(point)
	}
	return w
}

// ReadCheckup decodes a body.
func ReadCheckup(body []byte, nodes int) (Checkup, error) {
	r := wire.NewReader(body)
	m := Checkup{Receiver: topology.Node(r.Below(nodes)), Within: time.Duration(r.Int()), Padding: len(r.Bytes())}
	for r.More() {
		m.Points = append(m.Points, r.Text())
	}
	return m, r.Close()
}

// EncodeID returns the body of a message that is just an ID.
func EncodeID(id item.ID) []byte { return wire.Writer(nil).Bytes(id[:]) }

// ReadID decodes a body.
func ReadID(body []byte) (item.ID, error) {
	r := wire.NewReader(body)
	return item.ReadID(r), r.Close()
}
