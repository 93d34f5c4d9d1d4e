// Package workload is what a benchmark's ranks do. A rank checks every byte and
// every miss, and is light enough for thousands to share a core.
package workload

import (
	"cmp"
	"fmt"
	"time"

	"kestrel.example/treecache/testbed/seeded"
)

// A Name says what ranks do.
type Name string

// The workloads.
const (
	// Import imports torch, scipy, pandas and sklearn in a real Python.
	Import Name = "import"
	// ShortImport imports pandas alone, as a short task of a job array might.
	ShortImport Name = "short-import"
	// Launch is the whole launch: Stack, and then Input on a second tree.
	Launch Name = "launch"
	// LaunchParts is Stack, and then Parts on a second tree.
	LaunchParts Name = "launch-parts"
	// Stack reads every file, each after some misses.
	Stack Name = "stack"
	// Input streams every file.
	Input Name = "input"
	// Parts has each rank stream its own part of every file.
	Parts Name = "parts"
	// Samples deals the files out among the ranks, in a new shuffle for each epoch.
	Samples Name = "samples"
	// Mixed is Stack on a different subset for each rank.
	Mixed Name = "mixed"
	// View is Stack through a tree of symlinks, as in a Spack view.
	View Name = "view"
	// Walk lists every directory and stats every entry, like ls -lR.
	Walk Name = "walk"
	// Random reads 4 KiB at random places.
	Random Name = "random"
	// Mmap maps the first file and touches all of it.
	Mmap Name = "mmap"
	// Memcpy is Mmap, but copies blocks out from their ends backwards, as glibc does on some processors.
	Memcpy Name = "memcpy"
	// Strided reads 4 KiB at even steps through every file, as for one column of a table.
	Strided Name = "strided"
)

var usualTree = map[Name]seeded.Kind{
	Launch: seeded.Stack, LaunchParts: seeded.Stack, Stack: seeded.Stack, Mixed: seeded.Stack, View: seeded.Stack, Walk: seeded.Stack,
	Input: seeded.Input, Parts: seeded.Input, Samples: seeded.Input, Random: seeded.Input, Mmap: seeded.Input, Memcpy: seeded.Input, Strided: seeded.Input,
}

// afterStack is what ranks do once a whole launch has loaded its stack.
var afterStack = map[Name]Name{Launch: Input, LaunchParts: Parts}

// Options vary a workload.
type Options struct {
	// Size is "small" or "full".
	Size string
	Seed uint64
	// Kind, Files and Bytes replace those of the workload's usual tree, unless zero.
	Kind  seeded.Kind
	Files int
	Bytes int64
	// InputFiles and InputBytes do the same for the second tree of a whole launch.
	InputFiles int
	InputBytes int64
	// Foreign has another user own the tree.
	Foreign bool
	// Misses is how many missing paths Stack, Mixed and View try before each file.
	Misses int
	// Epochs is how many times a rank does its work.
	Epochs int
	// Shuffle has each rank take files in its own order, which is new in each epoch.
	Shuffle bool
	// Reorder has all ranks take packages of files in one shuffled order.
	Reorder bool
	// Late is how long every fourth rank waits before it begins.
	Late time.Duration
}

// A Spec fixes the work of every rank.
type Spec struct {
	Name Name
	// Tree is what the ranks read. Import has none.
	Tree seeded.Spec
	// Input is the second tree of a whole launch. It lies beside the first.
	Input   seeded.Spec `json:",omitzero"`
	Misses  int
	Epochs  int
	Shuffle bool
	Reorder bool `json:",omitempty"`
	Late    time.Duration
	// Ranks is how many the job has. Only Parts, Samples and Strided need it.
	Ranks int
}

// IsImport reports whether ranks are a real Python, and have no seeded tree.
func (s Spec) IsImport() bool { return s.Name == Import || s.Name == ShortImport }

// IsSoftware reports whether ranks load a program, and do not read input.
func (s Spec) IsSoftware() bool { return s.IsImport() || s.Tree.Kind == seeded.Stack }

// IsWholeLaunch reports whether ranks load software and then read input.
func (s Spec) IsWholeLaunch() bool { return afterStack[s.Name] != "" }

// InputBytes returns the size of the input, or 0 if ranks read none.
func (s Spec) InputBytes() int64 {
	if s.Tree.Kind == seeded.Input {
		return s.Tree.Bytes
	}
	return s.Input.Bytes
}

// Steps returns what ranks do in turn, each on one tree.
func (s Spec) Steps() []Spec {
	if !s.IsWholeLaunch() {
		return []Spec{s}
	}
	stack, input := s, s
	stack.Name, stack.Epochs = Stack, 1
	input.Name, input.Tree, input.Late = afterStack[s.Name], s.Input, 0
	return []Spec{stack, input}
}

// New returns the spec of the named workload.
func New(name Name, o Options) (Spec, error) {
	if s := (Spec{Name: name}); s.IsImport() {
		return s, nil
	}
	kind, ok := usualTree[name]
	if !ok {
		return Spec{}, fmt.Errorf("unknown workload %q: use launch, launch-parts, import, short-import, stack, input, parts, samples, mixed, view, walk, random, strided, mmap or memcpy", name)
	}
	if o.Epochs < 1 || o.Misses < 0 || min(o.Files, o.InputFiles) < 0 || min(o.Bytes, o.InputBytes) < 0 {
		return Spec{}, fmt.Errorf("a workload cannot have %d epochs, %d misses, %d files and %d bytes", o.Epochs, o.Misses, o.Files, o.Bytes)
	}
	tree, err := seeded.Preset(cmp.Or(o.Kind, kind), o.Size, o.Seed)
	if err != nil {
		return Spec{}, err
	}
	tree.Files, tree.Bytes = cmp.Or(o.Files, tree.Files), cmp.Or(o.Bytes, tree.Bytes)
	tree.View, tree.Foreign = name == View, o.Foreign
	s := Spec{Name: name, Tree: tree, Misses: o.Misses, Epochs: o.Epochs, Shuffle: o.Shuffle, Reorder: o.Reorder, Late: o.Late, Ranks: 1}
	if s.IsWholeLaunch() {
		s.Input, err = seeded.Preset(seeded.Input, o.Size, o.Seed)
		s.Input.Files, s.Input.Bytes = cmp.Or(o.InputFiles, s.Input.Files), cmp.Or(o.InputBytes, s.Input.Bytes)
	}
	return s, err
}
