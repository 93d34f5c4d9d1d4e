package imports

import "encoding/binary"

// A place says when Python will get to a step. Places sort as strings, in the
// depth-first order of imports.
type place string

// longestPlace bounds a place's memory. Deeper steps come in no special order.
const longestPlace = 256

// latest returns the place of what follows from the job's nth use. It comes
// before all that follows from earlier ones, since that is where ranks are now.
func latest(n uint32) place { return place(binary.BigEndian.AppendUint32(nil, ^n)) }

// then returns the place of the ith step within p.
func (p place) then(i int) place {
	if len(p) >= longestPlace {
		return p
	}
	return p + place([]byte{byte(i >> 8), byte(i)})
}

type step struct {
	at place
	do func()
}

// An agenda is a heap of steps, with the earliest on top.
type agenda []step

func (a agenda) Len() int           { return len(a) }
func (a agenda) Less(i, j int) bool { return a[i].at < a[j].at }
func (a agenda) Swap(i, j int)      { a[i], a[j] = a[j], a[i] }
func (a *agenda) Push(s any)        { *a = append(*a, s.(step)) }

func (a *agenda) Pop() any {
	last := &(*a)[len(*a)-1]
	s := *last
	*a, *last = (*a)[:len(*a)-1], step{}
	return s
}
