// Package job holds what all nodes of a job must agree on.
package job

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"kestrel.example/treecache/internal/item"
)

// A Spec is fixed when a job is planned, and is the same on every node. It
// holds the key, so it must stay off command lines and out of logs.
type Spec struct {
	Key Key
	// Signature shows whose job it is, where no file's owner does. See Sign.
	Signature []byte
	// Instant is the snapshot's time: files changed at or after it are not served.
	Instant time.Time
	// Pinned holds the attributes and listings of the directories around Pins, as of the Instant. They
	// can then be served even if the job goes on to write in them. See storage.Take.
	Pinned []byte
	// File is where plan saved the job, if it did.
	File string
	// Skew bounds the difference between any two clocks that matter.
	Skew time.Duration
	// WritersStamp says that on some storage of the view, each machine stamps what it writes by its own clock.
	WritersStamp bool
	// RoundTrip is how long storage took to answer as the job was planned, or 0 if that is not known.
	RoundTrip time.Duration
	// ChecksWays says that some of that storage goes by paths, so that its answers wait for looks at the directories above them.
	ChecksWays bool
	// Nodes lists the job's nodes. A node's number is its index.
	Nodes []Address
	// FanOut is the most children that a node has in a tree when all are up.
	FanOut int
	// MostTrees is the most trees to spread items over.
	MostTrees int
	// SitePrefix says that the job's nodes serve on the prefix of a centre's installation, and not each in its own directory.
	SitePrefix bool
	// Lasting says that they do so until the scheduler's job ends, with no launcher to hear of errors.
	Lasting bool
	// Guest says that the job runs wherever it was typed, which may be a login node, so the cores are not its own.
	Guest bool

	// Pins are absolute paths whose ancestors and names are read when the job is planned. The first is the working directory.
	Pins []string
	// Paths are the pins that the user said that ranks will read.
	Paths []string
	// Hints are the directories below which others are listed early: Paths, and
	// those where the job's own code is likely to be.
	Hints []string
	// Preloads are absolute paths that are read into the caches before ranks start.
	Preloads []string
	// Snapshots are absolute paths, with no symlinks, of saved snapshots to serve.
	Snapshots []string
	// SavedDirs are the directories that those were saved from.
	SavedDirs []string
	// FrozenEnvironment and FrozenCode are those of SavedDirs that were saved as the job was submitted.
	// Ranks reach the code as they do a directory of --software, so arguments that lead there do not gain the prefix.
	FrozenEnvironment, FrozenCode []string
	// Editable are the directories of FrozenCode from which an editable install would import by their ordinary paths.
	Editable []string
	// Unfrozen are the paths in those that come from live storage: input, and what the user has excluded.
	Unfrozen []string
	// Unlisted are those of Unfrozen that are found only by name.
	Unlisted []string
	// FrozenLinks are the targets, at the submission, of the symlinks outside those by which they name each other.
	FrozenLinks map[string]string
	// Linked is the code elsewhere that their own symlinks lead to.
	Linked []Linked
	// Libraries are the frozen ones that are loaded from live storage.
	Libraries []Library
	// SavedNames are other names of those, or of their parts. They are sought only where the prefix alone serves them.
	SavedNames []Tree
	// UnknownProgram says that the launch has not found the ranks' program, which only a snapshot may have.
	UnknownProgram bool
	// SavedInput are those of SavedDirs that hold input. Ranks deal that out among them, so no node may guess by another's reads.
	SavedInput []string
	// Software are the real paths of the software that the launch found or was told, and caches.
	Software []string
	// InPlace are absolute paths that ranks see through the cache without a prefix.
	InPlace []string
	// RequiredInPlace are those of InPlace that --in-place named.
	RequiredInPlace []string
	// Trees and Environments are Software in detail: what --software named, and what the launch found. See Relocation.
	Trees        []Tree
	Environments []Environment
	// MPIDaemons says that Open MPI is in place, so that mpirun's daemons should start as ranks do.
	MPIDaemons bool
	// Excluded are the directories in which no software is to be found. None overlaps anything that is cached.
	Excluded []string
	// Imports are the Python modules that the ranks' command line says they will import.
	Imports []string
	// Order is the absolute path of an earlier launch's recorded order, or "".
	Order string

	// Ranks is how many ranks the job has on all nodes together, or 0 if that is not known.
	Ranks int

	// Memory is what earlier launches have left for this one.
	Memory Memory

	// StorageOps is the most storage operations a second, or 0 for no limit.
	StorageOps int
	// Readers is how many nodes read large files from storage, the root among them.
	Readers int
	// StorageCalls is the most calls to one file system at one time.
	StorageCalls int
	// MaxFetches is how often storage may serve one item in the job.
	MaxFetches int
	// SecureAfter is how long the job runs before the root fetches the rest of its environments, or 0 for never.
	SecureAfter time.Duration

	// Deadline is the longest that a rank's call may take.
	Deadline time.Duration
	// CacheMemory is the most bytes of a node's cache that are in memory, or 0 to suit the machine.
	CacheMemory int
}

// A Linked is a snapshot of some of the files below Dir. All else there is live.
type Linked struct {
	Dir, File string
	// Whole are the directories that it has all of. Only older records have any.
	Whole []string
	// Except are the paths that the job names as input or serves from another snapshot. It has no say there.
	Except []string `json:",omitempty"`
}

// Patience returns how long a request may wait for its items, which leaves slack within the Deadline.
func (s *Spec) Patience() time.Duration { return cmp.Or(s.Deadline, DefaultDeadline) * 5 / 6 }

// MaxReaders keeps the root's connections to a few hundred.
const MaxReaders = 128

// A Memory says where a job's software is remembered. It is zero if none is.
type Memory struct {
	// Dir is the real path of the memory, and Dirs are those of the software.
	Dir  string
	Dirs []string
	// Input are the real paths of the job's input and saved snapshots, which are not remembered even if they lie in Dirs.
	Input []string
	// Snapshots are a centre's saved snapshots of any of that software, which serve as a part of the memory.
	Snapshots []string
	// Trace is the file in Dir that has this program's trace. It need not exist.
	Trace string
	// Size is the most bytes in all of the user's memories together.
	Size  int64
	Quota Quota
	// Packs is where on a node the chunks of images are kept for later jobs, or "". They take at most PacksSize bytes.
	Packs     string
	PacksSize int64
}

// Holds reports whether a real path is a file of m itself, or of a snapshot that serves as a part of it.
func (m *Memory) Holds(path string) bool {
	return m.Dir != "" && Within(path, m.Dir) || WithinAny(path, m.Snapshots)
}

// Keeps reports whether a real path is of the software that m is for, and is not input.
func (m *Memory) Keeps(path string) bool { return WithinAny(path, m.Dirs) && !WithinAny(path, m.Input) }

// Defaults for a Spec's settings.
const (
	DefaultSkew         = 50 * time.Millisecond
	DefaultDeadline     = 30 * time.Second
	DefaultFanOut       = 8
	DefaultTrees        = 8
	DefaultStorageCalls = 256
	DefaultMaxFetches   = 3
	DefaultSecureAfter  = 2 * time.Minute
)

// An Address is where a node listens. Nodes with the same Host share a machine.
type Address struct {
	Host string
	Port int
}

// Hosts returns each node's host, by node number.
func (s *Spec) Hosts() []string {
	hosts := make([]string, len(s.Nodes))
	for i, a := range s.Nodes {
		hosts[i] = a.Host
	}
	return hosts
}

// Saved reports whether a saved snapshot, and not live storage, serves path.
func (s *Spec) Saved(path string) bool { return WithinBut(path, s.SavedDirs, s.Unfrozen) }

// SavedWhole returns those of SavedDirs to which every path of a rank's is meant to lead.
func (s *Spec) SavedWhole() []string {
	return slices.DeleteFunc(slices.Clone(s.SavedDirs), func(dir string) bool { return slices.Contains(s.FrozenCode, dir) })
}

// Traces reports whether the job's trace covers a directory. An earlier launch may have left one that has another project's too.
func (s *Spec) Traces(dir string) bool {
	return (s.Saved(dir) || s.Memory.Keeps(dir)) && !WithinAny(dir, s.SavedInput)
}

// SavesInput reports whether file is the snapshot of one of SavedInput.
func (s *Spec) SavesInput(file string) bool {
	return slices.ContainsFunc(s.SavedInput, func(dir string) bool { return s.Snapshots[slices.Index(s.SavedDirs, dir)] == file })
}

// A Key is the secret that a job's nodes prove to each other.
type Key [32]byte

// NewKey returns a random key.
func NewKey() (k Key) {
	_, _ = rand.Read(k[:]) // never fails
	return k
}

// String hides the key from logs.
func (Key) String() string { return "(job key)" }

// Derive returns a value that is particular to the job and to purpose, and
// gives nothing away about the key.
func (k Key) Derive(purpose string) [32]byte { return sha256.Sum256(append(k[:], purpose...)) }

// Salt returns what keys the job's items.
func (k Key) Salt() item.Salt { return item.Salt{k.Number("salt 0"), k.Number("salt 1")} }

// Number is Derive, cut down to 64 bits.
func (k Key) Number(purpose string) uint64 {
	d := k.Derive(purpose)
	return binary.LittleEndian.Uint64(d[:])
}
