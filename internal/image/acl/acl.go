// Package acl finds what POSIX and NFS 4 access control lists do to a file's mode, so
// that a snapshot is shared with nobody whom storage would refuse.
package acl

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
)

// A list is a file's ACL, of either kind or of none.
type list struct {
	posix item.ACL
	nfs4  []rule
}

func read(name string, get func(attribute string, value []byte) (int, error)) (l list, _ error) {
	for _, attribute := range []string{item.ACLAttribute, nfs4Attribute} {
		value := make([]byte, 512)
		n, err := get(attribute, value)
		if errors.Is(err, unix.ERANGE) {
			value = make([]byte, 64<<10) // the longest that there is
			n, err = get(attribute, value)
		}
		switch {
		case errors.Is(err, unix.ENODATA), errors.Is(err, unix.EOPNOTSUPP):
			continue
		case err != nil:
		case attribute == nfs4Attribute:
			l.nfs4, err = decodeNFS4(value[:n])
		default:
			l.posix = item.DecodeACL(value[:n])
		}
		if err != nil {
			err = &fs.PathError{Op: "read the ACL of", Path: name, Err: err}
		}
		return l, err
	}
	return l, nil
}

func readOpen(f *os.File) (list, error) {
	return read(f.Name(), func(attribute string, value []byte) (int, error) {
		return unix.Fgetxattr(int(f.Fd()), attribute, value)
	})
}

func readLinked(name, link string) (list, error) {
	return read(name, func(attribute string, value []byte) (int, error) { return unix.Getxattr(link, attribute, value) })
}

// Narrow returns mode less the rights of its group and of others that the file's ACL
// keeps from any of them. The file is called name, and is reached by link.
func Narrow(name, link string, mode uint32) (uint32, error) {
	l, err := readLinked(name, link)
	return l.narrow(mode), err
}

func (l list) narrow(mode uint32) uint32 {
	members, others := uint32(7), uint32(7)
	for _, r := range l.posix {
		switch r.Tag {
		case item.ACLUser, item.ACLGroup: // who may be in the file's group, or not
			members, others = members&uint32(r.Rights), others&uint32(r.Rights)
		case item.ACLOwningGroup:
			members &= uint32(r.Rights)
		}
	}
	if len(l.nfs4) > 0 {
		members, others = surelyAllowed(l.nfs4, group, everyone), surelyAllowed(l.nfs4, everyone)
	}
	return mode & (^uint32(0o77) | members<<3 | others)
}

// LetsRun reports whether the ACL of a file lets anyone run it by name. The file is as for Narrow.
func LetsRun(name, link string) (bool, error) {
	l, err := readLinked(name, link)
	for _, r := range l.posix {
		if (r.Tag == item.ACLUser || r.Tag == item.ACLGroup) && r.Rights&unix.X_OK != 0 {
			return true, nil
		}
	}
	return slices.ContainsFunc(l.nfs4, func(r rule) bool { return r.named() && r.Type == allow && r.Rights&execute != 0 }), err
}

// HasNames reports whether f's ACL names any user or group.
func HasNames(f *os.File) (bool, error) {
	l, err := readOpen(f)
	return l.hasNames(), err
}

func (l list) hasNames() bool { return len(l.posix) > 0 || slices.ContainsFunc(l.nfs4, rule.named) }

// CheckPrivate returns an error if storage lets anyone but the owner use f.
func CheckPrivate(f *os.File) error {
	info, err := f.Stat()
	if err != nil {
		return err
	}
	if info.Mode()&0o077 != 0 {
		return fmt.Errorf("storage gives the private %q the mode %04o", filepath.Clean(f.Name()), info.Mode().Perm())
	}
	l, err := readOpen(f) // the mode bounds a POSIX ACL, but need not one of NFS 4
	if slices.ContainsFunc(l.nfs4, rule.named) {
		return fmt.Errorf("the ACL of the private %q names other users", filepath.Clean(f.Name()))
	}
	return err
}

// DropNames takes all users and groups out of the ACL of f, which must have the mode 0600 and keeps it.
func DropNames(f *os.File) error {
	l, err := readOpen(f)
	switch {
	case err != nil || !l.hasNames():
		return err
	case len(l.posix) > 0:
		err = unix.Fremovexattr(int(f.Fd()), item.ACLAttribute)
	default:
		err = unix.Fsetxattr(int(f.Fd()), nfs4Attribute, encodeNFS4(slices.DeleteFunc(l.nfs4, rule.named)), 0)
	}
	if err != nil {
		return &fs.PathError{Op: "remove the ACL of", Path: f.Name(), Err: err}
	}
	return f.Chmod(0o600)
}
