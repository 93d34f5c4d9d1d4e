package image

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"strings"
	"syscall"

	"kestrel.example/treecache/internal/image/format"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/view"
)

// An unsaved node is part of a saved tree that was closed to the user who saved it. It comes from
// live storage, so that the job's own rights decide, but only while it is as it was at the save.
type unsaved struct {
	view.Node
	snapshot *Snapshot
	path     string
}

// LeavesOut reports whether name, which is in the saved directory, is or lies below what was closed to the saver.
func (s *Snapshot) LeavesOut(name string) bool {
	dir := 0
	for step := range strings.FieldsFuncSeq(strings.TrimPrefix(name, s.Dir()), func(r rune) bool { return r == '/' }) {
		child, found := s.manifest.Child(dir, step)
		if !found || s.manifest.Record(child).Denied != 0 {
			return found
		}
		dir = child
	}
	return false
}

// live returns what storage has for n, which was closed to the saver.
func (n *node) live(ctx context.Context) (view.Node, error) {
	s, name := n.snapshot, n.path()
	if s.live == nil {
		return nil, &item.Refusal{Errno: syscall.EACCES, Reason: fmt.Sprintf("%q was closed to the user who saved the snapshot", name)}
	}
	known := n // the nearest whose attributes were saved
	if n.record.Denied&format.DenyStat != 0 {
		known = n.parent
	}
	live, err := view.Resolve(ctx, s.live, known.path())
	switch {
	case errors.Is(err, syscall.ENOENT), errors.Is(err, syscall.ENOTDIR), err == nil && live.Entry().Ctime != known.record.Entry.Ctime:
		return nil, changedSinceSave(name)
	case err != nil:
		return nil, err
	case live.Entry().Copied:
		return nil, mayHaveChanged(name)
	case known != n:
		return unsaved{live, s, known.path()}.Lookup(ctx, n.record.Name)
	}
	return unsaved{live, s, name}, nil
}

// takeLiveRights gives n what an ACL on storage now grants the user. With only its saved
// mode the kernel would deny them, and they would never learn why it cannot be served.
func (n *node) takeLiveRights(ctx context.Context) error {
	if n.snapshot.live == nil {
		return nil
	}
	live, err := view.Resolve(ctx, n.snapshot.live, n.path())
	if err == nil {
		n.record.Entry.Granted = live.Entry().Granted
	} else if !item.IsRefusal(err) {
		return err
	}
	return nil
}

func changedSinceSave(name string) error {
	return &item.Refusal{Errno: syscall.ESTALE, Reason: fmt.Sprintf(
		"%q has changed since the snapshot was saved, and is not in it, as its saver could not read there; save it again", name)}
}

func newerThanSave(name string) error {
	return &item.Refusal{Errno: syscall.ESTALE, Reason: fmt.Sprintf("%q may have changed since the snapshot was saved, and is not in it, as its saver could not read there; "+
		"save it again, a day after that file's last change if the saver can write nowhere on that storage", name)}
}

func mayHaveChanged(name string) error {
	return &item.Refusal{Errno: syscall.ESTALE, Reason: fmt.Sprintf("%q is not in the snapshot, as its saver could not read there, "+
		"and its times cannot show that it is as it was then; save the tree yourself, or do without --snapshot", name)}
}

func (u unsaved) Entry() item.Entry { return u.snapshot.shown(u.Node.Entry()) }

// Lookup may pass on a miss, since the directory has not changed.
func (u unsaved) Lookup(ctx context.Context, name string) (view.Node, error) {
	live, err := u.Node.Lookup(ctx, name)
	if err != nil {
		return nil, err
	}
	child, h := unsaved{live, u.snapshot, path.Join(u.path, name)}, &u.snapshot.header
	switch e := live.Entry(); {
	case !e.Ctime.Before(cmp.Or(h.Clock, item.TimestampOf(h.Instant))):
		return nil, newerThanSave(child.path)
	case e.Copied:
		return nil, mayHaveChanged(child.path)
	}
	return child, nil
}
