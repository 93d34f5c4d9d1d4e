// Package libraries fetches together the shared libraries that a file needs,
// which the dynamic loader would find and open one by one.
package libraries

import (
	"context"
	"io"
	"path"
	"slices"
	"strings"
	"sync"

	"kestrel.example/treecache/internal/needed"
	"kestrel.example/treecache/internal/view"
)

const (
	// maxNames bounds the memory of names, and so the work of a whole job.
	maxNames = 1 << 13
	// blockSize is how much of a file is read at a time.
	blockSize = 64 << 10
)

// A Follower is safe for concurrent use.
type Follower struct {
	top     view.Node
	inPlace []string
	turns   chan struct{}

	mu    sync.Mutex // guards names
	names map[string]bool
}

// NewFollower returns a Follower that asks for at most workers items at a time.
// Absolute search paths lead through the cache only below inPlace.
func NewFollower(top view.Node, inPlace []string, workers int) *Follower {
	return &Follower{top: top, inPlace: inPlace, turns: make(chan struct{}, workers), names: map[string]bool{}}
}

// Likely reports whether file is named like a library or a program.
func Likely(file string) bool {
	return path.Ext(file) == ".so" || strings.Contains(path.Base(file), ".so.") || path.Base(path.Dir(file)) == "bin"
}

// Follow fetches the entries of the libraries that file needs. A file that has
// only been looked at, and not read, is followed only if its content came along.
func (f *Follower) Follow(ctx context.Context, file string, read bool) {
	names, searched := f.needs(ctx, file, read)
	dirs := f.searchPath(path.Dir(file), searched)
	var finding sync.WaitGroup
	for _, name := range names {
		if f.claim(name) {
			finding.Go(func() { f.find(ctx, dirs, name) })
		}
	}
	finding.Wait()
}

func (f *Follower) needs(ctx context.Context, file string, read bool) (names, searched []string) {
	defer f.turn()()
	node, err := view.Resolve(ctx, f.top, file)
	if err != nil || !node.Entry().IsFile() || !read && !node.Entry().Inline {
		return nil, nil
	}
	return needed.Libraries(&content{ctx: ctx, file: node})
}

func (f *Follower) find(ctx context.Context, dirs []string, name string) {
	defer f.turn()()
	for _, dir := range dirs {
		if _, err := view.Resolve(ctx, f.top, dir+"/"+name); err == nil {
			return
		}
	}
}

func (f *Follower) turn() (leave func()) {
	f.turns <- struct{}{}
	return func() { <-f.turns }
}

// searchPath returns where the loader will look through the cache, for a file
// in origin. That itself comes last, since LD_LIBRARY_PATH often has it.
func (f *Follower) searchPath(origin string, searched []string) (dirs []string) {
	expand := strings.NewReplacer("${ORIGIN}", origin, "$ORIGIN", origin)
	for _, dir := range searched {
		covered := slices.ContainsFunc(f.inPlace, func(p string) bool { return strings.HasPrefix(dir+"/", p+"/") })
		if expanded := expand.Replace(dir); covered || expanded != dir {
			dirs = append(dirs, expanded)
		}
	}
	return append(dirs, origin)
}

// claim reports whether name is new. The loader too loads each name once.
func (f *Follower) claim(name string) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.names[name] || len(f.names) == maxNames || name == "" || strings.Contains(name, "/") {
		return false
	}
	f.names[name] = true
	return true
}

// content is a file as an io.ReaderAt, which holds the block that it read last.
type content struct {
	ctx   context.Context
	file  view.Node
	start int64
	block []byte
}

func (c *content) ReadAt(p []byte, off int64) (n int, err error) {
	for size := c.file.Entry().Size; n < len(p); {
		at := off + int64(n)
		if at >= size {
			return n, io.EOF
		}
		if start := at - at%blockSize; c.block == nil || start != c.start {
			block := make([]byte, min(blockSize, size-start))
			if err := c.file.ReadAt(c.ctx, block, start); err != nil {
				return n, err
			}
			c.start, c.block = start, block
		}
		n += copy(p[n:], c.block[at-c.start:])
	}
	return n, nil
}
