package root

import (
	"context"

	"kestrel.example/treecache/internal/item"
)

// noReaders is what a fake lacks. Package sim has the tests of --readers, which need several nodes.
type noReaders interface {
	Reader(item.Key, uint32, func(int) bool) (int, bool)
	AskReader(int, []byte) ([]byte, error)
	SeesShards() bool
	MaySplit(string) bool
	ReadUnvalidated(context.Context, item.Key, item.Entry, []byte) (item.Answer, int, error)
	Allow(context.Context, int) error
}

func (*fake) Validate(context.Context, item.Key, item.Entry) (item.Answer, error) {
	return item.Answer{}, nil
}
