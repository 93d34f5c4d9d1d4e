package storage

import (
	"context"
	"errors"
	"maps"
	"path"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/item/wire"
)

const (
	// pinLimit keeps a hung file system in a search path from holding up the job.
	pinLimit = 10 * time.Second
	// largeAncestor is the st_size above which a directory that only leads to a pin
	// is not listed, since every node is sent the names.
	largeAncestor = 64 << 10
)

// A pin is a directory, symlink or miss as it was when the job was planned. Jobs
// change the directories around them, which no later look could then prove.
type pin struct {
	// mount is the identity of its mount. A root that has another there ignores the pin.
	mount  uint64
	entry  item.Entry // zero for a miss
	listed bool
	names  item.Listing
}

func (p pin) missing() bool { return p.entry.Mode == 0 }

// pinned is all that Take learns of storage.
type pinned struct {
	pins map[string]pin
	lags map[string]time.Duration // see clocks
}

func (p pinned) find(name string, m *mount) (pin, bool) {
	found, ok := p.pins[name]
	return found, ok && found.mount == m.identity
}

// outdated reports whether dir, now as st says, has changed since it was pinned.
// That may be a moment before the snapshot's instant.
func (p pinned) outdated(dir *handle, st stat) bool {
	was, ok := p.find(dir.path, dir.mount)
	return ok && was.entry.Ctime != st.Ctime
}

// Take starts a snapshot, and returns the Instant and Pinned of a Config that is
// otherwise like config. It pins the way to each of paths, which are absolute, and
// the names in those that are directories. What it cannot read is left out.
func Take(paths []string, config Config) (instant time.Time, encoded []byte) {
	clocks := readClocks(paths, config.Skew)
	config.Instant = clocks.instant(config.Skew)
	ctx, cancel := context.WithTimeout(context.Background(), pinLimit)
	defer cancel()
	p := &pinner{Reader: NewReader(config), ctx: ctx, found: map[string]pin{}}
	defer p.Close()
	p.pinning, p.pinned.lags, p.patience = true, clocks.lags, fuseNameLife+time.Second

	go func() {
		defer cancel()
		var all sync.WaitGroup
		for _, name := range paths {
			all.Go(func() {
				p.listing(resolve(name, func(step string) string { return p.entry(step).Target }), hugeDirectory)
			})
		}
		all.Wait()
	}()
	<-ctx.Done()
	p.mu.Lock()
	defer p.mu.Unlock()
	return config.Instant, pinned{maps.Clone(p.found), clocks.lags}.encode()
}

// A pinner reads each entry and listing once, for all the paths that pass it.
type pinner struct {
	*Reader
	ctx               context.Context
	entries, listings sync.Map // of functions that return one

	mu    sync.Mutex // guards found
	found map[string]pin
}

func once[T any](m *sync.Map, key string, get func() T) T {
	f, _ := m.LoadOrStore(key, sync.OnceValue(get))
	return f.(func() T)()
}

// entry pins name. It returns zero for what cannot be read, and may for a file.
func (p *pinner) entry(name string) item.Entry {
	return once(&p.entries, name, func() item.Entry {
		req := EntryRequest{Path: name}
		if name != "/" {
			if req.Parent = p.entry(path.Dir(name)); !req.Parent.IsDir() {
				return item.Entry{}
			}
			if names, listed := p.listing(path.Dir(name), largeAncestor); listed {
				row, ok := names.Find(path.Base(name))
				if !ok || row.Type == unix.DT_REG {
					return item.Entry{}
				}
				req.Listed = &row
			}
		}
		answer, err := p.Entry(p.ctx, req, nil)
		if err != nil {
			return item.Entry{}
		}
		e, err := answer.Entry()
		if e.IsDir() && !isPlaceholder(name, e) || e.IsSymlink() || errors.Is(err, unix.ENOENT) {
			p.note(name, pin{entry: e})
		}
		return e
	})
}

// listing pins the names in dir, if it is a directory of at most that st_size.
func (p *pinner) listing(dir string, largest int64) (_ item.Listing, ok bool) {
	e := p.entry(dir)
	if !e.IsDir() || e.ByName || e.Size > largest {
		return nil, false
	}
	found := once(&p.listings, dir, func() pin {
		names, err := p.Listing(p.ctx, dir, e)
		found := pin{entry: e, listed: err == nil, names: names}
		p.note(dir, found)
		return found
	})
	return found.names, found.listed
}

func (p *pinner) note(name string, found pin) {
	table, err := p.mounts.current()
	if err != nil {
		return
	}
	if m := table.covering(name); p.serves(m) && !m.automounter() {
		p.mu.Lock()
		defer p.mu.Unlock()
		found.mount = m.identity
		p.found[name] = found
	}
}

func (p pinned) encode() []byte {
	w := wire.Writer(nil).Uint(uint64(len(p.lags)))
	for point, lag := range p.lags {
		w = w.Text(point).Int(int64(lag))
	}
	for name, pin := range p.pins {
		w = w.Text(name).Uint(pin.mount).Bytes(pin.entry.Append(nil)).Bool(pin.listed).Uint(uint64(len(pin.names)))
		for _, n := range pin.names {
			w = w.Text(n.Name).Uint(n.Ino).Uint(uint64(n.Type))
		}
	}
	return zstd.EncodeTo(nil, w)
}

// decodePinned trusts its input, which has come in a job file with a checksum.
func decodePinned(encoded []byte) pinned {
	p := pinned{map[string]pin{}, map[string]time.Duration{}}
	plain, _ := zstd.DecodeTo(nil, encoded)
	r := wire.NewReader(plain)
	for range r.Count() {
		p.lags[r.Text()] = time.Duration(r.Int())
	}
	for r.More() {
		name, found := r.Text(), pin{mount: r.Uint()}
		found.entry, _ = item.Answer{Meta: r.Bytes()}.Entry()
		found.listed = r.Bool()
		for range r.Count() {
			found.names = append(found.names, item.Name{Name: r.Text(), Ino: r.Uint(), Type: uint8(r.Uint())})
		}
		p.pins[name] = found
	}
	return p
}
