package workload

import (
	"errors"
	"io"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"kestrel.example/treecache/testbed/seeded"
)

// WriteTree writes the workload's tree to disk at top. It is not for Import.
func (s Spec) WriteTree(top string) error {
	tree, err := seeded.New(s.Tree)
	if err != nil {
		return err
	}
	for _, dir := range tree.Dirs {
		if err := os.MkdirAll(filepath.Join(top, dir), 0o755); err != nil {
			return err
		}
	}
	if s.Tree.View {
		if err := writeView(tree, top); err != nil {
			return err
		}
	}
	var group errgroup.Group
	group.SetLimit(8)
	for _, f := range tree.All() {
		group.Go(func() error {
			out, err := os.Create(filepath.Join(top, f.Path))
			if err != nil {
				return err
			}
			_, err = io.Copy(out, io.NewSectionReader(f, 0, f.Size))
			return errors.Join(err, out.Close())
		})
	}
	return group.Wait()
}

func writeView(tree *seeded.Tree, top string) (err error) {
	for _, dir := range tree.Dirs {
		err = errors.Join(err, os.MkdirAll(filepath.Join(top, seeded.ViewDir, dir), 0o755))
	}
	for _, f := range tree.All() {
		err = errors.Join(err, os.Symlink(f.Target(), filepath.Join(top, seeded.ViewDir, f.Path)))
	}
	return err
}
