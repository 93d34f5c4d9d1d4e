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

const remedy = "start the job again, and if the job itself writes there, name that very directory with --path"

func changed(name string) error {
	return refuse(unix.ESTALE, "%q was changed, moved or removed after the job started; "+
		"start the job again, or use this path without the cache", name)
}

// changedFile is changed for a file that is now as st says. With relinked, all that
// shows is a change in its hard links.
func changedFile(name string, st stat, relinked bool) error {
	reason := changed(name).Error()
	if relinked && st.Nlink > 0 {
		reason = fmt.Sprintf("%q most likely gained or lost a hard link after the job started, as when conda or uv "+
			"installs the same package elsewhere, and storage stamps that as it does a write; start the job again", name)
	}
	return refuse(unix.ESTALE, "%s", reason)
}

func missing(name string) error { return refuse(unix.ENOENT, "%q does not exist", name) }

func changedAround(name string) error {
	return refuse(unix.ESTALE, "%q changed after the job started, so what it held at the start is unknown; "+
		remedy, path.Dir(name))
}

func changedNames(dir string) error {
	return refuse(unix.ESTALE, "the names in %q changed after the job started; "+
		remedy, dir)
}

func denied(name string) error {
	return refuse(unix.EACCES, "storage denies the job's user access to %q; check its permissions and its directory's", name)
}

func notServed(name string, m *mount) error {
	what := "a pseudo file system"
	switch m.class {
	case unprovable:
		return refuse(unix.EIO, "%q is on %s storage at %q that %s, so the cache could serve outdated files; "+
			"use this path without the cache, or through another mount", name, m.fsType, m.point, m.Flaw)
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
