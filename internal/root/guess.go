package root

import (
	"path"
	"slices"
	"syscall"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/plan/imports"
)

const (
	// guessWindow is how far guesses in one directory may run ahead of its use.
	guessWindow = 128
	// convincing is how many files, or whole directories, make a pattern.
	convincing = 3
	// manyListings is more than it takes to reach a program's first files.
	manyListings = 16
)

// A guesser predicts which entries ranks will want from those that they have
// used. A wrong guess takes storage's time from a right demand, so it acts only
// on patterns that nearly always hold. It does no I/O and knows no clock: the
// same uses give the same guesses at any number of nodes.
type guesser struct {
	dirs map[string]*usage
	// files and listings count first uses.
	files, listings int
	// begun and finished count directories of several files with one, and with
	// all, of them used. They leave out Python packages, many of which are
	// used whole by an import that takes a small part of the tree.
	begun, finished int
	// inOrder counts the latest uses that followed their listings, in any directories.
	inOrder int
	manner  manner
}

// A manner is what ranks do with the small files that they look up. The root
// cannot see a read of inline content, so it finds out by leaving some bare.
type manner uint8

const (
	unknown  manner = iota
	glancing        // they go through names in order, as ls -lR and du do, and have read none since
	reading         // they have been seen to read; this is for good
)

// usage is what has become of one directory's files.
type usage struct {
	files, used int
	python      bool
	// last is the place of the latest use, and streak how many in a row followed the listing.
	last, streak int
	// ahead is the place up to which the streak has been continued.
	ahead int
	// guessed counts the names guessed, which began at place first.
	first, guessed int
}

// used notes the first use of the entry at p, whose directory holds names, and
// returns the paths worth fetching now.
func (g *guesser) used(p string, names item.Listing) []string {
	dir, name := path.Dir(p), path.Base(p)
	place, ok := names.Index(name)
	if !ok || !mayBeFile(names[place]) {
		return nil
	}
	u := g.usage(dir, names)
	g.files++
	u.used++
	if u.streak++; slices.ContainsFunc(names[min(u.last+1, place):place], mayBeFile) || place < u.last {
		u.streak, u.ahead = 0, 0
	}
	u.last = place
	if g.inOrder++; u.streak == 0 || u.python {
		g.inOrder = 0
	}
	// Once a sweep runs, it would leave far too many bare before a rank read one.
	if g.inOrder > convincing && g.manner == unknown && !g.wholesale() {
		g.manner = glancing
	}
	if u.telling() && u.used == u.files {
		g.finished++
	}

	switch {
	case g.wholesale():
		return u.rest(dir, names)
	case u.python:
		return nil // its imports are followed instead
	case u.used > 2*convincing && 4*u.used >= 3*u.files:
		return u.rest(dir, names)
	case u.streak >= convincing:
		return u.next(dir, names)
	}
	return nil
}

// read notes the first use of a chunk.
func (g *guesser) read() {
	if g.manner == glancing {
		g.manner = reading
	}
}

// wanted notes that a rank waits for the entry at p, and returns the paths that
// need not wait until it has come.
func (g *guesser) wanted(p string, names item.Listing) []string {
	if row, ok := names.Find(path.Base(p)); !ok || !mayBeFile(row) || !g.wholesale() {
		return nil
	}
	return g.usage(path.Dir(p), names).rest(path.Dir(p), names)
}

// rest returns more of a directory that is being used whole, in any order.
func (u *usage) rest(dir string, names item.Listing) (paths []string) {
	if u.guessed == 0 {
		u.first = max(u.last, 0)
	}
	for ; u.guessed < min(len(names), u.used+guessWindow); u.guessed++ {
		paths = append(paths, path.Join(dir, names[(u.first+u.guessed)%len(names)].Name))
	}
	return paths
}

// next continues a streak, by no more than its length: libraries that are needed
// together have like names, so a short one may be chance.
func (u *usage) next(dir string, names item.Listing) (paths []string) {
	end := min(u.last+1+min(u.streak, guessWindow), len(names))
	for u.ahead = max(u.ahead, u.last+1); u.ahead < end; u.ahead++ {
		paths = append(paths, path.Join(dir, names[u.ahead].Name))
	}
	return paths
}

// wholesale reports whether ranks read every file of the directories that they visit.
func (g *guesser) wholesale() bool { return g.finished >= convincing && 4*g.finished >= 3*(g.begun-1) }

// halfUsed reports whether ranks have used half of dir's files.
func (g *guesser) halfUsed(dir string) bool {
	u := g.dirs[dir]
	return u != nil && 2*u.used >= u.files
}

// roaming reports whether ranks look into many more directories than they use
// files, as find does, or a search along a long path.
func (g *guesser) roaming() bool { return g.listings >= manyListings+g.files }

func (u *usage) telling() bool { return u.files > 1 && !u.python }

func (g *guesser) usage(dir string, names item.Listing) *usage {
	u := g.dirs[dir]
	if u == nil {
		_, compiled := names.Find(imports.CacheDir)
		u = &usage{last: -1, python: compiled || path.Base(dir) == imports.CacheDir}
		for _, n := range names {
			if mayBeFile(n) {
				u.files++
			}
		}
		if u.telling() {
			g.begun++
		}
		g.dirs[dir] = u
	}
	return u
}

func mayBeFile(n item.Name) bool { return n.Type == syscall.DT_REG || n.Type == syscall.DT_UNKNOWN }
