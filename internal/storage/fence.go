package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"slices"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
	paths "kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/view"
)

// A Fence is the job's items on a machine that may have storage which the job's description lacks.
// Such storage is served or gives an error. It never looks missing or empty.
type Fence struct {
	view.Items
	// At the mount points inside the job's storage, the job has only a bare directory, which is not what ranks mean.
	inside []string
	// Those Outside its description are served, or refused, by any root that has them. Another root shows placeholders or bare directories there.
	Outside        []string
	own, described mountTable
}

// NewFence compares this machine's mounts with the planner's. encoded is the Pinned of the job's Config.
func NewFence(items view.Items, encoded []byte) Fence {
	table, _ := readMounts() // then none is known
	return decodePinned(encoded).fence(items, table)
}

func (d description) fence(items view.Items, table mountTable) Fence {
	f := Fence{Items: items, own: table, described: d.storage}
	for point, m := range d.apply(table, table) {
		if m.late {
			f.inside = append(f.inside, point)
		}
	}
	for point, m := range table {
		// Inside the job's storage, a mount that is refused or an automounter's is not taken for a late one.
		if m.isStorage() && point != "/" && !table.covering(path.Dir(point)).automounter() &&
			d.storage[point] == nil && (d.around(point) == nil || m.class == unprovable || m.automounted) {
			f.Outside = append(f.Outside, point)
		}
	}
	return f
}

func undescribed(name string) error {
	return fmt.Errorf("the storage of %q was not mounted when and where the job was planned", name)
}

// Entry gives an error in place of an answer that may hide this machine's storage.
func (f Fence) Entry(ctx context.Context, name string) (item.Entry, error) {
	if paths.WithinAny(name, f.inside) {
		return item.Entry{}, undescribed(name)
	}
	entry, err := f.Items.Entry(ctx, name)
	switch {
	case len(f.Outside) == 0:
	case errors.Is(err, unix.ENOENT):
		err = cmp.Or(f.checkWay(name), f.checkParts(ctx, path.Dir(name)), err)
	case slices.Contains(f.Outside, name) && (!f.own[name].automatic || f.own[name].automounted) && entry.Volume == f.own.covering(path.Dir(name)).volume(0):
		err = undescribed(name) // the root shows the directory that this machine's mount covers
	}
	return entry, err
}

// Whole adds the ways to this machine's storage to the listing of a placeholder.
func (f Fence) Whole(ctx context.Context, key item.Key) (item.Answer, error) {
	dir := key.Path
	if paths.WithinAny(dir, f.inside) || f.checkParts(ctx, dir) != nil {
		return item.Answer{}, undescribed(dir)
	}
	if len(f.Outside) == 0 || key.Kind != item.KindListing || f.own.covering(dir).class != local || f.rootServes(ctx, dir) {
		return f.Items.Whole(ctx, key)
	}
	names, err := item.ReadListing(dir, func(page item.Key) (item.Answer, error) { return f.Items.Whole(ctx, page) })
	if err != nil {
		return item.Answer{}, err
	}
	entries, err := os.ReadDir(dir)
	for _, e := range entries {
		way := item.Name{Name: e.Name(), Ino: 1, Type: unix.DT_LNK}
		if e.IsDir() {
			way.Type = unix.DT_DIR
		}
		if f.checkWay(path.Join(dir, way.Name)) != nil {
			names = append(names, way)
		}
	}
	return item.Dirents(names).Listing().Pages(true)[key.Index], err
}

// checkWay returns an error if name is on the way to storage that is Outside, or is a local symlink into it.
func (f Fence) checkWay(name string) error {
	end := f.own.followLocalLinks(name)
	for _, point := range f.Outside {
		if paths.Within(point, end) || end != name && paths.Within(end, point) {
			return undescribed(point)
		}
	}
	return nil
}

// checkParts returns an error if this machine has dir on storage, and the root has mounted only parts of that.
func (f Fence) checkParts(ctx context.Context, dir string) error {
	if paths.WithinAny(dir, f.Outside) && f.described.hasSharedBelow(dir) && !f.rootServes(ctx, dir) {
		return undescribed(dir)
	}
	return nil
}

// rootServes reports whether the root is known to show dir itself, and not a placeholder.
func (f Fence) rootServes(ctx context.Context, dir string) bool {
	entry, err := f.Items.Entry(ctx, dir)
	return err == nil && !isWaypoint(dir, entry)
}
