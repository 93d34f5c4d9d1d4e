package ledger

import (
	"bytes"
	"iter"
	"slices"
)

// A mark is a place in a log: the end of an entry, and that entry's term. As in
// Raft, two logs that have the same mark are the same up to it.
type mark struct {
	term term
	end  int
}

// after reports whether a log that ends at m is more up to date than one that ends at o.
func (m mark) after(o mark) bool { return m.term > o.term || m.term == o.term && m.end > o.end }

// A log is a row of entries in a Region, addressed by byte. It is never compacted,
// since nearly all of it is live: an item has few counts, and mostly one value.
type log struct {
	source      Region
	memory      []byte
	starts      []mark // each term in the log, and where the one before it ends
	truncations int
}

func openLog(source Region) *log {
	l := &log{source: source}
	l.reserve(0) // every Region starts with a header
	l.reserve(l.end())
	l.findTerms(0)
	return l
}

// reserve makes room for a log of the given size.
func (l *log) reserve(size int) { l.memory = l.source.Grow(headerSize + size) }

// damaged is the panic of a process that meets damage in its Region. The next process finds that in Map.
const damaged = "this node's ledger has been damaged, so its cache process must start again"

func (l *log) load(w word) int {
	v, sound := w.in(l.memory)
	if !sound {
		panic(damaged)
	}
	return v
}

func (l *log) store(w word, v int) { w.put(l.memory, v) }

func (l *log) term() term { return term(l.load(wordTerm)) }

func (l *log) standing() Standing { return Standing(l.load(wordStanding)) }

func (l *log) voter() bool { return l.standing() >= Voter }

func (l *log) end() int { return l.load(wordEnd) }

func (l *log) bytes() []byte { return l.memory[headerSize:][:l.end()] }

func (l *log) nextSeq() int {
	l.store(wordSeq, l.load(wordSeq)+1)
	return l.load(wordSeq)
}

func (l *log) last() mark { return l.markAt(l.end()) }

// markAt returns the mark of the entry that ends at end.
func (l *log) markAt(end int) mark {
	for _, start := range slices.Backward(l.starts) {
		if start.end < end {
			return mark{start.term, end}
		}
	}
	return mark{}
}

func (l *log) has(m mark) bool { return m.end <= l.end() && l.markAt(m.end) == m }

// history returns the last mark of each term, newest first.
func (l *log) history() (marks []mark) {
	end := l.end()
	for _, start := range slices.Backward(l.starts) {
		marks, end = append(marks, mark{start.term, end}), start.end
	}
	return marks
}

// shared returns how much this log has in common with one that has the given history.
func (l *log) shared(history []mark) int {
	for _, theirs := range history {
		end := l.end()
		for _, start := range slices.Backward(l.starts) {
			if start.term == theirs.term {
				return min(end, theirs.end)
			}
			end = start.end
		}
	}
	return 0
}

// entries yields the entries that start from one offset up to, but not at, another.
func (l *log) entries(from, to int) iter.Seq2[int, entry] {
	return func(yield func(int, entry) bool) {
		for from < min(to, l.end()) {
			e := firstEntry(l.bytes()[from:])
			if e == nil && !wholeEntries(l.bytes()) {
				panic(damaged)
			}
			if e == nil || !yield(from, e) {
				return
			}
			from += len(e)
		}
	}
}

// read returns the same entries as one slice.
func (l *log) read(from, to int) []byte {
	end := from
	for _, e := range l.entries(from, to) {
		end += len(e)
	}
	return l.bytes()[from:end]
}

// value returns the value whose entries start at an offset.
func (l *log) value(from int) []byte {
	value := []byte{}
	for _, e := range l.entries(from, l.end()) {
		if e.kind() == entryValue {
			_, rest := e.value()
			return append(value, rest...)
		}
		value = append(value, e.body()...)
	}
	return value
}

// write puts entries at an offset. What the log has there stays for as long as it
// is the same, and the rest goes. So a late copy of an old message cuts nothing off.
func (l *log) write(at int, entries []byte) {
	for e := firstEntry(entries); e != nil && bytes.HasPrefix(l.bytes()[at:], e); e = firstEntry(entries) {
		at, entries = at+len(e), entries[len(e):]
	}
	if len(entries) == 0 {
		return
	}
	l.reserve(at + len(entries))
	if at < l.end() {
		l.store(wordEnd, at)
		l.truncations++
		l.starts = slices.DeleteFunc(l.starts, func(start mark) bool { return start.end >= at })
	}
	copy(l.memory[headerSize+at:], entries)
	l.store(wordEnd, at+len(entries))
	l.findTerms(at)
}

func (l *log) findTerms(from int) {
	for start, e := range l.entries(from, l.end()) {
		if e.kind() == entryTerm {
			l.starts = append(l.starts, mark{e.term(), start})
		}
	}
}
