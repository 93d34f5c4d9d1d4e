package view

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"kestrel.example/treecache/internal/item"
)

// A small file's content comes with its entry, since ranks read nearly all that they
// look up. But du and ls -l read nothing. In a large tree they would fill the caches,
// and spend the fetches of files that a rank may need.

// mostUnread bounds what such a scan takes of storage, however large the caches are.
const mostUnread = 16 << 20

// unreadContent is how many bytes ranks have been given with entries and have not read.
type unreadContent struct {
	bytes atomic.Int64
	// limit is how many it takes to ask for attributes alone. If it is 0, nothing does.
	limit int64
}

func (u *unreadContent) tooMuch() bool { return u.limit > 0 && u.bytes.Load() > u.limit }

// read counts double, so that reading most files makes up for the rest.
func (u *unreadContent) read(bytes int) {
	if u.bytes.Add(-2*int64(bytes)) < 0 {
		u.bytes.Store(0)
	}
}

// OtherSourceKey is the key under which a context holds true if its reader has another source, and so waits for no item that is out of reach.
type OtherSourceKey struct{}

// BriefKey is the key under which a context holds true if its wait for an item may end after half of the deadline, with ErrLate.
type BriefKey struct{}

// ErrLate ends such a wait. The item is still on its way.
var ErrLate = errors.New("the item is late")

// AtHandKey is the key under which a context holds true if its read is to fail, and ask for nothing, unless this node has the item.
type AtHandKey struct{}

// getEntry sets n's attributes. A stat only spares the entry: whether and why a lookup fails is for the entry to say.
func (n *liveNode) getEntry(ctx context.Context) (err error) {
	t, brief := n.tree, context.WithValue(ctx, BriefKey{}, true)
	scans := t.unread.tooMuch() && t.listings.mayBeFile(n.parent, n.name, true)
	if scans {
		if n.entry, err = t.items.Entry(context.WithValue(ctx, AtHandKey{}, true), n.path()); err == nil || item.IsRefusal(err) {
			return err
		}
		// Names in a directory are validated against its entry, so no stat can stand for that.
		if n.entry, err = n.stat(brief); err == nil && !n.entry.IsDir() {
			n.statOnly = true
			return nil
		}
	}
	if !errors.Is(err, ErrLate) {
		n.entry, err = t.items.Entry(brief, n.path())
	}
	if errors.Is(err, ErrLate) {
		err = n.awaitEntryOrStat(ctx, scans || t.listings.mayBeFile(n.parent, n.name, false))
	}
	if n.entry.Inline && item.UrgencyOf(ctx) == item.Demand {
		t.unread.bytes.Add(n.entry.Size)
	}
	return err
}

func (n *liveNode) stat(ctx context.Context) (item.Entry, error) {
	answer, err := n.tree.items.Whole(ctx, item.StatOf(n.path()))
	if err != nil {
		return item.Entry{}, err
	}
	return answer.Entry()
}

// awaitEntryOrStat takes a file's attributes alone if they come before its entry. Its content may be offline, as on tape.
func (n *liveNode) awaitEntryOrStat(ctx context.Context, mayBeFile bool) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	var alone item.Entry
	var asking sync.WaitGroup
	if mayBeFile {
		asking.Go(func() {
			if alone, _ = n.stat(ctx); alone.IsFile() { // or else the entry says what is wrong
				cancel()
			}
		})
	}
	n.entry, err = n.tree.items.Entry(ctx, n.path())
	cancel()
	asking.Wait()
	if err != nil && !item.IsRefusal(err) && alone.IsFile() {
		n.entry, n.statOnly, err = alone, true, nil
	}
	return err
}

// isInline reports whether n's content is in its entry.
func (n *liveNode) isInline(ctx context.Context) (bool, error) {
	if !n.statOnly || n.entry.Size > item.ChunkSize {
		return n.entry.Inline, nil
	}
	entry, err := n.tree.items.Entry(ctx, n.path())
	return entry.Inline, err
}
