// Package loader foresees what the dynamic loader will do with a program or a
// shared library. It is safe on any bytes.
//
// It reads only what the loader does. Package debug/elf goes by the sections,
// whose table would cost a fetch of the file's end.
package loader

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"io"
	"strings"

	"kestrel.example/treecache/internal/prefetch/trace"
)

// denseSegment is the most code or constants that a start touches nearly all of.
const denseSegment = 4 << 20

const (
	// magic begins a 64-bit, little-endian ELF file.
	magic = elf.ELFMAG + "\x02\x01"
	// maxRows bounds the program headers and the dynamic entries that are read.
	maxRows = 512
	// A name or a search path is read in steps, up to longestText. Spack's search paths take several.
	textStep, longestText = 1 << 10, 64 << 10
	// longestTouched bounds what one segment can ask for.
	longestTouched = 32 << 20
	farthest       = 1 << 62
)

// A Plan is what loading one file takes.
type Plan struct {
	// Touched are the parts that will be read nearly whole.
	Touched []trace.Range
	// Needed names the libraries that are loaded with the file.
	Needed []string
	// Searched is the file's RUNPATH or RPATH, as written.
	Searched []string
}

// Loads reports whether a file that begins with start is one that PlanFor can read.
func Loads(start []byte) bool { return bytes.HasPrefix(start, []byte(magic)) }

// PlanFor returns file's plan, which is empty if it cannot be read or loaded.
func PlanFor(file io.ReaderAt) (plan Plan) {
	headers := table[elf.Header64](file, 0, 1)
	if headers == nil || !Loads(headers[0].Ident[:]) {
		return plan
	}
	var loaded []elf.Prog64
	var dynamic []elf.Dyn64
	for _, s := range table[elf.Prog64](file, headers[0].Phoff, uint64(headers[0].Phnum)) {
		switch kind := elf.ProgType(s.Type); {
		case kind == elf.PT_LOAD:
			loaded = append(loaded, s)
		case kind == elf.PT_DYNAMIC && dynamic == nil:
			dynamic = table[elf.Dyn64](file, s.Off, s.Filesz/uint64(binary.Size(elf.Dyn64{})))
		}
	}
	for i, s := range loaded {
		// The first segment has the symbols and relocations, which change the writable ones.
		flags := elf.ProgFlag(s.Flags)
		if i == 0 && flags&elf.PF_X == 0 || flags&elf.PF_W != 0 || s.Filesz <= denseSegment {
			plan.Touched = append(plan.Touched, trace.Range{Offset: int64(min(s.Off, farthest)), Length: int64(min(s.Filesz, longestTouched))})
		}
	}
	if texts, ok := stringTable(loaded, dynamic); ok {
		for _, d := range dynamic {
			switch tag := elf.DynTag(d.Tag); tag {
			case elf.DT_NEEDED:
				plan.Needed = append(plan.Needed, text(file, texts+d.Val))
			case elf.DT_RUNPATH, elf.DT_RPATH:
				plan.Searched = strings.Split(text(file, texts+d.Val), ":")
			}
		}
	}
	return plan
}

// stringTable returns the offset in the file of the dynamic entries' strings.
func stringTable(loaded []elf.Prog64, dynamic []elf.Dyn64) (offset uint64, ok bool) {
	for _, d := range dynamic {
		if elf.DynTag(d.Tag) != elf.DT_STRTAB {
			continue
		}
		for _, s := range loaded {
			if d.Val >= s.Vaddr && d.Val-s.Vaddr < s.Filesz {
				return s.Off + d.Val - s.Vaddr, true
			}
		}
	}
	return 0, false
}

func table[Row any](file io.ReaderAt, offset, count uint64) []Row {
	rows := make([]Row, min(count, maxRows))
	if _, err := binary.Decode(read(file, offset, binary.Size(rows)), binary.LittleEndian, rows); err != nil {
		return nil
	}
	return rows
}

func text(file io.ReaderAt, offset uint64) string {
	for size := textStep; ; size *= 4 {
		if s, _, _ := bytes.Cut(read(file, offset, size), []byte{0}); len(s) < size || size >= longestText {
			return string(s)
		}
	}
}

// read returns as many of the size bytes at offset as there are.
func read(file io.ReaderAt, offset uint64, size int) []byte {
	b := make([]byte, size)
	n, _ := file.ReadAt(b, int64(min(offset, farthest)))
	return b[:n]
}
