package root

import (
	"container/heap"
	"math"
	"slices"
)

// leastSpacing is how many calls storage is taken to serve while one is under way, until more have been at once.
const leastSpacing = 8

// A schedule hands out work in order of use, but only one piece at a time of a directory whose names are validated in turn.
// Such a directory would keep ranks waiting for a round trip a name, with storage idle, if it began only when they came
// to it. So each piece is due early enough to be spacing places before the next. It has no lock.
type schedule[T any] struct {
	lines []*scheduled[T]
	dirs  map[string]*scheduled[T]
	// ready has the lines that have work and are not taken, the one that is due first on top.
	ready           byDue[T]
	places, spacing int
}

// A scheduled is a line of work that goes one piece at a time.
type scheduled[T any] struct{ pieces []dated[T] }

type dated[T any] struct {
	work       T
	place, due int
}

func newSchedule[T any]() *schedule[T] { return &schedule[T]{dirs: map[string]*scheduled[T]{}} }

// add puts work after all that has been added. It must come before the other calls.
func (s *schedule[T]) add(work T, dir string, inTurn bool) {
	line := s.dirs[dir]
	if line == nil || !inTurn {
		line = new(scheduled[T])
		s.dirs[dir], s.lines, s.ready = line, append(s.lines, line), append(s.ready, line)
	}
	line.pieces = append(line.pieces, dated[T]{work: work, place: s.places})
	s.places++
}

// space is told how many pieces may be under way. Each then takes as long as so many do together.
func (s *schedule[T]) space(atOnce int) {
	if s.spacing >= max(atOnce, 1) {
		return
	}
	s.spacing = max(atOnce*3/2, leastSpacing)
	for _, line := range s.lines {
		due := math.MaxInt
		for i, piece := range slices.Backward(line.pieces) {
			due = min(piece.place, due-s.spacing)
			line.pieces[i].due = due
		}
	}
	heap.Init(&s.ready)
}

// take returns the work that is due first, and its line, which must be given back afterwards. That is nil if none can begin.
func (s *schedule[T]) take() (work T, line *scheduled[T]) {
	if len(s.ready) > 0 {
		line = heap.Pop(&s.ready).(*scheduled[T])
		work, line.pieces = line.pieces[0].work, line.pieces[1:]
	}
	return work, line
}

func (s *schedule[T]) giveBack(line *scheduled[T]) {
	if len(line.pieces) > 0 {
		heap.Push(&s.ready, line)
	}
}

type byDue[T any] []*scheduled[T]

func (h byDue[T]) Len() int           { return len(h) }
func (h byDue[T]) Less(i, j int) bool { return h[i].pieces[0].due < h[j].pieces[0].due }
func (h byDue[T]) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *byDue[T]) Push(line any)     { *h = append(*h, line.(*scheduled[T])) }

func (h *byDue[T]) Pop() any {
	line := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return line
}
