package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"kestrel.example/treecache/internal/image"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/view"
)

// checkSavedInput refuses input that storage lacks, unless a snapshot has it.
func checkSavedInput(spec *job.Spec) error {
	for flag, paths := range map[string][]string{"--path": spec.Paths, "--preload": spec.Preloads} {
		for _, p := range paths {
			var err error
			if spec.Saved(p) {
				_, err = os.Stat(p)
			}
			for i, dir := range spec.SavedDirs {
				if errors.Is(err, fs.ErrNotExist) && job.Within(p, dir) {
					err = findInSnapshot(spec.Snapshots[i], "/"+strings.TrimPrefix(p, dir))
				}
			}
			if errors.Is(err, fs.ErrNotExist) {
				return fmt.Errorf("%s: %q: no such file or directory, on storage or in the snapshot", flag, p)
			} else if err != nil {
				return fmt.Errorf("%s: %w", flag, err)
			}
		}
	}
	return nil
}

func findInSnapshot(file, below string) error {
	snapshot, err := image.OpenFile(file)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	_, err = view.Resolve(context.Background(), snapshot.Root(), below)
	return err
}
