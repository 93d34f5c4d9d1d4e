// Package pyc reads what a compiled Python module imports, without running it.
// It knows the files of CPython 3.9 to 3.15, and is safe on any bytes.
package pyc

import "encoding/binary"

const (
	headerSize = 16
	// maxNames and longestName bound the result, whatever the file claims.
	maxNames    = 1 << 14
	longestName = 255
)

// An Import is an import statement.
type Import struct {
	// Level counts the leading dots.
	Level int
	// Module is the dotted name, which is empty in "from . import x".
	Module string
	// From lists the names after "from Module import".
	From []string
}

// Imports returns in order the imports that loading a .pyc file will run, or nil
// if it is not one of a known version. It leaves out lazy ones, and those in a function, a
// class, a branch of an if, or the handler of an exception.
func Imports(file []byte) []Import {
	if len(file) <= headerSize || string(file[2:4]) != "\r\n" || file[headerSize]&0x7f != 'c' {
		return nil
	}
	r := reader{data: file[headerSize:], version: versionOf(int(binary.LittleEndian.Uint16(file)))}
	if r.version == nil {
		return nil
	}
	fields := r.object(0, true).items
	if r.failed {
		return nil
	}
	return r.version.scan(fields[0].text, fields[1].items, fields[2].items)
}

// scan finds the imports in a module's instructions. Each takes its level and
// its names from the two constants that were loaded last.
func (v *version) scan(code []byte, constants, names []object) (imports []Import) {
	var (
		level, from object
		arg, total  int
		// sure is where the instructions that always run begin again.
		sure int
	)
	for next := 2; next <= len(code); next += 2 {
		op := v.ops[code[next-2]]
		arg = (arg<<8 | int(code[next-1])) & (1<<24 - 1)
		switch op {
		case extendedArg:
			continue
		case loadConst:
			level, from = from, at(constants, arg)
		case loadSmallInt:
			level, from = from, object{number: arg}
		case loadCommon:
			level, from = from, object{}
		case importName:
			total += 1 + len(from.items)
			if total > maxNames {
				return imports
			}
			if lazy := v.importFlags > 0 && arg&1 != 0; next > sure && !lazy {
				imports = append(imports, Import{max(level.number, 0), at(names, arg>>v.importFlags).name(), from.names()})
			}
		case branch:
			if v.absolute {
				sure = max(sure, arg*v.unit)
			} else {
				sure = max(sure, next+v.jumpCache+arg*v.unit)
			}
		case skip:
			sure = max(sure, next+arg*v.unit)
		case exit:
			if next > sure { // only handlers of exceptions follow
				sure = len(code)
			}
		case other:
		}
		arg = 0
	}
	return imports
}

func at(objects []object, i int) object {
	if i >= len(objects) {
		return object{}
	}
	return objects[i]
}

func (o object) name() string { return string(o.text[:min(len(o.text), longestName)]) }

func (o object) names() (names []string) {
	for _, item := range o.items {
		names = append(names, item.name())
	}
	return names
}
