package root

import (
	"bytes"
	"context"
	"path"
	"slices"

	"kestrel.example/treecache/internal/item"
)

// An SQLite database begins with sqliteMark, and is made of pages of sqlitePage bytes or a multiple.
const sqliteMark, sqlitePage = "SQLite format 3\x00", 512

// testDatabaseLock gets the answer to a file's first lock, if it is an SQLite database that is preloaded or secured. No query
// goes without a lock, so its bytes alone would still need storage. The item first has the file's first size bytes.
func (w *walk) testDatabaseLock(ctx context.Context, first item.Key, size int64) error {
	if !w.required && !w.secures || size == 0 || size%sqlitePage != 0 || !w.root.isDatabase(first) {
		return nil
	}
	key := earlyLockOf(first.Path)
	w.underWay.Store(key, nil)
	defer w.underWay.Delete(key)
	return w.root.Cache.Await(ctx, key, w.urgency())
}

// earlyLockOf is the key of a test that no rank has asked for. A refusal binds nobody, since the writer may yet let go and leave the file as it was.
func earlyLockOf(file string) item.Key { return item.Key{Kind: item.KindLock, Path: file, Index: 1} }

// passedEarly reports whether key is that of a lock whose early test has found no writer.
func (r *Root) passedEarly(key item.Key) bool {
	if key.Kind != item.KindLock {
		return false
	}
	value, tested := r.Ledger.Get(r.id(earlyLockOf(key.Path)))
	answer, err := decodePublished(value)
	return tested && err == nil && answer.Errno == 0
}

// isDatabase goes by a file's name if another node has read its first bytes, which are not worth bringing here.
func (r *Root) isDatabase(first item.Key) bool {
	if answer, ok := r.Cache.Read(first); ok {
		return bytes.HasPrefix(answer.Body, []byte(sqliteMark))
	}
	return slices.Contains([]string{".db", ".sqlite", ".sqlite3"}, path.Ext(first.Path))
}
