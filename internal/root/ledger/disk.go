package ledger

import (
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/zeebo/xxh3"

	"kestrel.example/treecache/internal/peer/space"
)

// A disk holds a seat's files.
type disk interface {
	open(name string) (file, error)
	// create makes an empty file, whose first room bytes a full disk cannot refuse.
	create(name string, room int64) (file, error)
	rename(from, to string) error
	remove(name string) error // succeeds if there is no such file
}

type file interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
}

// A directory is the real disk.
type directory string

func (d directory) path(name string) string { return filepath.Join(string(d), name) }

func (d directory) open(name string) (file, error) { return os.OpenFile(d.path(name), os.O_RDWR, 0) }

func (d directory) create(name string, room int64) (file, error) {
	f, err := os.OpenFile(d.path(name), os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return nil, err
	}
	if err := space.Reserve(f, 0, room); err != nil {
		return nil, errors.Join(err, f.Close(), d.remove(name))
	}
	return f, nil
}

func (d directory) rename(from, to string) error { return os.Rename(d.path(from), d.path(to)) }

func (d directory) remove(name string) error {
	if err := os.Remove(d.path(name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

var errDamaged = errors.New("damaged or cut short")

// Both files are rows of frames: a length, a checksum and a payload.
const (
	frameHeader = 8
	maxFrame    = 2 << 20
)

func checksum(b []byte) uint32 { return uint32(xxh3.Hash(b)) }

func appendFrame(b, payload []byte) []byte {
	b = binary.LittleEndian.AppendUint32(b, uint32(len(payload)))
	b = binary.LittleEndian.AppendUint32(b, checksum(payload))
	return append(b, payload...)
}

// frameSize returns the size that the frame with this header claims to have.
func frameSize(header []byte) int { return frameHeader + int(binary.LittleEndian.Uint32(header)) }

// cutFrame splits off the first frame of b, if it is whole and sound.
func cutFrame(b []byte) (payload, rest []byte, ok bool) {
	if len(b) < frameHeader || frameSize(b) > len(b) {
		return nil, b, false
	}
	payload = b[frameHeader:frameSize(b)]
	return payload, b[frameSize(b):], checksum(payload) == binary.LittleEndian.Uint32(b[4:])
}
