// Package restart is what a node's process leaves to the one that replaces it. It is a file in memory, which the supervisor keeps.
package restart

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"io"
	"log/slog"
	"math"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// A Slot is the place of one note in the file.
type Slot int64

// The file's slots.
const (
	StorageLoad Slot = iota
	MountReport
	// MountStart is saved only once, and may have any size.
	MountStart
)

// A slot has two halves, which are written in turn. A process can be killed at any
// moment, so a half counts only once the slot's byte at the start of the file names it.
const halfSize = 256 << 10

// NewFile returns an empty file.
func NewFile() (*os.File, error) {
	fd, err := unix.MemfdCreate("treecache-legacy", unix.MFD_CLOEXEC)
	return os.NewFile(uintptr(fd), "legacy"), os.NewSyscallError("memfd_create", err)
}

// A Note is the value in one slot. It is safe for concurrent use.
type Note[T any] struct {
	File *os.File
	Slot Slot

	mu sync.Mutex // is held during a save
}

// current returns which half counts, 1 or 2, or else 0.
func (n *Note[T]) current() (half byte) {
	_ = binary.Read(io.NewSectionReader(n.File, int64(n.Slot), 1), binary.NativeEndian, &half) // the file may be empty
	return half
}

func (n *Note[T]) offset(half byte) int64 { return (2*int64(n.Slot) + int64(half)) * halfSize }

// Load returns what was last saved, and whether anything was.
func (n *Note[T]) Load() (value T, saved bool) {
	half := n.current()
	if half == 0 || gob.NewDecoder(io.NewSectionReader(n.File, n.offset(half), math.MaxInt64)).Decode(&value) != nil {
		return *new(T), false
	}
	return value, true
}

// Save replaces that by what latest returns. A failure harms only a later process, so it is just logged.
func (n *Note[T]) Save(latest func() T) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if err := n.write(latest()); err != nil {
		slog.Debug("cannot leave a note for the next process", "err", err)
	}
}

func (n *Note[T]) write(value T) error {
	var encoded bytes.Buffer
	if err := gob.NewEncoder(&encoded).Encode(value); err != nil || encoded.Len() > halfSize && n.Slot != MountStart {
		return cmp.Or(err, errors.New("it is too long"))
	}
	next := n.current()%2 + 1
	if _, err := n.File.WriteAt(encoded.Bytes(), n.offset(next)); err != nil {
		return err
	}
	_, err := n.File.WriteAt([]byte{next}, int64(n.Slot))
	return err
}
