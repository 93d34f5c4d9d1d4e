package image

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"kestrel.example/treecache/internal/image/format"
	"kestrel.example/treecache/internal/item"
)

// Manifest returns the snapshot's frames and tree.
func (s *Snapshot) Manifest() *format.Manifest { return s.manifest }

// Stored returns frame i still compressed, but checked.
func (s *Snapshot) Stored(ctx context.Context, i int) ([]byte, error) {
	f := s.manifest.Frame(i)
	stored := make([]byte, f.Stored)
	if err := s.source.ReadAt(ctx, stored, f.Offset); err != nil {
		return nil, s.failure(f, err)
	}
	if err := f.Check(stored); err != nil {
		return nil, s.failure(f, err)
	}
	return stored, nil
}

// Verify reads all content, and checks each chunk against its address.
func (s *Snapshot) Verify(ctx context.Context) error {
	chunks, err := s.Chunks(ctx)
	if err != nil {
		return err
	}
	if err := s.verifyPadding(ctx); err != nil {
		return named(s.file, err)
	}
	contents := sync.Pool{New: func() any { return new([item.ChunkSize]byte) }}
	checks, failed := errgroup.WithContext(ctx)
	checks.SetLimit(runtime.GOMAXPROCS(0))
	var end int64
	for _, c := range chunks {
		if failed.Err() != nil {
			break
		}
		start := end
		end += int64(c.Length)
		checks.Go(func() error {
			buf := contents.Get().(*[item.ChunkSize]byte)
			defer contents.Put(buf)
			if err := s.ReadStream(ctx, buf[:c.Length], start); err != nil {
				return err
			}
			if format.AddressOf(buf[:c.Length]) != c.Address {
				return named(s.file, fmt.Errorf("%w: a chunk does not match its address", format.ErrDamaged))
			}
			return nil
		})
	}
	return cmp.Or(checks.Wait(), context.Cause(ctx))
}

// CheckSums finds any damage since the save. It costs far less than Verify, since it decodes nothing.
func (s *Snapshot) CheckSums(ctx context.Context) error {
	for i := range s.manifest.Frames() {
		if _, err := s.Stored(ctx, i); err != nil {
			return err
		}
	}
	return s.verifyPadding(ctx)
}

func (s *Snapshot) verifyPadding(ctx context.Context) error {
	padding := make([]byte, format.HeaderOffset-format.HeaderSize)
	if err := s.source.ReadAt(ctx, padding, format.HeaderSize); err != nil {
		return err
	}
	if bytes.Count(padding, []byte{0}) != len(padding) {
		return fmt.Errorf("%w: its padding is not all zeros", format.ErrDamaged)
	}
	return nil
}
