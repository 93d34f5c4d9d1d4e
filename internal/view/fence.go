package view

import (
	"context"
	"fmt"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
)

// Fenced returns items, but for those at or below points, where this machine has storage that the
// job's description lacks. The job has only a bare mount point there, which is not what ranks mean.
func Fenced(items Items, points []string) Items {
	if len(points) == 0 {
		return items
	}
	return fenced{items, points}
}

type fenced struct {
	Items
	points []string
}

func (f fenced) check(path string) error {
	if job.WithinAny(path, f.points) {
		return fmt.Errorf("the storage of %q was not mounted when and where the job was planned", path)
	}
	return nil
}

func (f fenced) Entry(ctx context.Context, path string) (item.Entry, error) {
	if err := f.check(path); err != nil {
		return item.Entry{}, err
	}
	return f.Items.Entry(ctx, path)
}

func (f fenced) Whole(ctx context.Context, key item.Key) (item.Answer, error) {
	if err := f.check(key.Path); err != nil {
		return item.Answer{}, err
	}
	return f.Items.Whole(ctx, key)
}
