package item

import (
	"bytes"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"

	"github.com/klauspost/compress/flate"

	"kestrel.example/treecache/internal/item/wire"
	"kestrel.example/treecache/internal/sys/textfile"
)

var orderWords = []string{KindEntry: "entry", KindListing: "listing", KindChunk: "chunk"}

// FormatOrder writes keys as the text of an order file, one to a line:
//
//	entry "/sw/lib/libtorch.so"
//	chunk "/sw/lib/libtorch.so" 12
func FormatOrder(keys []Key) []byte {
	var text []byte
	for _, k := range keys {
		text = fmt.Appendf(text, "%s %q", orderWords[k.Kind], k.Path)
		if k.Kind != KindEntry {
			text = fmt.Appendf(text, " %d", k.Index)
		}
		text = append(text, '\n')
	}
	return text
}

// ParseOrder reads an order file. It skips blank lines and # comments.
func ParseOrder(text []byte) ([]Key, error) {
	var keys []Key
	for i, line := range textfile.Lines(string(text)) {
		line = strings.TrimSpace(line)
		if line == "" || line[0] == '#' {
			continue
		}
		var word string
		var k Key
		fields, _ := fmt.Sscanf(line, "%s %q %d", &word, &k.Path, &k.Index)
		kind := slices.Index(orderWords, word)
		k.Kind = Kind(kind)
		if kind < 0 || (fields == 3) == (k.Kind == KindEntry) || !isCanonical(k.Path) {
			return nil, fmt.Errorf("line %d is not part of a recorded order: %.80q", i+1, line)
		}
		keys = append(keys, k)
	}
	return keys, nil
}

// PackOrder compresses as many of keys, from the first on, as fit an item's body.
func PackOrder(keys []Key) []byte {
	for ; len(keys) > 0; keys = keys[:len(keys)*3/4] {
		var plain wire.Writer
		for _, k := range keys {
			plain = k.Append(plain)
		}
		var packed bytes.Buffer
		w, _ := flate.NewWriter(&packed, flate.BestSpeed) // a buffer takes every write
		_, _ = w.Write(plain)
		_ = w.Close()
		if packed.Len() <= ChunkSize {
			return packed.Bytes()
		}
	}
	return nil
}

// UnpackOrder undoes PackOrder. An order is only a hint, so damage just cuts it short.
func UnpackOrder(packed []byte) (keys []Key) {
	plain, _ := io.ReadAll(flate.NewReader(bytes.NewReader(packed)))
	for r := wire.NewReader(plain); r.More(); {
		if k := ReadKey(r); isCanonical(k.Path) {
			keys = append(keys, k)
		}
	}
	return keys
}

func isCanonical(p string) bool { return path.IsAbs(p) && path.Clean(p) == p }
