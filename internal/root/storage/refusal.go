package storage

import (
	"errors"
	"fmt"
	"path"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
)

func refuse(errno unix.Errno, format string, args ...any) error {
	return &item.Refusal{Errno: errno, Reason: fmt.Sprintf(format, args...)}
}

func changed(name string) error {
	return refuse(unix.ESTALE, "%q was changed, moved or removed after the job started; "+
		"start the job again, or use this path without the cache", name)
}

func changedAround(name string) error {
	return refuse(unix.ESTALE, "%q changed after the job started, so what it held at the start is unknown; "+
		"name it with --path, or write output to another directory", path.Dir(name))
}

func changedNames(dir string) error {
	return refuse(unix.ESTALE, "the names in %q changed after the job started; "+
		"name it with --path, or write output to another directory", dir)
}

func denied(name string) error {
	return refuse(unix.EACCES, "storage denies the job's user access to %q; check its permissions and its directory's", name)
}

func notServed(name string, m *mount) error {
	what := "a pseudo file system"
	switch m.class {
	case own:
		what = "a mount of the cache itself"
	case local:
		what = "a file system that only one machine has"
	}
	return refuse(unix.EACCES, "%q is on %s (%s at %q), not on shared storage; use this path without the cache",
		name, what, m.fsType, m.point)
}

func isDenial(err error) bool { return errors.Is(err, unix.EACCES) || errors.Is(err, unix.EPERM) }
func isGone(err error) bool   { return errors.Is(err, unix.ESTALE) || errors.Is(err, unix.ENOENT) }

// answer turns a refusal into the answer that carries it.
func answer(a item.Answer, err error) (item.Answer, error) {
	if refusal, ok := errors.AsType[*item.Refusal](err); ok {
		return refusal.Answer(), nil
	}
	if err != nil {
		return item.Answer{}, err
	}
	return a, nil
}
