package image

import (
	"bytes"
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/image/format"
	"kestrel.example/treecache/internal/image/pack"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/view"
)

func noise(n int) []byte {
	b := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b)
	return b
}

// packed returns a snapshot of /sw, whose one file "f" is stored in a lane.
func packed(t testing.TB, content []byte, lane pack.Lane) []byte {
	out, err := os.Create(filepath.Join(t.TempDir(), "snap"))
	require.NoError(t, err)
	defer out.Close()
	w := pack.NewWriter(out, format.Compress)
	defer w.Close()
	f := format.Record{Name: "f", Entry: item.Entry{Mode: syscall.S_IFREG, Size: int64(len(content))}}
	for data := range slices.Chunk(content, item.ChunkSize) {
		f.Extents, err = w.Append(f.Extents, lane, pack.NewChunk(data))
		require.NoError(t, err)
	}
	top := format.Record{Entry: item.Entry{Mode: syscall.S_IFDIR}, Children: 1}
	require.NoError(t, w.Finish("/sw", time.Unix(1, 0), []format.Record{top, f}))
	b, err := os.ReadFile(out.Name())
	require.NoError(t, err)
	return b
}

// A liveFile is a snapshot's file in a live view. It notes what is asked of it.
type liveFile struct {
	view.Node
	data []byte
	// before, if set, runs ahead of each read and may fail it.
	before func(ctx context.Context) error

	mu         sync.Mutex // guards all below
	reads      map[int64]int
	prefetched int64 // the furthest offset
}

func (f *liveFile) Entry() item.Entry {
	return item.Entry{Mode: syscall.S_IFREG, Size: int64(len(f.data))}
}

func (f *liveFile) ReadAt(ctx context.Context, p []byte, off int64) error {
	if f.before != nil {
		if err := f.before(ctx); err != nil {
			return err
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.reads[off]++
	return plainSource{bytes.NewReader(f.data)}.ReadAt(ctx, p, off)
}

func (f *liveFile) Prefetch(off, length int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if off+length <= int64(len(f.data))-tables(f.data) {
		f.prefetched = max(f.prefetched, off+length)
	}
}

// tables returns the length of all that follows the frames.
func tables(snapshot []byte) int64 {
	h, _ := format.ParseHeader(snapshot[:min(len(snapshot), format.HeaderSize)], int64(len(snapshot)))
	return h.Size() - h.ManifestOffset()
}

// A liveTop is a directory in which "sw" is itself and every other name is one file.
type liveTop struct {
	view.Node
	file view.Node
}

func (liveTop) Entry() item.Entry { return item.Entry{Mode: syscall.S_IFDIR} }

func (d liveTop) Lookup(_ context.Context, name string) (view.Node, error) {
	if name == "sw" {
		return d, nil
	}
	return d.file, nil
}

func openBytes(ctx context.Context, data []byte) (*Snapshot, *liveFile, error) {
	live := &liveFile{data: data, reads: map[int64]int{}}
	s, err := OpenTree(ctx, liveTop{file: live}, "/snap")
	return s, live, err
}

// openOne returns the file of a snapshot from packed.
func openOne(t testing.TB, snapshot []byte) (view.Node, *liveFile) {
	s, live, err := openBytes(t.Context(), snapshot)
	require.NoError(t, err)
	f, err := s.Root().Lookup(t.Context(), "f")
	require.NoError(t, err)
	return f, live
}
