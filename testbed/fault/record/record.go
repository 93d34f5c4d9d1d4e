// Package record is the evidence of a run: what ranks asked and got, and which
// faults were injected. Both are files of JSON lines, and times are Unix seconds.
package record

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"kestrel.example/treecache/testbed/fault/world"
)

// A Time is seconds since the Unix epoch.
type Time float64

// Now returns the current time.
func Now() Time { return Time(time.Now().UnixMicro()) / 1e6 }

// An Op is a kind of call.
type Op string

// The kinds of call.
const (
	Read  Op = "read"
	Stat  Op = "stat"
	List  Op = "list"
	Write Op = "write"
	// Readlink is an lstat, for the size, and then the link's target.
	Readlink Op = "readlink"
)

// Pending is the Err of a call that was recorded because it had not returned in time.
const Pending = "pending"

// A Call is one question that a rank put to the file system, and the answer.
type Call struct {
	Node int `json:"node"`
	Op   Op  `json:"op"`
	// How is the variant of Op, such as mmap or rename.
	How string `json:"how,omitempty"`
	// Path is relative to the top of storage.
	Path   string `json:"path"`
	Offset int64  `json:"offset,omitempty"`
	Length int64  `json:"length,omitempty"`

	Start Time `json:"start"`
	End   Time `json:"end"`
	// Longest is the seconds that the call's slowest system call took.
	Longest float64 `json:"longest"`

	// Err is the name of an errno, Pending, or "" for success. A read may get bytes and then an error.
	Err string `json:"err,omitempty"`
	// Size is the bytes read, the file's size, or the number of names.
	Size int64 `json:"size,omitempty"`
	// Sum is the SumOf the bytes or of the target, or the SumOfNames.
	Sum     uint64 `json:"sum,omitempty"`
	Mode    uint32 `json:"mode,omitempty"`
	ModTime int64  `json:"mtime_ns,omitempty"`
	Ino     uint64 `json:"ino,omitempty"`
	Nlink   uint64 `json:"nlink,omitempty"`
}

// SumOf returns the digest by which data is recorded.
func SumOf(data []byte) uint64 { return xxh3.Hash(data) }

// SumOfNames returns the digest by which a listing is recorded, whatever its order.
func SumOfNames(names []string) uint64 {
	return xxh3.HashString(strings.Join(slices.Sorted(slices.Values(names)), "/"))
}

// A Header is the first line of a rank's file. Calls follow.
type Header struct {
	World world.Spec `json:"world"`
}

// A Log is a file of JSON lines that is being written. It is safe for concurrent
// use, and buffers nothing, so a process that is killed loses nothing.
type Log struct{ *os.File }

// CreateLog creates a file, and refuses to overwrite evidence.
func CreateLog(path string) (Log, error) {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	return Log{f}, err
}

// Add writes one line.
func (l Log) Add(v any) error { return json.NewEncoder(l.File).Encode(v) }

// ReadRank reads a rank's file. Its last line may have been cut short by a crash.
func ReadRank(path string) (h Header, calls []Call, err error) {
	err = eachLine(path, func(line []byte) error {
		if !bytes.HasSuffix(line, []byte("\n")) {
			return nil
		}
		if bytes.HasPrefix(line, []byte(`{"world"`)) {
			return decode(line, &h)
		}
		if h == (Header{}) {
			return errors.New("this is not a rank's record")
		}
		calls = append(calls, Call{})
		return decode(line, &calls[len(calls)-1])
	})
	return h, calls, err
}

func decode(line []byte, v any) error {
	d := json.NewDecoder(bytes.NewReader(line))
	d.DisallowUnknownFields()
	return d.Decode(v)
}

// eachLine calls use for each line that is not blank.
func eachLine(path string, use func(line []byte) error) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	r := bufio.NewReader(f)
	for number := 1; ; number++ {
		line, err := r.ReadBytes('\n')
		if len(bytes.TrimSpace(line)) > 0 {
			if err := use(line); err != nil {
				return fmt.Errorf("%q, line %d: %w", path, number, err)
			}
		}
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
	}
}
