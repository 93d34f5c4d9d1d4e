package warm

import (
	"math"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/prefetch/readahead"
)

// Paging returns how to manage the page cache through h, in a job whose caches keep so many bytes.
// Ranks that come back for dropped pages must not use up their fetches. So no more than half
// of that is dropped, unless the job has just one node and a fetch to spare.
func (h *Helper) Paging(spec *job.Spec, keepable int64) readahead.Paging {
	if len(spec.Nodes) == 1 && spec.MaxFetches > 2 {
		keepable = math.MaxInt64
	}
	return readahead.Paging{Cache: h, MayDrop: keepable / 2}
}

// ReadAhead has a range of a file read into the page cache.
func (h *Helper) ReadAhead(path string, off, length int64) {
	h.give(order{readAhead, path, off, length})
}

// ReadOnceStarted is ReadAhead for a range that is not to be skipped because the helper has yet to start.
func (h *Helper) ReadOnceStarted(path string, off, length int64) {
	go func() {
		h.start()
		h.ReadAhead(path, off, length)
	}()
}

// Drop frees the pages of a range that are not mapped.
func (h *Helper) Drop(path string, off, length int64) { h.give(order{drop, path, off, length}) }
