package image

import (
	"context"

	"kestrel.example/treecache/internal/view"
)

// OpenInput is OpenTree for a data set, in a job whose caches can keep so many bytes. A node reads only its share, in
// any order. So frames are fetched as scattered reads of a large file are, and not each with the chunk around it.
//
// The chunk table takes 35 bytes a file on every link, and is needed only once frames have no fetch left, so it is left unread.
//
// Neither holds unless the caches have room to spare: scattered reads would then go to storage, and use up their fetches. See
// journal/many-small-files.md.
func OpenInput(ctx context.Context, root view.Node, file string, keepable int64) (*Snapshot, error) {
	s, err := Open(ctx, root, file)
	if err != nil {
		return nil, err
	}
	if s.scattered = true; s.header.Size() > keepable/2 {
		_, _ = s.ChunkIndex(ctx) // a read that needs it tries again
		return s, nil
	}
	if s.source, err = view.Resolve(ctx, root, file); err != nil {
		return nil, named(file, err)
	}
	return s, nil
}
