package fuse

import (
	"bytes"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"kestrel.example/treecache/internal/mount/ask"
	"kestrel.example/treecache/internal/status"
)

// maxFailures is how many distinct failures are kept and logged.
const maxFailures = 10

// Counters counts what ranks asked of a mount. The zero value is ready.
type Counters struct {
	// Listed, if set, is called when a list in the report has grown.
	Listed func()

	// sums lie in the first connection's state, so that they outlive the mount process. They are set under mu, before any request.
	*sums
	state *state

	mu       sync.Mutex // guards the first few failures and refused writes
	failures []status.Failure
	written  []string
}

type sums struct {
	requests, lookups, misses, uncompiled, listings, opened, reads, readBytes, errors, refused atomic.Int64
}

// keepIn gives the sums their place, unless they have one.
func (c *Counters) keepIn(s *state) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.state == nil {
		c.state, c.sums = s, &s.sums
	}
}

// Inherit takes on the lists of an earlier mount process's report. Call it first.
func (c *Counters) Inherit(earlier status.Mount) {
	c.failures, c.written = earlier.Failures, earlier.Written
}

// Report fills in the mount's part of s. It can do so only once it has the mount.
func (c *Counters) Report(s *status.Mount) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.sums == nil {
		s.Uncounted = 1
		return
	}
	s.Uncounted = 0
	s.Lookups, s.Misses, s.Listings = c.lookups.Load(), c.misses.Load(), c.listings.Load()
	s.Requests, s.Opened, s.Reads = c.requests.Load(), c.opened.Load(), c.reads.Load()
	// The bytes include those read ahead for ranks, unless no rank has come to read.
	if s.Opened+s.Reads+s.Listings > 0 {
		s.ReadBytes = c.readBytes.Load()
	}
	s.Uncompiled = c.uncompiled.Load()
	s.RefusedWrites, s.Written = c.refused.Load(), slices.Clone(c.written)
	s.Errors, s.Failures = c.errors.Load(), slices.Clone(c.failures)
}

func (c *Counters) miss(name []byte) {
	c.misses.Add(1)
	// Python replaces a stale file by way of NAME.pyc.NUMBER.
	if string(name) == "__pycache__" || bytes.Contains(name, []byte(".pyc")) && bytes.Contains(name, []byte(".cpython-")) {
		c.uncompiled.Add(1)
	}
}

func (c *Counters) refuseWrite(path string) {
	c.mu.Lock()
	c.refused.Add(1)
	keep := len(c.written) < maxFailures && !slices.Contains(c.written, path)
	if keep {
		c.written = append(c.written, path)
	}
	c.mu.Unlock()
	if keep {
		c.listed()
	}
}

func (c *Counters) listed() {
	if c.Listed != nil {
		c.Listed()
	}
}

func (c *Counters) fail(path string, err error) {
	failure := status.Failure{Path: path, Reason: err.Error(), Changed: ask.Errno(err) == syscall.ESTALE}
	c.mu.Lock()
	c.errors.Add(1)
	// One changed directory fails many names, all for one reason.
	repeated := slices.ContainsFunc(c.failures, func(f status.Failure) bool { return f.Reason == failure.Reason })
	keep := len(c.failures) < maxFailures && !repeated
	if keep {
		c.failures = append(c.failures, failure)
	}
	c.mu.Unlock()
	if keep {
		c.listed()
		slog.Warn("a rank was given an error", "path", path, "reason", failure.Reason)
	}
}
