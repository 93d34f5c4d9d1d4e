package view

import (
	"context"
	"syscall"

	"kestrel.example/treecache/internal/item"
)

// Bar returns a view that is root, but in which each read of the file at a real path fails for a reason.
func Bar(ctx context.Context, root Node, at, why string) (Node, error) {
	file, err := Resolve(ctx, root, at)
	if item.IsRefusal(err) { // and so nobody can read it
		return root, nil
	} else if err != nil {
		return nil, err
	}
	return Graft(ctx, root, at, barred{file, why})
}

type barred struct {
	Node
	why string
}

func (b barred) ReadAt(context.Context, []byte, int64) error {
	return &item.Refusal{Errno: syscall.EIO, Reason: b.why}
}
