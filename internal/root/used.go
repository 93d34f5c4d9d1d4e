package root

import (
	"path"
	"slices"
	"sync"
	"syscall"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
)

// Guesses stop when so many are unused for each file, listing or chunk that ranks have used.
const fileLead, listingLead, chunkLead = 32, 8, 8

// guesses is the guesser, the sweeps, and the account of what they were worth.
type guesses struct {
	mu      sync.Mutex // guards the fields below
	guesser guesser
	fetched int64
	// unused holds the size of each guess that no rank has used, and unusedBytes their sum.
	unused      map[item.ID]int64
	unusedBytes int64
	// chunksUsed counts first uses beyond a file's first chunk, and chunksAhead
	// the guessed chunks that are yet to be used.
	chunksUsed, chunksAhead int
	fileSweep, dirSweep     sweep
}

func newGuesses() *guesses {
	return &guesses{
		guesser: guesser{dirs: map[string]*usage{}}, unused: map[item.ID]int64{},
		fileSweep: sweep{seen: map[string]bool{}}, dirSweep: sweep{seen: map[string]bool{}, dirsOnly: true},
	}
}

func (g *guesses) noteFetched(key item.Key, size int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.fetched++
	g.unused[key.ID()] = int64(size)
	g.unusedBytes += int64(size)
	if key.Kind == item.KindChunk {
		g.chunksAhead++
	}
}

// noteUsed is told of an item's first use. The caller holds g.mu.
func (g *guesses) noteUsed(key item.Key) {
	size, guessed := g.unused[key.ID()]
	delete(g.unused, key.ID())
	g.unusedBytes -= size
	if key.Kind == item.KindChunk {
		g.guesser.read()
		if key.Index > 0 {
			g.chunksUsed++
		}
		if guessed {
			g.chunksAhead--
		}
	}
}

// wantsChunks reports whether a guessed file's content is worth fetching too.
// Ranks that look only at attributes, headers or small files never make it so.
// The caller holds g.mu.
func (g *guesses) wantsChunks(count uint32) bool {
	return count <= mostGuessedChunks && g.guesser.wholesale() && g.chunksAhead+int(count) <= chunkLead*g.chunksUsed
}

func (g *guesses) glancing() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.guesser.manner == glancing
}

func (g *guesses) account() (fetched, unused int64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.fetched, int64(len(g.unused))
}

// Used is told of each item's first use in the job, and reports whether the
// other nodes are likely to want it too. It does not wait.
func (r *Root) Used(key item.Key, urgency item.Urgency) (popular bool) {
	r.record.add(key, urgency != item.Demand && key.Kind != item.KindChunk)
	if key.Kind == item.KindEntry && urgency == item.Demand {
		r.imports.Used(key.Path)
	}
	g := r.guesses
	g.mu.Lock()
	defer g.mu.Unlock()
	g.noteUsed(key)
	switch {
	case urgency != item.Demand:
	case key.Kind == item.KindEntry:
		r.usedEntry(key.Path)
	case key.Kind == item.KindListing && key.Index == 0:
		g.guesser.listings++
		r.roamedIn(path.Dir(key.Path))
	}
	// A preload is input, which each node may want a different part of.
	return urgency == item.Demand || r.loading.succeeded.Load()
}

// usedEntry guesses from a rank's use of p. The caller holds r.guesses.mu.
func (r *Root) usedEntry(p string) {
	g, dir := r.guesses, path.Dir(p)
	parent, ok := r.dirs.Get(dir)
	if !ok {
		return
	}
	r.guessAll(g.guesser.used(p, parent.names))
	if g.guesser.halfUsed(dir) { // one stray file must not bring in all that is below it
		g.fileSweep.add(dir, parent.names)
	}
	r.advance(&g.fileSweep)
}

// wantedEntry guesses from a rank's wait for p.
func (r *Root) wantedEntry(p string) {
	if parent, ok := r.dirs.Get(path.Dir(p)); ok {
		r.guesses.mu.Lock()
		defer r.guesses.mu.Unlock()
		r.guessAll(r.guesses.guesser.wanted(p, parent.names))
	}
}

// guessAll starts to fetch paths, if there is room. The caller holds r.guesses.mu.
func (r *Root) guessAll(paths []string) {
	if r.mayWaste(0) {
		for _, p := range paths {
			go r.guess(p, item.Guess)
		}
	}
}

// roamedIn notes that a rank has listed a directory in dir. Those above a pin
// are on everybody's way, and lead to much else. The caller holds r.guesses.mu.
func (r *Root) roamedIn(dir string) {
	above := func(pin string) bool { return job.Within(path.Dir(pin), dir) }
	if d, ok := r.dirs.Get(dir); ok && (slices.Contains(r.spec.Paths, dir) || !slices.ContainsFunc(r.spec.Pins, above)) {
		r.guesses.dirSweep.add(dir, d.names)
		r.advance(&r.guesses.dirSweep)
	}
}

// guess fetches the entry at p and, for a directory, its names. It returns nil
// for anything but a directory.
func (r *Root) guess(p string, urgency item.Urgency) *directory {
	// Whoever demands these will hear of any failure.
	from := r.through(urgency)
	parent, err := r.directory(r.ctx, from, path.Dir(p))
	if err != nil {
		return nil
	}
	row, ok := parent.names.Find(path.Base(p))
	if row.Type == syscall.DT_DIR {
		d, _ := r.directory(r.ctx, from, p)
		return d
	}
	// To await what a sweep has cached already has it pushed to the other nodes.
	if key := item.EntryOf(p); ok && (r.council.Fetches(key.ID()) == 0 || r.cache.Has(key)) {
		_ = r.cache.Await(r.ctx, key, urgency)
	}
	return nil
}

// mostGuessedChunks is the size above which a file is left to its readers, who
// stream it well enough.
const mostGuessedChunks = 256

// guessChunks fetches the content of a file whose entry has just come. The chunks
// go together, since then they share the stat that proves them.
func (r *Root) guessChunks(file string, entry item.Entry, urgency item.Urgency) {
	g, size := r.guesses, int64(entry.Chunks())*item.ChunkSize
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.wantsChunks(entry.Chunks()) || !r.hasRoom() || !r.mayWaste(size) {
		return
	}
	g.unusedBytes += size // while they are on their way
	for index := range entry.Chunks() {
		go func() {
			_ = r.cache.Await(r.ctx, item.ChunkOf(file, index), urgency)
			g.mu.Lock()
			defer g.mu.Unlock()
			g.unusedBytes -= item.ChunkSize
		}()
	}
}
