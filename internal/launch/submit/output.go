package submit

import (
	"context"
	"io/fs"
	"regexp"
	"time"
)

// An outputs tells the files to which a scheduler writes what jobs print.
type outputs struct {
	// usual matches the names that it gives them by default. The user's own files may have such names too.
	usual *regexp.Regexp
	// open has the real paths of those of the user's running jobs, as far as it tells.
	open map[string]bool
}

func outputsOf(ctx context.Context, s scheduler) outputs {
	usual, open := s.outputs(ctx)
	o := outputs{usual, map[string]bool{}}
	for _, path := range open {
		o.open[RealPath(path)] = true
	}
	return o
}

// staysLive reports whether a file is output that may be growing, or is large. Each live path costs every
// node of a launch a lookup, so the small logs of jobs that have ended are frozen like any other file.
func (o outputs) staysLive(path string, file fs.FileInfo) bool {
	const large, recent = 1 << 20, 10 * time.Minute
	return file.Mode().IsRegular() && (o.open[path] || o.usual.MatchString(file.Name()) && (file.Size() > large || time.Since(file.ModTime()) < recent))
}
