package topology

import "slices"

// A heap is one distribution tree over the members 0 to size-1, which are machines
// or one machine's nodes. Positions fill the tree level by level, so the first
// few have fanOut children, the next has what is left over, and the rest none.
//
// Member 0 is where the job's first root runs. It takes the last position, as
// a leaf, since its link is busy feeding the heads. The others are rotated by
// shift, so that each has fanOut children in at most one tree. Those that have
// so many in none take turns to serve the leftovers.
type heap struct {
	size, fanOut, shift int
	// The members that the rotation puts at these two positions change places.
	partial, turn int
}

func newHeap(size, fanOut int, s Tree, trees int) heap {
	full := (size - 1) / fanOut
	h := heap{size: size, fanOut: fanOut, shift: int(s) * full}
	if idle := size - 1 - trees*full; idle > 0 {
		h.partial, h.turn = full, trees*full+int(s)%idle-h.shift
	}
	return h
}

// evenFanOut returns the widest fan-out, up to most, at which no member has more
// children than that in all of as many trees together. With every link full,
// one that sent more than it received would hold up all the others.
func evenFanOut(size, most int) int {
	for fanOut := min(most, size-1); fanOut > 1; fanOut-- {
		idle := (size - 1) % fanOut
		if idle == 0 || (fanOut+idle-1)/idle*(idle-1) <= fanOut { // turns, times leftovers other than member 0
			return fanOut
		}
	}
	return 1
}

func (h heap) swap(position int) int {
	switch position {
	case h.partial:
		return h.turn
	case h.turn:
		return h.partial
	}
	return position
}

func (h heap) member(position int) int {
	if position == h.size-1 {
		return 0
	}
	return 1 + (h.swap(position)+h.shift)%(h.size-1)
}

func (h heap) position(member int) int {
	if member == 0 {
		return h.size - 1
	}
	return h.swap((member - 1 - h.shift + h.size - 1) % (h.size - 1))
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
		// Near the top there are too few of those, and the orphans form two chains under
		// the eldest. A tree would be shallower, but would add more to links that are full.
		add(me - min(birthOrder, 2))
	}
	// The rest are scattered, so that losing a whole rack loses few of them.
	const largePrime = 1_000_003
	for i := range min(me, maxElders) {
		add((me*birthOrder + (i+parent)*largePrime) % me)
	}
	return elders
}
