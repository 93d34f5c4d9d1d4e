package view

import (
	"bytes"
	"iter"
	"strings"
)

// Paths are absolute paths in a view, each with a NUL after it, as system calls take them.
type Paths []byte

// Add returns p with the path of a name in dir at its end.
func (p Paths) Add(dir, name string) Paths {
	return append(append(append(append(p, strings.TrimSuffix(dir, "/")...), '/'), name...), 0)
}

// All yields each path, without its NUL.
func (p Paths) All() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for rest := []byte(p); len(rest) > 0; {
			var path []byte
			if path, rest, _ = bytes.Cut(rest, []byte{0}); !yield(path) {
				return
			}
		}
	}
}
