package storage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/sys/fstype"
	"kestrel.example/treecache/internal/sys/symlinks"
	"kestrel.example/treecache/internal/sys/timed"
)

const (
	// pinLimit keeps a hung file system in a search path from holding up the job.
	pinLimit = 10 * time.Second
	// Every node is sent the pins. So a directory that only leads to one is listed up to
	// an st_size of largeAncestor, and files are pinned up to smallFile each and mostContent in all.
	largeAncestor, smallFile, mostContent = 64 << 10, 64 << 10, 256 << 10
	// One that is named is listed at anySize, which may be that of its whole tree, until it shows ManyNames.
	// The names of all huge ones together may take mostNameBytes, since each process of every node holds them.
	anySize, mostNameBytes = math.MaxInt64, 2 << 20
)

// A Planner reads storage while a job is being planned, and pins what it reads. Its
// paths are absolute, and may have symlinks. What it cannot read, it leaves out.
type Planner struct {
	reader   *Reader
	clocks   clocks // set by Take
	existing []string
	// These hold a function for each path, so that each is read once.
	entries, listings, files, opened, probed sync.Map

	mu        sync.Mutex // guards the fields below
	found     map[string]pin
	content   int64
	nameBytes int
	// unlisted are paths that exist, though their directories' listings lack them.
	unlisted []string
	// stats has the times of fresh stats, by mount point.
	stats map[string][]time.Duration
}

// NewPlanner returns a Planner of a snapshot that will be read as config says.
func NewPlanner(config Config) *Planner {
	config.Instant = time.Now()
	p := &Planner{found: map[string]pin{}, stats: map[string][]time.Duration{}}
	config.Timed = func(point string, took time.Duration) {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.stats[point] = append(p.stats[point], took)
	}
	p.reader = newPinningReader(config, newTally(), config.plannerFetches())
	return p
}

// RoundTrip returns how long the farthest shared storage has usually taken to answer p, or 0 if none has.
func (p *Planner) RoundTrip() (farthest time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, times := range p.stats {
		if times = slices.DeleteFunc(slices.Sorted(slices.Values(times)), func(took time.Duration) bool { return took < QuickestServer }); len(times) > 0 {
			farthest = max(farthest, times[len(times)/2])
		}
	}
	return farthest
}

// ChecksWays reports whether any shared storage that p has asked goes by paths.
func (p *Planner) ChecksWays() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.ContainsFunc(slices.Collect(maps.Keys(p.stats)), p.reader.ChecksWays)
}

// Has reports whether a path leads anywhere. It asks storage once, since a client need not remember a miss. With no Planner it asks each time.
func (p *Planner) Has(name string) bool {
	has := func() bool { return unix.Access(name, unix.F_OK) == nil }
	if p == nil {
		return has()
	}
	return once(&p.probed, name, has)
}

func newPinningReader(config Config, t *tally, mostFetches int) *Reader {
	r := NewReader(config)
	r.pinning, r.patience = true, fstype.FUSENameLife+time.Second
	r.tally, r.mostFetches = t, mostFetches
	return r
}

// Close releases p's descriptors.
func (p *Planner) Close() { _ = p.reader.Close() }

// Take is Planner.Take for a caller that has nothing else to read.
func Take(paths []string, config Config) (instant time.Time, encoded []byte) {
	p := NewPlanner(config)
	defer p.Close()
	return p.Take(paths)
}

// Take starts the snapshot, and returns the Instant and Pinned of its Config once that
// has passed. It pins the way to each of paths, and the names in those that are directories.
func (p *Planner) Take(paths []string) (instant time.Time, encoded []byte) {
	config := p.reader.config
	resolved, stuck := p.resolveAll(paths)
	table, err := p.reader.mounts.current()
	if err != nil {
		return clocks{tick: time.Second}.instant(config.Skew), nil // nothing can be read here
	}
	p.clocks = readClocks(table, resolved, stuck, config.Skew)
	forEachInTime(len(resolved), func(i int) { p.listing(resolved[i], anySize) })

	all := pinned{lags: p.clocks.lags, unseenClock: p.clocks.unseen, description: describe(table, p.clocks.flaws)}
	config.Instant, config.Pinned = p.clocks.instant(config.Skew), all.encode()
	_ = AwaitClock(context.Background(), config.Instant.Add(config.Skew)) // that clock is always there
	p.mu.Lock()
	found, unlisted := maps.Clone(p.found), p.unlisted
	p.mu.Unlock()
	all.pins = review(found, p.reader.config.Instant, config, p.reader.tally)
	all.spent = p.reader.tally.close(all.pins)
	for _, name := range unlisted {
		if dir := all.pins[path.Dir(name)]; dir.listed && dir.names.RulesOut(path.Base(name)) { // so it was not merely new
			dir.entry.ByName = true
			all.pins[path.Dir(name)] = dir
		}
	}
	return config.Instant, all.encode()
}

// resolveAll returns the real paths of those of paths that resolve in time, and the steps at which the others are stuck.
func (p *Planner) resolveAll(paths []string) (resolved, stuck []string) {
	ends, steps := make([]atomic.Pointer[string], len(paths)), make([]atomic.Pointer[string], len(paths))
	forEachInTime(len(paths), func(i int) {
		end := symlinks.Resolve(paths[i], func(step string) string {
			steps[i].Store(&step)
			if slices.Contains(p.existing, paths[i]) {
				p.noteIfUnlisted(step)
			}
			return p.entry(step).Target
		})
		ends[i].Store(&end)
	})
	for i := range paths {
		if end := ends[i].Load(); end != nil {
			resolved = append(resolved, *end)
		} else if step := steps[i].Load(); step != nil {
			stuck = append(stuck, *step)
		}
	}
	return resolved, stuck
}

// Exist tells p of paths that have been found to exist. It looks up no other name that a listing
// rules out, since the client would remember the miss of a file that the job is about to make.
func (p *Planner) Exist(paths ...string) { p.existing = append(p.existing, paths...) }

// noteIfUnlisted notes name, which exists, if its directory's listing rules it out.
// Storage may hide it, or ignore case.
func (p *Planner) noteIfUnlisted(name string) {
	if names, listed := p.listing(path.Dir(name), largeAncestor); name != "/" && listed && names.RulesOut(path.Base(name)) {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.unlisted = append(p.unlisted, name)
	}
}

// forEachInTime calls do for 0 to n-1, all at once, and waits for those calls up to pinLimit.
func forEachInTime(n int, do func(i int)) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		var all sync.WaitGroup
		for i := range n {
			all.Go(func() { do(i) })
		}
		all.Wait()
	}()
	timed.Wait(done, pinLimit)
}

// FlawedMounts returns this machine's mounts with the flaws that Take has found in them, if it has found any.
func (p *Planner) FlawedMounts() (_ Mounts, ok bool) {
	table, err := p.reader.mounts.current()
	return Mounts{description{flaws: p.clocks.flaws}.apply(table, table)}, err == nil && len(p.clocks.flaws) > 0
}

// UnreadClocks returns the mount points of storage that did not show Take its clock in time.
// Whatever has changed there in the last day counts as changed after the instant.
func (p *Planner) UnreadClocks() (points []string) {
	for point, lag := range p.clocks.lags {
		if lag == unreadLag {
			points = append(points, point)
		}
	}
	return points
}

// List returns the names in dir, with types that are sure to tell directories.
func (p *Planner) List(dir string) item.Listing {
	dir = p.resolve(dir)
	names, _ := p.listing(dir, anySize)
	names = slices.Clone(names)
	for i, n := range names {
		if n.Type == unix.DT_UNKNOWN && p.entry(path.Join(dir, n.Name)).IsDir() {
			names[i].Type = unix.DT_DIR
		}
	}
	return names
}

// A File is an open regular file.
type File interface {
	io.ReaderAt
	io.Closer
}

type pinnedFile struct{ *bytes.Reader }

func (pinnedFile) Close() error { return nil }

// Open opens a regular file. A small one is pinned whole. To read any other costs the
// job one of that file's fetches.
func (p *Planner) Open(file string) (File, error) {
	resolved := p.resolve(file)
	if found := once(&p.files, resolved, func() pin { return p.file(resolved) }); found.entry.Inline {
		return pinnedFile{bytes.NewReader(found.content)}, nil
	}
	// It need not be on storage that the job is served.
	if info, err := os.Stat(file); err != nil || !info.Mode().IsRegular() {
		return nil, errors.Join(err, os.ErrInvalid)
	}
	charge := func() error { return p.reader.tally.take(item.EntryOf(resolved), p.reader.mostFetches) }
	if err := once(&p.opened, resolved, charge); err != nil {
		return nil, fmt.Errorf("cannot open %q: %w", file, err)
	}
	return os.Open(file)
}

func (p *Planner) file(name string) pin {
	req, ok := p.request(name)
	if !ok {
		return pin{}
	}
	answer, e, _ := p.ask(req, nil)
	if !e.IsFile() {
		return pin{}
	}
	p.mu.Lock()
	if req.Inline = e.Size <= smallFile && p.content+e.Size <= mostContent; req.Inline {
		p.content += e.Size
	}
	p.mu.Unlock()
	if req.Inline {
		answer, e, _ = p.ask(req, NewBuffer())
	}
	found := pin{entry: e, content: bytes.Clone(answer.Body)}
	if e.IsFile() {
		p.note(name, found)
	}
	return found
}

func once[T any](m *sync.Map, key string, get func() T) T {
	f, _ := m.LoadOrStore(key, sync.OnceValue(get))
	return f.(func() T)()
}

func (p *Planner) resolve(name string) string {
	return symlinks.Resolve(name, func(step string) string { return p.entry(step).Target })
}

// request returns the request for name, unless its directory shows that there is none.
func (p *Planner) request(name string) (req EntryRequest, ok bool) {
	if req.Path = name; name == "/" {
		return req, true
	}
	req.Parent = p.entry(path.Dir(name))
	if names, listed := p.listing(path.Dir(name), largeAncestor); listed {
		if row, ok := names.Find(path.Base(name)); ok {
			req.Listed = &row
		}
		p.mu.Lock()
		defer p.mu.Unlock()
		return req, !names.RulesOut(path.Base(name)) || slices.Contains(p.unlisted, name)
	}
	return req, req.Parent.IsDir()
}

func (p *Planner) ask(req EntryRequest, buf []byte) (item.Answer, item.Entry, error) {
	answer, e, err := p.reader.ask(req, buf)
	// What is read of it next can be confirmed only if any later change gets another stamp.
	if time.Since(time.Unix(e.Ctime.Sec, int64(e.Ctime.Nsec))) < p.reader.config.Skew+jiffy {
		time.Sleep(jiffy)
	}
	return answer, e, err
}

func (r *Reader) ask(req EntryRequest, buf []byte) (item.Answer, item.Entry, error) {
	answer, err := r.Entry(context.Background(), req, buf)
	if err != nil {
		return answer, item.Entry{}, err
	}
	e, err := answer.Entry()
	return answer, e, err
}

// entry pins name if it is a directory, a symlink or a miss. It returns zero for what
// cannot be read, and may for a file.
func (p *Planner) entry(name string) item.Entry {
	return once(&p.entries, name, func() item.Entry {
		req, ok := p.request(name)
		if !ok || req.Listed != nil && req.Listed.Type == unix.DT_REG {
			return item.Entry{}
		}
		_, e, err := p.ask(req, nil)
		if e.IsDir() && !isWaypoint(name, e) || e.IsSymlink() || errors.Is(err, unix.ENOENT) {
			p.note(name, pin{entry: e})
		}
		return e
	})
}

// listing pins the names in dir, if it is a directory of at most that st_size.
func (p *Planner) listing(dir string, largest int64) (_ item.Listing, ok bool) {
	e := p.entry(dir)
	if !e.IsDir() || e.ByName && !IsHuge(e) || e.Size > largest {
		return nil, false
	}
	found := once(&p.listings, dir, func() pin {
		found := pin{entry: e}
		giveUp := func(item.Dirents, Bookmark) error { return errManyNames }
		if names, err := p.reader.ListingInRuns(context.Background(), dir, e, Runs{Emit: giveUp, OnlyIfMany: true}); err == nil {
			if found.listed = !IsHuge(e) || p.hasRoomFor(names); found.listed {
				found.names = names.Listing()
			}
		}
		p.note(dir, found)
		return found
	})
	return found.names, found.listed
}

func (p *Planner) hasRoomFor(names item.Dirents) bool {
	const row = 10 // for its inode and type
	bytes := 0
	for _, n := range names {
		bytes += len(n.Name) + row
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.nameBytes+bytes > mostNameBytes {
		return false
	}
	p.nameBytes += bytes
	return true
}

func (p *Planner) note(name string, found pin) {
	table, err := p.reader.mounts.current()
	if err != nil {
		return
	}
	if m := table.covering(name); p.reader.serves(m) && !m.automounter() || m.class == local && found.entry.IsSymlink() {
		p.mu.Lock()
		defer p.mu.Unlock()
		found.mount = m.identity
		p.found[name] = found
	}
}
