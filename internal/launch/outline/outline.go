// Package outline describes what `treecache submit` has frozen, as far as a launch must know it. A launch then reads
// neither the live files of those trees, which may have changed, nor their snapshots, whose fetches are the job's.
//
// See journal/outline.md.
package outline

import (
	"bytes"
	"compress/zlib"
	"encoding/base64"
	"encoding/gob"
	"io/fs"
	"slices"
	"strings"

	"kestrel.example/treecache/internal/job"
)

// An Outline is kept in a job's record.
type Outline struct {
	// Files are sorted by path. They are all of the user's code, but only what tells an environment's layout.
	Files []File
	// Links are the targets of the symlinks outside the frozen trees by which those name each other.
	Links map[string]string
	// Hooked are the directories of the user's code that an import hook names, unless that is setuptools'.
	Hooked []string
	// Libraries are those that are loaded by their ordinary paths.
	Libraries []job.Library
}

// A File is anything that has a name.
type File struct {
	Path string
	Mode fs.FileMode
	// Text is a symlink's target, or as much of a file as tells what runs it or where Python looks.
	Text string
	// Linked says that it lies in no frozen tree, and was saved since a symlink there leads to it.
	Linked bool
	// Binary is set for a program or library that has an ELF header.
	Binary *Binary
}

// A Binary has the names of its libraries, and the directories in which it seeks them.
type Binary struct {
	Needed, Searched []string
	Version          job.Build
}

// binaryText is the Text of a file that holds none.
const binaryText = "\x00"

// index returns where path is in o.Files, or would be.
func (o Outline) index(path string) (at int, found bool) {
	return slices.BinarySearchFunc(o.Files, path, func(f File, path string) int { return strings.Compare(f.Path, path) })
}

// Packed is an Outline as a record holds it. It keeps names that are not UTF-8, which JSON would not.
type Packed string

// Pack returns o compressed.
func (o Outline) Pack() Packed {
	var packed bytes.Buffer
	w := zlib.NewWriter(&packed)
	_ = gob.NewEncoder(w).Encode(o) // a buffer takes every write
	_ = w.Close()
	return Packed(base64.StdEncoding.EncodeToString(packed.Bytes()))
}

// Unpack is the inverse of Pack.
func (p Packed) Unpack() (o Outline, _ error) {
	r, err := zlib.NewReader(base64.NewDecoder(base64.StdEncoding, strings.NewReader(string(p))))
	if err != nil {
		return o, err
	}
	err = gob.NewDecoder(r).Decode(&o)
	return o, err
}
