package memory

import (
	"bytes"

	"kestrel.example/treecache/internal/image/format"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/item/wire"
	"kestrel.example/treecache/internal/job"
)

// The root and every node cut the names that the program is expected to use into the same runs. The root asks
// storage about each remembered name of a run, and answers all with one validation: a bit for each, which says
// that storage's attributes are just those of its newest record. Only a name whose bit is clear needs an item of its own.
//
// A validation also has the hash of the names and records that it is about. So a node that has found
// other segments or another trace than the root cannot take it for a validation of something else.

// runLength is how many names make a run.
const runLength = 64

// Runs are the paths that a job is expected to use, in order, and its memory.
type Runs struct {
	memory Memory
	spec   *job.Spec
	paths  []string
}

// Runs returns the runs of paths, of which any may be "".
func (m Memory) Runs(spec *job.Spec, paths []string) Runs { return Runs{m, spec, paths} }

// Len returns how many runs there are.
func (all Runs) Len() int { return (len(all.paths) + runLength - 1) / runLength }

// A Run is the remembered names among some that are used one after another.
type Run struct {
	// Key is that of its validation.
	Key item.Key
	// Questions has the item that gives each name's attributes. A run with none needs no validation.
	Questions []item.Key

	memory   Memory
	expected []item.Entry
}

// Run returns a run by its number. One past the end is empty.
func (all Runs) Run(number int) Run {
	r := Run{memory: all.memory}
	for _, name := range all.paths[min(number*runLength, len(all.paths)):min((number+1)*runLength, len(all.paths))] {
		if name == "" || !job.WithinAny(name, all.spec.Memory.Dirs) || all.spec.Saved(name) {
			continue
		}
		records := all.memory.Find(name)
		if len(records) == 0 || records[0].Entry.IsDir() {
			continue
		}
		question := item.EntryOf(name)
		if isFile(records[0]) {
			question = item.StatOf(name)
		}
		r.Questions, r.expected = append(r.Questions, question), append(r.expected, records[0].Entry)
	}
	if len(r.Questions) > 0 {
		r.Key = item.UnchangedOf(r.Questions[0].Path, uint32(number))
	}
	return r
}

func (r Run) hash() []byte {
	var w wire.Writer
	for i, e := range r.expected {
		w = e.Append(w.Text(r.Questions[i].Path))
	}
	sum := format.AddressOf(w)
	return sum[:]
}

// Matches reports whether the snapshot's answer to one of the Questions shows that name unchanged.
func (r Run) Matches(question int, answer item.Answer) bool {
	live, err := answer.Entry()
	return err == nil && live == r.expected[question]
}

// Expected returns the answer that matches a question.
func (r Run) Expected(question int) item.Answer {
	return item.Answer{Meta: r.expected[question].Append(nil)}
}

// Validation returns r's validation, given a bit for each of its Questions whose answer matches.
func (r Run) Validation(matches uint64) item.Answer {
	return item.Answer{Meta: wire.Writer(nil).Bytes(r.hash()).Uint(matches)}
}

// accept marks the records that a validation shows to be current.
func (r Run) accept(validation item.Answer) {
	meta := wire.NewReader(validation.Meta)
	hash, bits := meta.Bytes(), meta.Uint()
	if !bytes.Equal(hash, r.hash()) {
		return
	}
	for i, e := range r.expected {
		if bits&(1<<i) != 0 {
			r.memory.Find(r.Questions[i].Path).Validate(e)
		}
	}
}
