package image

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/image/format"
)

// Info is what a snapshot's header says.
type Info struct {
	File    string    `json:"file"`
	Dir     string    `json:"dir"`
	Instant time.Time `json:"saved_at"`
	// StoredBytes is the snapshot's size, and HotBytes the part that a recorded launch read.
	StoredBytes int64 `json:"stored_bytes"`
	HotBytes    int64 `json:"hot_bytes"`

	marks format.Marks
}

func infoOf(file string, h format.Header) Info {
	return Info{File: file, Dir: h.Dir, Instant: h.Instant, StoredBytes: h.Size(), HotBytes: h.HotBytes, marks: h.Marks}
}

// Describe checks a snapshot's label and length, straight from storage. It reads
// no byte that a job will. A job calls it once, not on each node.
func Describe(file string) (Info, error) {
	f, err := open(file)
	if err != nil {
		return Info{}, err
	}
	defer f.Close()
	return Label(f)
}

// Label is Describe for an open file.
func Label(f *os.File) (Info, error) {
	size, err := sizeOf(f)
	if err != nil {
		return Info{}, err
	}
	_ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_RANDOM) // advice: no reading ahead
	h, err := readLabel(context.Background(), plainSource{f}, size)
	if err != nil {
		return Info{}, named(f.Name(), err)
	}
	return infoOf(f.Name(), h), nil
}

// DataFiles returns how many files the tree has if it holds no software. It is 0 otherwise, or if an earlier release saved it.
func (i Info) DataFiles() int64 { return i.marks.DataFiles }

// Age returns how long ago the snapshot was saved, in words.
func (i Info) Age() string {
	if time.Since(i.Instant).Abs() < 2*time.Second {
		return "a second ago"
	}
	return humanize.Time(i.Instant)
}

// String is a launch's notice that it serves the snapshot.
func (i Info) String() string {
	return fmt.Sprintf("serving %q from snapshot %q, saved %s (%s)",
		i.Dir, i.File, i.Age(), i.Instant.Format("2006-01-02 15:04:05 MST"))
}

// A Summary adds to Info what the manifest says.
type Summary struct {
	Info
	// Entries counts all names, and Files those of regular files.
	Entries int64 `json:"entries"`
	Files   int64 `json:"files"`
	// Bytes adds up the files' sizes, and DistinctBytes leaves out copies and holes.
	Bytes         int64 `json:"bytes"`
	DistinctBytes int64 `json:"distinct_bytes"`
}

// Summary describes s.
func (s *Snapshot) Summary() Summary {
	m := s.manifest
	return Summary{infoOf(s.file, s.header), int64(m.Records()), m.Files, m.Bytes, m.StreamLength()}
}

// Summarize checks and describes all of a snapshot but its files' content.
func Summarize(file string) (Summary, error) {
	f, err := OpenFile(file)
	if err != nil {
		return Summary{}, err
	}
	defer f.Close()
	return f.Summary(), nil
}
