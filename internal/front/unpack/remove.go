package unpack

import (
	"os"
	"path/filepath"
	"runtime"

	"golang.org/x/sync/errgroup"
)

// Remove is os.RemoveAll for a directory that may hold unpacked trees. Those can
// have read-only directories, and gigabytes that take one core seconds to free.
func Remove(dir string) error {
	var workers errgroup.Group
	workers.SetLimit(min(runtime.NumCPU(), 16))
	var empty func(dir string)
	empty = func(dir string) {
		_ = os.Chmod(dir, 0o700) // RemoveAll reports what is left
		entries, _ := os.ReadDir(dir)
		for _, e := range entries {
			p := filepath.Join(dir, e.Name())
			if !e.IsDir() {
				_ = os.Remove(p)
			} else if !workers.TryGo(func() error { empty(p); return nil }) {
				empty(p)
			}
		}
	}
	if info, err := os.Lstat(dir); err == nil && info.IsDir() {
		empty(dir)
	}
	_ = workers.Wait()
	return os.RemoveAll(dir)
}
