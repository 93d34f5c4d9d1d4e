package mountns

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/root/storage"
	"kestrel.example/treecache/internal/supervisor/relay"
)

// layOut returns the orders of the relay that a node needs, which has no anchors if
// it needs none. It asks the cache, and never shared storage.
func layOut(local job.Local, mounts storage.Mounts) (relay.Orders, error) {
	spec := local.Spec
	o := relay.Orders{Steps: map[string]relay.Step{}, WorkDir: spec.WorkDir}
	for _, p := range slices.Concat(spec.InPlace, spec.Aliases) {
		if err := walk(local.Dir.Mount(), p, o.Steps); err != nil {
			return o, fmt.Errorf("find the way to %q: %w", p, err)
		}
	}
	var anchors []string
	for p := range o.Steps {
		if point, shared := mounts.Shared(p); shared {
			anchors = append(anchors, point)
		} else if slices.Contains(spec.InPlace, p) && !isDir(p) {
			anchors = append(anchors, filepath.Dir(p)) // only a saved snapshot has it
		}
	}
	o.Anchors = job.Outermost(slices.DeleteFunc(anchors, func(p string) bool { return p == "/" || job.WithinAny(p, spec.InPlace) }))
	for p, step := range o.Steps {
		if step.Attr.IsDir() && job.WithinAny(p, o.Anchors) && !job.WithinAny(p, spec.InPlace) {
			_, err := os.Lstat(filepath.Join(local.Dir.Mount(), p, relay.Landmark))
			step.NoLib = os.IsNotExist(err)
			o.Steps[p] = step
		}
	}
	return o, nil
}

func isDir(p string) bool {
	info, err := os.Lstat(p)
	return err == nil && info.IsDir()
}

// walk adds to steps each directory and symlink on the way to p, as prefix shows them.
func walk(prefix, p string, steps map[string]relay.Step) (err error) {
	const mostLinks = 40
	at, rest := "/", strings.Split(p, "/")
	for links := 0; len(rest) > 0; {
		next := filepath.Join(at, rest[0])
		rest = rest[1:]
		var step relay.Step
		if step.Attr, err = relay.Lstat(prefix + next); err != nil {
			return err
		}
		if step.Attr.IsSymlink() {
			if links++; links > mostLinks {
				return syscall.ELOOP
			}
			if step.Target, err = os.Readlink(prefix + next); err != nil {
				return err
			}
			step.Target = strings.TrimPrefix(step.Target, prefix)
			step.Attr.Size = uint64(len(step.Target))
			if rest = append(strings.Split(step.Target, "/"), rest...); filepath.IsAbs(step.Target) {
				at = "/"
			}
		} else {
			at = next
		}
		steps[next] = step
	}
	return nil
}
