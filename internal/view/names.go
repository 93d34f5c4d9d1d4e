package view

import (
	"context"
	"path"
	"strings"
	"syscall"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
)

// A naming is a directory in job.NamesDir, where every name exists. See job.Renamed.
type naming struct {
	Node
	path string
}

func (n naming) Entry() item.Entry {
	return item.Entry{Ino: madeInode(n.path), Mode: syscall.S_IFDIR | 0o555, Nlink: 1}
}

func (naming) List(context.Context) (item.Listing, error) { return nil, nil }

func (n naming) Lookup(_ context.Context, name string) (Node, error) {
	file := path.Join(n.path, name)
	program, isLast := strings.CutSuffix(strings.TrimPrefix(n.path, job.NamesDir), job.NamesDir)
	if !isLast {
		return naming{n.Node, file}, nil
	}
	target := path.Join(strings.Repeat("../", strings.Count(n.path, "/")), program)
	return made{Node: n.Node, entry: item.Entry{Ino: madeInode(file), Mode: syscall.S_IFLNK | 0o777, Nlink: 1, Size: int64(len(target)), Target: target}}, nil
}
