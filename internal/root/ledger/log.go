package ledger

import (
	"bytes"
	"cmp"
	"iter"
	"slices"
)

// A mark is a place in a log: the end of an entry, and that entry's term. As in
// Raft, two logs with the same mark are the same up to it.
type mark struct {
	term term
	end  int
}

func (m mark) compare(o mark) int {
	return cmp.Or(cmp.Compare(m.term, o.term), cmp.Compare(m.end, o.end))
}

// A log is a row of entries in Memory, addressed by byte. It is never compacted,
// since nearly all of it is live: an item has few counts, and mostly one value.
type log struct {
	source      Memory
	memory      []byte
	configs     []config // all that are in the log
	truncations int
}

func openLog(source Memory) *log {
	memory, _ := source.Grow(headerSize) // every Memory starts with that much
	l := &log{source: source, memory: memory}
	if memory, err := source.Grow(headerSize + l.end()); err == nil {
		l.memory = memory
	} else {
		clear(l.memory[:headerSize])
	}
	l.findConfigs(0)
	return l
}

func (l *log) term() term { return term(wordTerm.load(l.memory)) }

func (l *log) setTerm(t term) { wordTerm.store(l.memory, uint64(t)) }

func (l *log) voter() bool { return wordVoter.load(l.memory) == 1 }

func (l *log) setVoter() { wordVoter.store(l.memory, 1) }

func (l *log) committed() int { return int(wordCommitted.load(l.memory)) }

func (l *log) setCommitted(end int) { wordCommitted.store(l.memory, uint64(end)) }

func (l *log) nextSeq() int {
	seq := wordSeq.load(l.memory) + 1
	wordSeq.store(l.memory, seq)
	return int(seq)
}

func (l *log) end() int { return int(wordEnd.load(l.memory)) }

func (l *log) bytes() []byte { return l.memory[headerSize:][:l.end()] }

// config returns the last config, which is empty if the log is.
func (l *log) config() config {
	if len(l.configs) == 0 {
		return config{}
	}
	return l.configs[len(l.configs)-1]
}

func (l *log) last() mark { return mark{l.config().term, l.end()} }

// markAt returns the mark of the entry that ends at end.
func (l *log) markAt(end int) mark {
	for _, c := range slices.Backward(l.configs) {
		if c.start < end {
			return mark{c.term, end}
		}
	}
	return mark{}
}

// history returns the last mark of each term, newest first.
func (l *log) history() (marks []mark) {
	end := l.end()
	for _, c := range slices.Backward(l.configs) {
		if len(marks) == 0 || marks[len(marks)-1].term != c.term {
			marks = append(marks, mark{c.term, end})
		}
		end = c.start
	}
	return marks
}

// shared returns how much this log has in common with one that has the given history.
func (l *log) shared(history []mark) int {
	for _, theirs := range history {
		end := l.end()
		for _, c := range slices.Backward(l.configs) {
			if c.term == theirs.term {
				return min(end, theirs.end)
			}
			end = c.start
		}
	}
	return 0
}

// entries yields each entry from an offset on, with its own offset.
func (l *log) entries(from int) iter.Seq2[int, entry] {
	return func(yield func(int, entry) bool) {
		for e := firstEntry(l.bytes()[from:]); e != nil && yield(from, e); e = firstEntry(l.bytes()[from:]) {
			from += len(e)
		}
	}
}

// read returns the entries that start from one offset up to, but not at, another.
func (l *log) read(from, to int) []byte {
	end := from
	for start, e := range l.entries(from) {
		if start >= to {
			break
		}
		end += len(e)
	}
	return l.bytes()[from:end]
}

// value returns the value whose entries start at an offset.
func (l *log) value(from int) []byte {
	value := []byte{}
	for _, e := range l.entries(from) {
		if e.kind() == entryValue {
			_, rest := e.value()
			return append(value, rest...)
		}
		value = append(value, e.body()...)
	}
	return value
}

// write puts entries at an offset. What the log has there stays for as long as it
// is the same, and the rest goes.
func (l *log) write(at int, entries []byte) error {
	for e := firstEntry(entries); e != nil && bytes.HasPrefix(l.bytes()[at:], e); e = firstEntry(entries) {
		at, entries = at+len(e), entries[len(e):]
	}
	if len(entries) == 0 {
		return nil
	}
	memory, err := l.source.Grow(headerSize + at + len(entries))
	if err != nil {
		return err
	}
	l.memory = memory
	if at < l.end() {
		// Killed half way, the node would have neither the old entries nor the new.
		defer wordVoter.store(memory, wordVoter.load(memory))
		wordVoter.store(memory, 0)
		l.setCommitted(min(l.committed(), at))
		wordEnd.store(memory, uint64(at))
		l.truncations++
		l.configs = slices.DeleteFunc(l.configs, func(c config) bool { return c.start >= at })
	}
	copy(memory[headerSize+at:], entries)
	wordEnd.store(memory, uint64(at+len(entries)))
	l.findConfigs(at)
	return nil
}

func (l *log) findConfigs(from int) {
	for start, e := range l.entries(from) {
		if e.kind() == entryConfig {
			l.configs = append(l.configs, readConfig(e, start))
		}
	}
}
