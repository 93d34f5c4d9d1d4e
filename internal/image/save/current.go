package save

import (
	"cmp"
	"context"
	"slices"

	"kestrel.example/treecache/internal/image/format"
)

// isCurrent reports whether the previous snapshot is sound, and is just what saving nodes for readers would make.
// It reads no file that the snapshot has, and a save that must go on need not stat any again.
func (old *previous) isCurrent(ctx context.Context, src *source, readers audience, marks format.Marks, nodes, leaves []*node) (bool, error) {
	// What has changed below a closed directory is served only by a version that is newer than the change.
	closed := func(n *node) bool { return n.Entry.IsDir() && n.Denied != 0 || n.Denied&format.DenyStat != 0 }
	differs := func(n *node) bool {
		return closed(n) || n.hasEntry && !old.holds(n, readers) || n.parent != nil && n.previous == 0
	}
	if old == nil || old.Dir() != src.dir {
		return false, nil
	}

	// Stats wait for storage's operations, and this for its bandwidth, so they go side by side.
	checking, stopChecking := context.WithCancel(ctx)
	defer stopChecking()
	if slices.ContainsFunc(nodes, differs) {
		stopChecking()
	}
	damage := make(chan error, 1)
	go func() { damage <- old.CheckSums(checking) }()

	for n, err := range each(ctx, inTurns(leaves), func(n *node) (*node, error) { return n, old.restat(ctx, src, n) }) {
		if err != nil {
			return false, err
		}
		src.progress.Checked.Add(1)
		if differs(n) {
			stopChecking()
		}
	}
	was := old.Marks()
	marks = marksOf(nodes, marks)
	marks.Clock, marks.Newest, marks.Layout = was.Clock, was.Newest, cmp.Or(marks.Layout, was.Layout)
	if checking.Err() != nil || marks != was {
		return false, context.Cause(ctx)
	}
	select {
	case err := <-damage:
		return err == nil, nil
	case <-ctx.Done():
		return false, context.Cause(ctx)
	}
}

// inTurns returns those of leaves that the previous snapshot has, with many directories taking turns. Some clients
// validate only one name of a directory at a time. The largest begin first, so that none is left to end alone.
func inTurns(leaves []*node) (order []*node) {
	var dirs [][]*node
	places := map[*node]int{}
	for _, n := range leaves {
		if n.previous == 0 {
			continue
		}
		if _, known := places[n.parent]; !known {
			places[n.parent], dirs = len(dirs), append(dirs, nil)
		}
		dirs[places[n.parent]] = append(dirs[places[n.parent]], n)
	}
	slices.SortStableFunc(dirs, func(a, b []*node) int { return cmp.Compare(len(b), len(a)) })
	const atOnce = window / 2
	for begun := make([][]*node, 0, atOnce); len(begun)+len(dirs) > 0; {
		more := min(atOnce-len(begun), len(dirs))
		begun, dirs = append(begun, dirs[:more]...), dirs[more:]
		for i, rest := range begun {
			order, begun[i] = append(order, rest[0]), rest[1:]
		}
		begun = slices.DeleteFunc(begun, func(rest []*node) bool { return len(rest) == 0 })
	}
	return order
}

// restat fills in n's entry. If the previous save could not read the file, it finds out whether this one can.
func (old *previous) restat(ctx context.Context, src *source, n *node) error {
	_, err := src.stat(ctx, n, false)
	if err != nil || n.Denied != 0 || !n.Entry.IsFile() || n.Entry.Size == 0 || old.Manifest().Record(n.previous).Denied != format.DenyRead {
		return err
	}
	_, err = src.chunk(ctx, n, 0)
	return n.deny(format.DenyRead, err)
}

// holds reports whether n's previous record has all of its attributes, and is sure to have its content.
func (old *previous) holds(n *node, readers audience) bool {
	was, now := old.Manifest().Record(n.previous), n.Entry
	now.Copied, now.ByName, now.Withheld = false, false, 0 // which no record has
	if n.parent == nil {                                   // whose times move when storage's clock is read in it
		now.Mtime, now.Ctime = was.Entry.Mtime, was.Entry.Ctime
	}
	if readers.Mode != 0 {
		now.Granted = 0
	}
	return was.Entry == now && was.Denied == n.Denied && was.Children == len(n.children) && (!now.IsFile() || old.Holds(was, n.Entry))
}
