package root

import (
	"context"

	"kestrel.example/treecache/internal/item"
)

// An importTree is the snapshot as an imports.Tree. The follower is nearly always
// right, so what it fetches counts as used, and goes to the other nodes at once.
type importTree struct{ *Root }

func (t importTree) ahead(ctx context.Context, key item.Key) (item.Answer, error) {
	if t.council.Fetches(key.ID()) > 0 {
		return t.through(item.Guess)(ctx, key) // which never fetches again
	}
	return t.through(item.Ahead)(ctx, key)
}

func (t importTree) List(dir string) item.Listing {
	d, err := t.directory(t.ctx, t.ahead, dir)
	if err != nil {
		return nil
	}
	return d.names
}

func (t importTree) Read(file string) []byte {
	answer, _ := t.ahead(t.ctx, item.EntryOf(file)) // whoever demands it will hear of any failure
	return answer.Body
}
