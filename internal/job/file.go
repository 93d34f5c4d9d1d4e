package job

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"time"

	"kestrel.example/treecache/internal/item/wire"
)

// A job file is the magic, the Spec's fields, and a CRC of both.
const (
	magic        = "treecache job 2\n"
	maxFileBytes = 64 << 20
)

var errDamaged = errors.New("it is damaged or cut short")

// Save writes s to a file that only the user can read, in place of any job file that is there.
func Save(path string, s *Spec) error {
	if !replaceable(path) {
		return fmt.Errorf("%q exists and is no job file; remove it, or choose another --out", path)
	}
	f, err := os.CreateTemp(filepath.Dir(path), ".treecache-job-")
	if err != nil {
		return fmt.Errorf("write job file %q: %w", path, err)
	}
	defer os.Remove(f.Name())
	_, err = f.Write(s.Encode())
	if err = errors.Join(err, f.Close()); err == nil {
		err = os.Rename(f.Name(), path)
	}
	if err != nil {
		return fmt.Errorf("write job file %q: %w", path, err)
	}
	return nil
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
		err = checkPrivate(f)
	}
	if err == nil {
		s, err = Read(f)
	}
	if err != nil {
		return nil, fmt.Errorf("job file %q: %w", path, err)
	}
	return s, nil
}

func checkPrivate(f *os.File) error {
	info, err := f.Stat()
	if err != nil {
		return err
	}
	if info.Mode().IsRegular() && info.Mode()&0o077 != 0 {
		return fmt.Errorf("it holds the job's key, but is open to other users (mode %04o); plan a new job, and keep its file at mode 0600", info.Mode().Perm())
	}
	return nil
}

// Read decodes all that is left in r.
func Read(r io.Reader) (*Spec, error) {
	data, err := io.ReadAll(io.LimitReader(r, maxFileBytes))
	if err != nil {
		return nil, err
	}
	return Decode(data)
}

// Encode returns s as the content of a job file, key included.
func (s *Spec) Encode() []byte {
	w := wire.Writer(magic).Bytes(s.Key[:]).Int(s.Instant.UnixNano()).Int(int64(s.Skew)).Text(s.Order).Text(s.WorkDir)
	w = w.Int(int64(s.Deadline)).Bytes(s.Pinned).Text(s.Memory.File).Text(s.Memory.Program)
	for _, n := range s.numbers() {
		w = w.Int(int64(*n))
	}
	for _, paths := range s.lists() {
		w = w.Uint(uint64(len(*paths)))
		for _, p := range *paths {
			w = w.Text(p)
		}
	}
	// Neighbours mostly share a host, or the start of its name.
	w = w.Uint(uint64(len(s.Nodes)))
	last := ""
	for _, a := range s.Nodes {
		shared := 0
		for shared < min(len(last), len(a.Host)) && last[shared] == a.Host[shared] {
			shared++
		}
		w = w.Uint(uint64(shared)).Text(a.Host[shared:]).Uint(uint64(a.Port))
		last = a.Host
	}
	return binary.LittleEndian.AppendUint32(w, crc32.ChecksumIEEE(w))
}

// Decode is the inverse of Encode.
func Decode(data []byte) (*Spec, error) {
	if !bytes.HasPrefix(data, []byte(magic)) {
		return nil, errors.New("it was not made by this version of `treecache plan`")
	}
	end := len(data) - crc32.Size
	if end < len(magic) || crc32.ChecksumIEEE(data[:end]) != binary.LittleEndian.Uint32(data[end:]) {
		return nil, errDamaged
	}
	r := wire.NewReader(data[len(magic):end])
	s := new(Spec)
	if copy(s.Key[:], r.Bytes()) != len(s.Key) {
		r.Fail()
	}
	s.Instant, s.Skew, s.Order = time.Unix(0, r.Int()), time.Duration(r.Int()), r.Text()
	s.WorkDir = r.Text()
	s.Deadline, s.Pinned = time.Duration(r.Int()), r.Bytes()
	s.Memory.File, s.Memory.Program = r.Text(), r.Text()
	for _, n := range s.numbers() {
		*n = int(r.Int())
	}
	for _, paths := range s.lists() {
		for range r.Count() {
			*paths = append(*paths, r.Text())
		}
	}
	s.Nodes = make([]Address, r.Below(MaxNodes+1))
	last := ""
	for i := range s.Nodes {
		last = last[:r.Below(len(last)+1)] + r.Text()
		s.Nodes[i] = Address{last, r.Below(1 << 16)}
	}
	if r.Close() != nil {
		return nil, errDamaged
	}
	return s, s.check()
}

// numbers and lists fix the order of those fields in a job file.
func (s *Spec) numbers() []*int {
	return []*int{&s.FanOut, &s.Stripes, &s.StorageOps, &s.StorageCalls, &s.MaxFetches, &s.CacheMemory, &s.Ranks}
}

func (s *Spec) lists() []*[]string {
	return []*[]string{&s.Pins, &s.Paths, &s.Hints, &s.Preloads, &s.Snapshots, &s.SavedDirs, &s.Software, &s.InPlace, &s.Insisted, &s.Aliases, &s.Imports, &s.Memory.Dirs, &s.Memory.Snapshots}
}
