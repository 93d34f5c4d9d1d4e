// Package needed reads which shared libraries an ELF file needs, and where the
// loader will look for them. It is safe on any bytes.
//
// It reads only what the loader does. Package debug/elf goes by the sections,
// whose table would cost a fetch of the file's end.
package needed

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"io"
	"strings"
)

const (
	// maxRows bounds the program headers and the dynamic entries that are read.
	maxRows = 512
	// longestText bounds a name or a search path.
	longestText = 4096
	// magic begins a 64-bit, little-endian file.
	magic = elf.ELFMAG + "\x02\x01"
)

// Libraries returns the names that file needs, and its RUNPATH or RPATH as
// written. It returns nothing for a file that is not 64-bit little-endian ELF,
// or that cannot be read.
func Libraries(file io.ReaderAt) (names, searched []string) {
	var header elf.Header64
	if binary.Read(io.NewSectionReader(file, 0, 1<<10), binary.LittleEndian, &header) != nil ||
		!bytes.HasPrefix(header.Ident[:], []byte(magic)) {
		return nil, nil
	}
	segments := table[elf.Prog64](file, header.Phoff, uint64(header.Phnum))
	var dynamic []elf.Dyn64
	for _, s := range segments {
		if elf.ProgType(s.Type) == elf.PT_DYNAMIC {
			dynamic = table[elf.Dyn64](file, s.Off, s.Filesz/uint64(binary.Size(elf.Dyn64{})))
			break
		}
	}
	texts, ok := stringTable(segments, dynamic)
	if !ok {
		return nil, nil
	}
	for _, d := range dynamic {
		switch tag := elf.DynTag(d.Tag); {
		case tag == elf.DT_NEEDED:
			names = append(names, text(file, texts+d.Val))
		case tag == elf.DT_RUNPATH || tag == elf.DT_RPATH:
			searched = strings.Split(text(file, texts+d.Val), ":")
		}
	}
	return names, searched
}

// stringTable returns the offset in the file of the dynamic entries' strings.
func stringTable(segments []elf.Prog64, dynamic []elf.Dyn64) (offset uint64, ok bool) {
	for _, d := range dynamic {
		if elf.DynTag(d.Tag) != elf.DT_STRTAB {
			continue
		}
		for _, s := range segments {
			if elf.ProgType(s.Type) == elf.PT_LOAD && d.Val >= s.Vaddr && d.Val-s.Vaddr < s.Filesz {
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
	s, _, _ := bytes.Cut(read(file, offset, longestText), []byte{0})
	return string(s)
}

// read returns as many of the size bytes at offset as there are.
func read(file io.ReaderAt, offset uint64, size int) []byte {
	const farthest = 1 << 62
	b := make([]byte, size)
	n, _ := file.ReadAt(b, int64(min(offset, farthest)))
	return b[:n]
}
