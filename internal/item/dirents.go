package item

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"
)

// Dirents are a directory's names as the kernel gives them: in any order, and perhaps repeated.
type Dirents []Name

// Append decodes the linux_dirent64 records that getdents returns.
func (d Dirents) Append(records []byte) Dirents {
	const lengthAt, typeAt, nameAt = 16, 18, 19
	for len(records) > 0 {
		record := records[:binary.NativeEndian.Uint16(records[lengthAt:])]
		records = records[len(record):]
		name, _, _ := bytes.Cut(record[nameAt:], []byte{0})
		if name := string(name); name != "." && name != ".." {
			d = append(d, Name{Name: name, Ino: binary.NativeEndian.Uint64(record), Type: record[typeAt]})
		}
	}
	return d
}

func byName(a, b Name) int { return strings.Compare(a.Name, b.Name) }

// Distinct returns the first of each name in d, both in the order of d and as a Listing.
func (d Dirents) Distinct() (Dirents, Listing) {
	sorted := slices.Clone(d).Listing()
	met := make([]bool, len(sorted))
	return slices.DeleteFunc(slices.Clone(d), func(n Name) (again bool) {
		i, _ := sorted.Index(n.Name)
		again, met[i] = met[i], true
		return again
	}), sorted
}

// Listing puts d in byte order, with each name once.
func (d Dirents) Listing() Listing {
	slices.SortFunc(d, byName)
	return slices.CompactFunc(Listing(d), func(a, b Name) bool { return a.Name == b.Name })
}
