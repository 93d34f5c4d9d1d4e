package remember

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"kestrel.example/treecache/internal/image"
	"kestrel.example/treecache/internal/image/memory"
	"kestrel.example/treecache/internal/image/pack"
)

// Each segment costs every launch a few operations and every lookup a search. So once a memory
// has mostSegments, its next one takes in the smaller half of them.
const mostSegments = 16

// join copies segments into the draft, for as long as ctx lasts. It returns those that the draft makes needless.
func (s *Writer) join(ctx context.Context) (joined []string, _ error) {
	sizes := s.store.segments
	if len(sizes) < mostSegments {
		return nil, nil
	}
	smaller := func(a, b string) int { return cmp.Compare(sizes[a], sizes[b]) }
	for _, file := range slices.SortedFunc(maps.Keys(sizes), smaller)[:len(sizes)-mostSegments/2] {
		switch err := s.copySegment(ctx, file); {
		case ctx.Err() != nil, errors.Is(err, errFull):
			return joined, nil
		case err != nil && !errors.Is(err, errUnreadable): // a later launch fetches what that one had
			return nil, err
		}
		joined = append(joined, file)
	}
	return joined, nil
}

var errUnreadable = errors.New("the segment cannot be read")

func (s *Writer) copySegment(ctx context.Context, file string) error {
	var from *image.Snapshot
	if s.store.isEarlier(file) { // through the cache, which counts its fetches
		segment, err := memory.OpenSegment(ctx, s.live, file)
		if err != nil {
			return errUnreadable
		}
		from = segment.Snapshot
	} else {
		own, err := s.store.open(file)
		if err != nil {
			return errUnreadable
		}
		defer own.Close()
		if from, err = image.Read(own); err != nil {
			return errUnreadable
		}
	}
	for _, part := range from.Parts() {
		content := make([]byte, part.Length)
		if from.ReadStream(ctx, content, part.Start) != nil || ctx.Err() != nil {
			return errUnreadable
		}
		if err := s.draft.add(part.Key, part.Entry, pack.NewChunk(content)); err != nil {
			return err
		}
	}
	return nil
}
