// Package trace is the record of what a node's ranks asked of their software, in order.
//
// A trace is only a hint for the next launch, whose answers all come from its own
// snapshot. So damage just cuts a trace short.
package trace

import (
	"bytes"
	"iter"
	"path"
	"strings"

	"github.com/klauspost/compress/zstd"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/item/wire"
)

// maxBytes bounds a trace before compression, to about two million names.
const maxBytes = 64 << 20

// A Range is a part of a file.
type Range struct{ Offset, Length int64 }

// A Trace is a sequence of uses.
type Trace struct {
	// Dirs are the paths of directories, with no symlinks. Names refer to them by number.
	Dirs []string
	Uses []Use
}

// A Name is a name in one of a trace's directories.
type Name struct {
	Dir  int
	Base string
}

// A Use is a name that was found, and the misses that followed it.
type Use struct {
	// Name has no Base if the use stands only for its misses.
	Name
	// Read is what was read of a file.
	Read []Range
	// Unsure says that nothing shows whether the file was read.
	Unsure bool
	// missed is packed, since a search misses ten names for each that it finds.
	missed wire.Writer
}

// Misses yields the directory and name of each miss that followed u. Callers must not change the names.
func (t *Trace) Misses(u Use) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		for r := wire.NewReader(u.missed); r.More(); {
			if dir, base := t.readName(r); len(base) == 0 || !yield(dir, base) {
				return
			}
		}
	}
}

// MissCount returns about how many names were not found after u.
func (u Use) MissCount() int {
	const usualName = 20 // bytes
	return len(u.missed) / usualName
}

// Path returns the whole path of n.
func (t *Trace) Path(n Name) string { return strings.TrimSuffix(t.Dirs[n.Dir], "/") + "/" + n.Base }

// Paths returns the whole path of each use, or "" for one that has only misses.
func (t *Trace) Paths() []string {
	paths := make([]string, len(t.Uses))
	for i, u := range t.Uses {
		if u.Base != "" {
			paths[i] = t.Path(u.Name)
		}
	}
	return paths
}

func (n Name) append(w wire.Writer) wire.Writer { return w.Uint(uint64(n.Dir)).Text(n.Base) }

func (t *Trace) readName(r *wire.Reader) (dir int, base []byte) {
	dir, base = r.Below(len(t.Dirs)), r.Bytes()
	if bytes.IndexByte(base, '/') >= 0 || bytes.IndexByte(base, 0) >= 0 || string(base) == "." || string(base) == ".." {
		r.Fail()
		return 0, nil
	}
	return dir, base
}

const unsureFlag = 1

func (u Use) flags() uint64 {
	if u.Unsure {
		return unsureFlag
	}
	return 0
}

// Encode returns t as Decode reads it.
func (t *Trace) Encode() []byte {
	w := wire.Writer(nil).Uint(uint64(len(t.Dirs)))
	for _, dir := range t.Dirs {
		w = w.Text(dir)
	}
	for _, u := range t.Uses {
		if len(w) > maxBytes {
			break
		}
		w = u.append(w).Bytes(u.missed).Uint(u.flags()).Uint(uint64(len(u.Read)))
		for _, r := range u.Read {
			w = w.Uint(uint64(r.Offset)).Uint(uint64(r.Length))
		}
	}
	packer, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1)) // fails only for a bad option
	return packer.EncodeAll(w, nil)
}

// Decode returns as much of a trace as is sound.
func Decode(packed []byte) *Trace {
	const longestFile = 1 << 52
	unpacker, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(2*maxBytes), zstd.WithDecoderConcurrency(1))
	plain, _ := unpacker.DecodeAll(packed, nil)
	r, t := wire.NewReader(plain), new(Trace)
	for range r.Count() {
		dir := r.Text()
		if !path.IsAbs(dir) || path.Clean(dir) != dir {
			return t
		}
		t.Dirs = append(t.Dirs, dir)
	}
	for len(t.Dirs) > 0 && r.More() {
		dir, base := t.readName(r)
		missed, flags := r.Bytes(), r.Uint()
		u := Use{Name: Name{dir, string(base)}, missed: missed, Unsure: flags&unsureFlag != 0}
		for range r.Count() {
			u.Read = append(u.Read, Range{int64(r.Below(longestFile)), int64(r.Below(longestFile))})
		}
		t.Uses = append(t.Uses, u)
	}
	return t
}

// OfOrder returns the trace that an order of fetches stands for. That has no misses.
func OfOrder(keys []item.Key) *Trace {
	var r Recorder
	for _, key := range keys {
		if key.Path == "/" {
			continue
		}
		file := r.Found(path.Dir(key.Path), path.Base(key.Path))
		if off, length := key.Range(); length > 0 {
			r.Read(file, Range{off, length})
		} else if key.Kind == item.KindEntry && file != Unrecorded {
			r.trace.Uses[file].Unsure = true
		}
	}
	return r.Trace()
}
