package job

import (
	"fmt"
	"os"

	"al.essio.dev/pkg/shellescape"

	"kestrel.example/treecache/internal/item"
)

// A Library is a frozen file that a frozen binary loads by its ordinary path, as by an RPATH.
// Unless that path is served in place, the binary gets the live file.
type Library struct {
	// Path is as the loader opens it. Tree is the directory to put in place, which a launch chooses.
	Path, Tree string
	// Loaders are the real paths of the binaries that lead to it, directly or by other such libraries.
	Loaders []string
	Version Build
}

// A Build tells one version of a library from another. An installer that only links to the file again changes neither part.
type Build struct {
	Size     int64
	Modified item.Timestamp
}

// Check returns an error if the ordinary path now leads to another file than was frozen, or to none.
func (l Library) Check() error {
	if file, err := os.Open(l.Path); err == nil { // as the loader does. A stat could be answered from a client's old attributes
		defer file.Close()
		if info, err := file.Stat(); err == nil && l.Version == (Build{info.Size(), item.TimestampOf(info.ModTime())}) {
			return nil
		}
	}
	return fmt.Errorf("%q has changed since the job was submitted, and this binary loads it from live storage, as by an RPATH; "+
		"to freeze that path too, add --in-place %s, which makes it read-only", l.Path, shellescape.Quote(l.Tree))
}
