package save

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/image/format"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/storage"
	"kestrel.example/treecache/internal/sys/timed"
)

// A source is a directory on live storage, as it was at one instant.
type source struct {
	*storage.Reader
	dir      string
	instant  time.Time
	limits   Storage
	progress *Progress
	// buffers has one for each call that may be under way, and so also limits them.
	buffers   chan []byte
	unchecked unchecked
}

// newSource returns one that is to be closed, and whose ctx is to end.
func newSource(ctx context.Context, dir string, pins []string, s Storage, progress *Progress) *source {
	config := storage.Config{Skew: s.Skew, OpsPerSecond: s.Ops, TestsLocks: true}
	config.Instant, config.Pinned = storage.Take(pins, config)
	src := &source{
		Reader: storage.NewReader(config),
		dir:    dir, instant: config.Instant, limits: s, progress: progress, buffers: make(chan []byte, s.Calls),
		unchecked: unchecked{ways: map[storage.Way]time.Time{}},
	}
	for range s.Calls {
		src.buffers <- storage.NewBuffer()
	}
	go src.watchWays(ctx)
	return src
}

// ask makes one call to storage about name, once a buffer is free, and returns a copy of the answer.
func (s *source) ask(name string, call func(buf []byte) (item.Answer, error)) (item.Answer, error) {
	buf := <-s.buffers
	defer func() { s.buffers <- buf }()
	a, err := call(buf)
	if err == nil {
		err = a.Err()
	}
	if errors.Is(err, syscall.ESTALE) || errors.Is(err, storage.ErrUnvalidated) {
		return a, s.changed(name)
	}
	a.Body = bytes.Clone(a.Body)
	s.progress.Read.Add(int64(len(a.Body)))
	return a, err
}

// A ChangedError says that Path has changed while the tree was being read.
type ChangedError struct{ Path, tree string }

func (e ChangedError) Error() string {
	return fmt.Sprintf("%q changed while the tree was being read, or is stamped with a time yet to come: "+
		"try again when nothing is writing to %q", e.Path, e.tree)
}

func (s *source) changed(name string) error { return ChangedError{name, s.dir} }

// deny swallows err if it is EACCES, and records on n what the user may not do. It returns any other error.
func (n *node) deny(what format.Denial, err error) error {
	if !errors.Is(err, syscall.EACCES) {
		return err
	}
	n.Denied |= what
	return nil
}

func (s *source) entry(ctx context.Context, req storage.EntryRequest) (item.Entry, []byte, error) {
	a, err := s.ask(req.Path, func(buf []byte) (item.Answer, error) { return s.Entry(s.checkLater(ctx), req, buf) })
	if err != nil {
		return item.Entry{}, nil, err
	}
	e, err := a.Entry()
	return e, a.Body, err
}

// trueEntry is entry, but returns no placeholder. A directory that is mounted only once it is
// used is entered. One that is still a placeholder then is not storage, and counts as denied.
func (s *source) trueEntry(ctx context.Context, req storage.EntryRequest) (item.Entry, []byte, error) {
	e, content, err := s.entry(ctx, req)
	if err != nil || !storage.IsPlaceholder(req.Path, e) {
		return e, content, err
	}
	entered, err := os.OpenFile(req.Path, unix.O_PATH|unix.O_DIRECTORY|unix.O_NOFOLLOW, 0)
	if err != nil {
		return e, nil, fmt.Errorf("cannot mount a directory: %s", err.Error()) // as text, since that is no denial
	}
	defer entered.Close()
	if e, content, err = s.entry(ctx, req); err == nil && storage.IsPlaceholder(req.Path, e) {
		err = cmp.Or(checkProvable(req.Path), fmt.Errorf("%q is not on storage that can be saved: %w", req.Path, syscall.EACCES))
	}
	return e, content, err
}

// stat fills in n's entry. With inline, it also returns the content of a
// readable file of at most one chunk.
func (s *source) stat(ctx context.Context, n *node, inline bool) ([]byte, error) {
	if n.hasEntry {
		return nil, nil
	}
	e, content, err := s.trueEntry(ctx, storage.EntryRequest{Path: n.path(), Parent: n.parent.Entry, Listed: &n.listed, Inline: inline})
	if err != nil {
		e = item.Entry{Ino: n.listed.Ino, Mode: uint32(n.listed.Type) << 12}
	}
	e.Inline = false
	e.Shared = e.Shared || path.IsAbs(e.Target) && job.Within(path.Clean(e.Target), s.dir)
	n.Entry, n.hasEntry = e, true
	return content, cmp.Or(n.deny(format.DenyStat, err), checkOwners(n.path(), e))
}

func (s *source) chunk(ctx context.Context, n *node, index uint32) ([]byte, error) {
	name := n.path()
	a, err := s.ask(name, func(buf []byte) (item.Answer, error) { return s.Chunk(ctx, name, n.Entry, index, buf) })
	return a.Body, err
}

// testLock fails if a writer has n locked. A read of n's last bytes does so too.
func (s *source) testLock(ctx context.Context, n *node) error {
	name := n.path()
	_, err := s.ask(name, func(buf []byte) (item.Answer, error) {
		return s.Range(ctx, item.Key{Kind: item.KindLock, Path: name}, n.Entry, buf)
	})
	return n.deny(format.DenyRead, err)
}

// inspect is Inspect, within the limit on calls.
func (s *source) inspect(ctx context.Context, name string, e item.Entry, look func(link string) error) error {
	_, err := s.ask(name, func([]byte) (item.Answer, error) { return item.Answer{}, s.Inspect(ctx, name, e, look) })
	return err
}

// pin returns the entry of name, which is the tree or a directory above it.
func (s *source) pin(ctx context.Context, name string) (e item.Entry, err error) {
	req := storage.EntryRequest{Path: name}
	if name != "/" {
		if req.Parent, err = s.pin(ctx, path.Dir(name)); err != nil {
			return e, err
		}
	}
	// If the snapshot is saved beside the tree, its draft has just changed their parent. A lookup
	// there is then trusted only once the client's cache of names has expired. A row of the
	// parent's listing validates the name without that wait.
	if name == s.dir && name != "/" && !req.Parent.ByName {
		names, _ := s.Listing(ctx, path.Dir(name), req.Parent)
		if row, ok := names.Find(path.Base(name)); ok {
			req.Listed = &row
		}
	}
	if name == s.dir {
		e, _, err = s.trueEntry(ctx, req)
		err = cmp.Or(err, checkOwners(name, e))
	} else {
		e, _, err = s.entry(ctx, req)
	}
	return e, err
}

// A restless error says that the tree's top changed before anything had been read.
type restless struct{ error }

func (r restless) Unwrap() error { return r.error }

// scanAtRest returns a source from start and its tree, and starts again while the top is restless.
// Other saves and launches change it for a moment, if that is where they read storage's clock.
func scanAtRest(ctx context.Context, start func() *source) (*source, *node, error) {
	const mostStarts = 10
	for starts := time.Duration(1); ; starts++ {
		src := start()
		top, err := src.scan(ctx)
		if err == nil {
			return src, top, nil
		}
		src.Close()
		if starts == mostStarts || !errors.As(err, new(restless)) {
			return nil, nil, err
		}
		timed.Wait(ctx.Done(), rand.N(starts*300*time.Millisecond)) // the next scan reports that ctx has ended
	}
}

// scan lists the tree. Only its directories are sure to have their entries.
func (s *source) scan(ctx context.Context) (*node, error) {
	s.progress.Found.Store(0)
	s.progress.Checked.Store(0)
	s.progress.Done.Store(0)
	entry, err := s.pin(ctx, s.dir)
	if err != nil {
		return nil, err
	}
	// The top's names are pinned, and those of a pin that changes around the instant are not exact.
	var now unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, s.dir, unix.AT_STATX_FORCE_SYNC, unix.STATX_BASIC_STATS, &now); err != nil {
		return nil, &os.PathError{Op: "stat", Path: s.dir, Err: err}
	}
	if entry.Ctime != (item.Timestamp{Sec: now.Ctime.Sec, Nsec: now.Ctime.Nsec}) {
		return nil, restless{s.changed(s.dir)}
	}
	top := &node{Record: format.Record{Entry: entry}, listed: item.Name{Name: s.dir}, hasEntry: true}
	for level := []*node{top}; len(level) > 0; {
		var next []*node
		for dir, err := range each(ctx, level, func(n *node) (*node, error) { return n, s.list(ctx, n) }) {
			if err != nil {
				return nil, err
			}
			for _, n := range dir.children {
				if t := n.listed.Type; t == syscall.DT_DIR || t == syscall.DT_UNKNOWN {
					next = append(next, n)
				} else {
					s.progress.Found.Add(1)
				}
			}
		}
		level = next
	}
	return top, nil
}

// list finds the children of n, which may be a directory.
func (s *source) list(ctx context.Context, n *node) error {
	if _, err := s.stat(ctx, n, false); err != nil {
		return err
	}
	if !n.Entry.IsDir() {
		s.progress.Found.Add(1)
	}
	if !n.Entry.IsDir() || n.Denied != 0 {
		return nil
	}
	var names item.Listing
	_, err := s.ask(n.path(), func([]byte) (a item.Answer, err error) {
		names, err = s.Listing(s.checkLater(ctx), n.path(), n.Entry)
		return a, err
	})
	if err != nil && n.parent == nil {
		return err
	}
	for _, name := range names {
		if omits := s.limits.Omits; omits != nil && omits(path.Join(n.path(), name.Name)) {
			continue
		}
		n.children = append(n.children, &node{Record: format.Record{Name: name.Name}, parent: n, listed: name})
	}
	return n.deny(format.DenyRead, err)
}
