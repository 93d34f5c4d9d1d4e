package storage

import (
	"context"
	"errors"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
)

// An NFS listing can bring every name's attributes, but nothing shows whether it has:
// the client or the server may leave any out, and a stat then gives what was cached
// before. That cannot happen to a name which the client did not have at all after the
// snapshot's instant. Whatever it has of that name later, storage gave since.

const (
	// A listing's attributes are worth asking for if so many names are wanted.
	fewestWanted = 4
	// hitsForAttributes is how many stats make Linux ask for the next page's attributes too.
	hitsForAttributes = 9
)

// ListingFor is Listing where the entries of wanted will be asked for, and their content
// is known. It may make their validations cheaper.
func (r *Reader) ListingFor(ctx context.Context, path string, dir item.Entry, wanted []string) (item.Listing, error) {
	names, err := r.list(ctx, &lister{path: path, dir: dir, wanted: wanted})
	return names.Listing(), err
}

// expect has the listing of h bring the attributes of the wanted names, if that will validate them.
func (l *lister) expect(h *handle) {
	if len(l.wanted) == 0 || !h.mount.listsAttributes {
		return
	}
	uncached := map[string]bool{}
	for _, name := range l.wanted {
		// NFS answers this from its cache only to say that it has no such name. One that
		// it has costs a call, and shows that it probably has the others too.
		if !errors.Is(forceLookup(h.fd, name), unix.ENOENT) {
			break
		}
		uncached[name] = true
	}
	h.uncached.Store(&uncached)
	if l.wanted = nil; len(uncached) >= fewestWanted {
		l.turnPage = func(h *handle) {
			for range hitsForAttributes {
				_ = unix.Fstatat(h.fd, l.names[0].Name, new(unix.Stat_t), unix.AT_SYMLINK_NOFOLLOW|unix.AT_NO_AUTOMOUNT)
			}
		}
	}
}

// wasUncached reports whether all that the client has of a name in h is from after
// the snapshot's instant.
func (h *handle) wasUncached(name string) bool {
	names := h.uncached.Load()
	return names != nil && (*names)[name]
}
