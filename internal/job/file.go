package job

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/sys/fstype"
	"kestrel.example/treecache/internal/sys/owned"
)

// A job file is the magic, the Spec as compressed gob, and a CRC of both.
const (
	magic        = "treecache job 3\n"
	maxFileBytes = 64 << 20
)

var errDamaged = errors.New("it is damaged or cut short")

// Save writes s to a file that only the user can read, in place of any job file that is there.
func Save(path string, s *Spec) error {
	if !replaceable(path) {
		return fmt.Errorf("%q exists and is no job file; remove it, or choose another --out", path)
	}
	if err := ReplaceFile(path, ".treecache-job-", Encode(s)); err != nil {
		return fmt.Errorf("write job file %q: %w", path, err)
	}
	return nil
}

// ReplaceFile writes a private file in one step, by way of a draft beside it whose name starts with draftPrefix.
func ReplaceFile(path, draftPrefix string, content []byte) error {
	f, err := os.CreateTemp(filepath.Dir(path), draftPrefix)
	if err != nil {
		return err
	}
	defer os.Remove(f.Name()) // it is gone once it has been renamed
	_, err = f.Write(content)
	if err := cmp.Or(err, f.Close()); err != nil {
		return err
	}
	return os.Rename(f.Name(), path)
}

// replaceable reports whether path is missing, empty, or any release's job file.
func replaceable(path string) bool {
	info, err := os.Stat(path)
	if err != nil || !info.Mode().IsRegular() || info.Size() == 0 {
		return err != nil || info.Mode().IsRegular()
	}
	f, err := os.Open(path)
	if err != nil {
		return false
	}
	defer f.Close()
	start, _ := io.ReadAll(io.LimitReader(f, int64(len(magic))))
	return bytes.HasPrefix(start, []byte("treecache job "))
}

// Load reads a job file, or standard input if path is "-". It refuses a file
// that anyone but the user could have read or written.
func Load(path string) (s *Spec, err error) {
	f := os.Stdin
	if path != "-" {
		if f, err = os.Open(path); err != nil {
			return nil, fmt.Errorf("read job file: %w", err)
		}
		defer f.Close()
	}
	var data []byte
	piped, err := checkPrivate(f)
	if err == nil {
		data, err = io.ReadAll(io.LimitReader(f, maxFileBytes))
	}
	if err == nil {
		s, err = Decode[Spec](data)
	}
	if err == nil {
		err = s.check()
	}
	if err == nil && piped {
		err = s.checkSignature()
	}
	if err != nil {
		return nil, fmt.Errorf("job file %q: %w", path, err)
	}
	return s, nil
}

// checkPrivate reports whether f is a pipe or socket, which shows no owner.
func checkPrivate(f *os.File) (piped bool, _ error) {
	info, err := f.Stat()
	if err != nil {
		return false, err
	}
	var holder unix.Statfs_t
	isFIFO := info.Mode().Type() == fs.ModeNamedPipe && (unix.Fstatfs(int(f.Fd()), &holder) != nil || !fstype.MediumOf(holder).Pipes)
	if !info.Mode().IsRegular() && !isFIFO {
		return true, nil
	}
	if err := owned.File(f); err != nil {
		return false, fmt.Errorf("%w; plan a new job, and keep its file where only you can write", err)
	}
	if info.Mode()&0o022 != 0 || info.Mode()&0o077 != 0 && !isFIFO {
		return false, fmt.Errorf("it holds the job's key, but is open to other users (mode %04o); plan a new job, and keep its file at mode 0600", info.Mode().Perm())
	}
	return false, nil
}

// Encode returns v, which is a Spec or holds one, in the form of a job file. That includes the key.
func Encode(v any) []byte {
	var plain bytes.Buffer
	_ = gob.NewEncoder(&plain).Encode(v) // a buffer takes every write
	// zstd.EncodeTo would build an encoder for each core, while a voter's answer is due. Only a bad option can fail.
	packer, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<20), zstd.WithLowerEncoderMem(true), zstd.WithZeroFrames(true))
	data := packer.EncodeAll(plain.Bytes(), []byte(magic))
	return binary.LittleEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

// Decode is the inverse of Encode.
func Decode[T any](data []byte) (*T, error) {
	if !bytes.HasPrefix(data, []byte(magic)) {
		return nil, errors.New("it was not made by this version of `treecache plan`")
	}
	end := len(data) - crc32.Size
	if end < len(magic) || crc32.ChecksumIEEE(data[:end]) != binary.LittleEndian.Uint32(data[end:]) {
		return nil, errDamaged
	}
	v := new(T)
	plain, err := zstd.DecodeTo(nil, data[len(magic):end])
	if err != nil || gob.NewDecoder(bytes.NewReader(plain)).Decode(v) != nil {
		return nil, errDamaged
	}
	return v, nil
}
