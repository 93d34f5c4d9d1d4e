package pyc

import "encoding/binary"

// maxDepth bounds the nesting of objects, and so the reader's stack.
const maxDepth = 200

// An object is what matters here of a marshalled value.
type object struct {
	text   []byte   // of a string
	number int      // of a small integer
	items  []object // of a tuple; of code, its fields that are objects
}

// A reader decodes Python's marshal format. After a failure it returns zeros.
type reader struct {
	data    []byte
	version *version
	shared  []object // what later objects may refer back to
	failed  bool
}

func (r *reader) take(n int) []byte {
	if n < 0 || n > len(r.data) {
		r.failed, r.data = true, nil
		return nil
	}
	taken := r.data[:n]
	r.data = r.data[n:]
	return taken
}

func (r *reader) byte() int {
	if b := r.take(1); b != nil {
		return int(b[0])
	}
	return 0
}

func (r *reader) int32() int {
	if b := r.take(4); b != nil {
		return int(int32(binary.LittleEndian.Uint32(b)))
	}
	return 0
}

// object reads one value. Without keep it only passes over what the value holds,
// which is how the functions of a module are read.
func (r *reader) object(depth int, keep bool) (o object) {
	const isShared = 0x80
	tag, slot := r.byte(), len(r.shared)
	r.failed = r.failed || depth > maxDepth
	if r.failed {
		return o
	}
	if tag&isShared != 0 {
		r.shared = append(r.shared, o)
		keep = true // a function's constant may be the module's too
	}
	switch tag &^ isShared {
	case 'N', 'F', 'T', '.': // None, False, True, Ellipsis
	case 'i':
		o.number = r.int32()
	case 'l': // a large integer, in two-byte digits, whose count has its sign
		digits := r.int32()
		r.take(2 * max(digits, -digits))
	case 'g': // float
		r.take(8)
	case 'y': // complex
		r.take(16)
	case 'z', 'Z':
		o.text = r.take(r.byte())
	case 's', 't', 'u', 'a', 'A':
		o.text = r.take(r.int32())
	case ')':
		o.items = r.objects(r.byte(), depth, keep)
	case '(', '>': // tuple, frozenset
		o.items = r.objects(r.int32(), depth, keep)
	case ':': // slice
		r.objects(3, depth, false)
	case 'c':
		o.items = r.code(depth)
	case 'r':
		if i := r.int32(); i >= 0 && i < slot {
			o = r.shared[i]
		} else {
			r.failed = true
		}
	default:
		r.failed = true
	}
	if tag&isShared != 0 {
		r.shared[slot] = o
	}
	return o
}

func (r *reader) objects(count, depth int, keep bool) (items []object) {
	if keep {
		items = make([]object, 0, min(max(count, 0), 64))
	}
	for i := 0; i < count && !r.failed; i++ {
		if o := r.object(depth+1, keep); keep {
			items = append(items, o)
		}
	}
	return items
}

// code reads a code object. Of the outermost it returns the instructions, the
// constants and the names, and reads no further.
func (r *reader) code(depth int) []object {
	const leading, throughLine = 3, 8
	r.take(4 * r.version.numbers)
	if depth == 0 {
		return r.objects(leading, depth, true)
	}
	r.objects(throughLine, depth, false)
	r.take(4) // the first line's number
	r.objects(r.version.tables, depth, false)
	return nil
}
