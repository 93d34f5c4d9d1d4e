// Package loadertest makes ELF files for tests.
package loadertest

import (
	"debug/elf"
	"encoding/binary"
)

// Library returns the start of a library that needs the named ones, and looks for
// them in runpath. Its first segment is that start, and more follow.
func Library(runpath string, needed []string, more ...elf.Prog64) []byte {
	const dynamicAt, textsAt, address = 1024, 2048, 1 << 30
	dynamic := []elf.Dyn64{{Tag: int64(elf.DT_STRTAB), Val: address + textsAt}, {Tag: int64(elf.DT_RUNPATH)}}
	texts := runpath + "\x00"
	for _, name := range needed {
		dynamic = append(dynamic, elf.Dyn64{Tag: int64(elf.DT_NEEDED), Val: uint64(len(texts))})
		texts += name + "\x00"
	}
	file := append(make([]byte, textsAt), texts...)
	segments := append([]elf.Prog64{
		{Type: uint32(elf.PT_DYNAMIC), Off: dynamicAt, Filesz: uint64(binary.Size(dynamic))},
		{Type: uint32(elf.PT_LOAD), Flags: uint32(elf.PF_R), Vaddr: address, Filesz: uint64(len(file))},
	}, more...)
	header := elf.Header64{Phoff: 64, Phnum: uint16(len(segments))}
	copy(header.Ident[:], elf.ELFMAG+"\x02\x01")
	for at, part := range map[int]any{0: header, 64: segments, dynamicAt: dynamic} {
		if _, err := binary.Encode(file[at:], binary.LittleEndian, part); err != nil {
			panic(err)
		}
	}
	return file
}
