package topology

import "slices"

// A heap is one stripe's tree over the members 0 to size-1, which are machines
// or one machine's nodes. Positions fill the tree level by level.
//
// Member 0 is where the job's first root runs. It takes the last position, as
// a leaf, since its link is busy feeding the heads. The others are rotated by
// shift, so that each is an interior member of at most one stripe.
type heap struct{ size, fanOut, shift int }

func ceilDiv(a, b int) int { return (a + b - 1) / b }

// interior returns how many members must forward to reach all but member 0.
func interior(size, fanOut int) int { return max(ceilDiv(size-2, fanOut), 1) }

// disjointTrees returns how many trees can have no interior member in common.
func disjointTrees(size, fanOut int) int { return max((size-1)/interior(size, fanOut), 1) }

func newHeap(size, fanOut int, s Stripe, stripes int) heap {
	// The narrowest tree with that many interior members loads them evenly.
	even := max(ceilDiv(size-2, interior(size, fanOut)), 1)
	return heap{size, even, int(s) * (size - 1) / stripes}
}

func (h heap) member(position int) int {
	if position == h.size-1 {
		return 0
	}
	return 1 + (position+h.shift)%(h.size-1)
}

func (h heap) position(member int) int {
	if member == 0 {
		return h.size - 1
	}
	return (member - 1 - h.shift + h.size - 1) % (h.size - 1)
}

func (h heap) top() int { return h.member(0) }

func (h heap) above(position int) int { return (position - 1) / h.fanOut }

func (h heap) parent(member int) (int, bool) {
	p := h.position(member)
	if p == 0 {
		return 0, false
	}
	return h.member(h.above(p)), true
}

func (h heap) children(member int) []int {
	var children []int
	first := h.position(member)*h.fanOut + 1
	for p := first; p < min(first+h.fanOut, h.size); p++ {
		children = append(children, h.member(p))
	}
	return children
}

// maxElders bounds the list that elders returns. A member finds them all lost
// only when most of the job is.
const maxElders = 12

// elders returns members at earlier positions, in the order in which a member
// should try them.
func (h heap) elders(member int) []int {
	me := h.position(member)
	if me == 0 {
		return nil
	}
	var elders []int
	add := func(position int) {
		if m := h.member(position); len(elders) < maxElders && !slices.Contains(elders, m) {
			elders = append(elders, m)
		}
	}
	parent := h.above(me)
	add(parent)

	// Each orphan goes to a different member of the lost parent's level, so
	// an adopter gains one child and nobody gets deeper.
	first, width := 0, 1
	for first+width <= parent {
		first, width = first+width, width*h.fanOut
	}
	birthOrder := (me - 1) % h.fanOut
	if birthOrder+1 < width {
		stride := max(width/(h.fanOut+1), 1) // neighbours are often lost together
		add(first + (parent-first+(birthOrder+1)*stride)%width)
	} else if birthOrder > 0 {
		// Near the top there are too few of those, and the orphans form a
		// binary tree among themselves, under the eldest.
		add(me - birthOrder + (birthOrder-1)/2)
	}
	// The rest are scattered, so that losing a whole rack loses few of them.
	const largePrime = 1_000_003
	for i := range min(me, maxElders) {
		add((me*birthOrder + (i+parent)*largePrime) % me)
	}
	return elders
}
