// Package seeded computes file trees from a seed, so that a storage stand-in can
// serve more than fits on a disk and ranks can check every byte without storage.
package seeded

import "fmt"

// A Kind is a shape of tree. It is also the tree's directory name on a stand-in.
type Kind string

// The kinds of tree.
const (
	// Stack is like installed software: nested directories, skewed sizes, compressible.
	Stack Kind = "stack"
	// Input is like a data set: large files of about one size, incompressible.
	Input Kind = "input"
	// Wide is very many tiny files.
	Wide Kind = "wide"
)

// A Spec fixes every name and byte of a tree.
type Spec struct {
	Kind  Kind
	Seed  uint64
	Files int
	// Bytes is the sum of the files' sizes.
	Bytes int64
	// View adds ViewDir at the top. It has the tree's directories again, and a symlink to each file.
	View bool `json:",omitempty"`
	// Foreign has another user own the tree on a stand-in, as a centre's software is owned.
	Foreign bool `json:",omitempty"`
}

// ViewDir is the directory of a tree's symlinks.
const ViewDir = "view"

var presets = map[Kind]map[string]Spec{
	Stack: {"small": {Files: 2_000, Bytes: 100e6}, "full": {Files: 40_000, Bytes: 6e9}},
	Input: {"small": {Files: 16, Bytes: 1e9}, "full": {Files: 200, Bytes: 200e9}},
	Wide:  {"small": {Files: 20_000, Bytes: 4e6}, "full": {Files: 400_000, Bytes: 80e6}},
}

// Preset returns the spec of a kind of tree at size "small" or "full". Files and
// Bytes may then be changed freely.
func Preset(kind Kind, size string, seed uint64) (Spec, error) {
	if _, ok := presets[kind]; !ok {
		return Spec{}, unknownKind(kind)
	}
	spec, ok := presets[kind][size]
	if !ok {
		return Spec{}, fmt.Errorf("unknown size %q: use small or full", size)
	}
	spec.Kind, spec.Seed = kind, seed
	return spec, nil
}

func unknownKind(kind Kind) error {
	return fmt.Errorf("unknown tree %q: use stack, input or wide", kind)
}
