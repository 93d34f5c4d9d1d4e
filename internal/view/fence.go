package view

import (
	"context"
	"errors"
	"fmt"
	"syscall"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
)

// Fenced returns items, but gives errors for storage that this machine has and the job's description lacks.
// At the points inside the job's storage, the job has only a bare mount point, which is not what ranks mean.
// Those outside it are served by any root that has them, so only a miss on the way to one is an error.
func Fenced(items Items, inside, outside []string) Items {
	if len(inside)+len(outside) == 0 {
		return items
	}
	return fenced{items, inside, outside}
}

type fenced struct {
	Items
	inside, outside []string
}

func undescribed(path string) error {
	return fmt.Errorf("the storage of %q was not mounted when and where the job was planned", path)
}

func (f fenced) check(path string) error {
	if job.WithinAny(path, f.inside) {
		return undescribed(path)
	}
	return nil
}

func (f fenced) Entry(ctx context.Context, path string) (item.Entry, error) {
	if err := f.check(path); err != nil {
		return item.Entry{}, err
	}
	entry, err := f.Items.Entry(ctx, path)
	if errors.Is(err, syscall.ENOENT) {
		for _, point := range f.outside {
			if job.Within(point, path) {
				return item.Entry{}, undescribed(point)
			}
		}
	}
	return entry, err
}

func (f fenced) Whole(ctx context.Context, key item.Key) (item.Answer, error) {
	if err := f.check(key.Path); err != nil {
		return item.Answer{}, err
	}
	return f.Items.Whole(ctx, key)
}
