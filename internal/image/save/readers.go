package save

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"kestrel.example/treecache/internal/image/acl"
	"kestrel.example/treecache/internal/image/versions"
	"kestrel.example/treecache/internal/job"
)

// An audience is who else may read a snapshot's file. They can read all that it holds, so
// it must hold nothing that storage would deny them.
type audience versions.Readers

// lacks reports whether anyone in the audience lacks one of rights, such as S_IROTH, to a
// file with that mode and group.
func (a audience) lacks(mode, gid, rights uint32) bool {
	members, others := mode>>3&rights == rights, mode&rights == rights
	return !members || !others && (a.Mode == versions.ForEveryone || gid != a.GID)
}

// check returns an error if anyone in the audience lacks rights to name, by its mode or its ACL.
// The link is from storage.Reader.Inspect.
func (a audience) check(name, link string, mode, gid, rights uint32) error {
	who := "everyone"
	if a.Mode == versions.ForGroup {
		who = fmt.Sprint("group ", a.GID)
	}
	if a.lacks(mode, gid, rights) {
		return fmt.Errorf("%s could read the snapshot, but cannot read %q (mode %04o, group %d); open that with chmod, or move it away", who, name, mode&0o7777, gid)
	}
	mode, err := acl.Narrow(name, link, mode)
	if err == nil && a.lacks(mode, gid, rights) {
		return fmt.Errorf("%s could read the snapshot, but cannot read %q, whose ACL may keep some of them out; change that, or move it away", who, name)
	}
	return err
}

// checkAncestors checks the directories above dir. It skips those that are also above the snapshot,
// since whoever is stopped there cannot reach the snapshot either.
func (a audience) checkAncestors(ctx context.Context, src *source, snapshot string) error {
	for dir := filepath.Dir(src.dir); a.Mode != 0 && !job.Within(snapshot, dir); dir = filepath.Dir(dir) {
		e, err := src.pin(ctx, dir)
		if err != nil {
			return err
		}
		err = src.inspect(ctx, dir, e, func(link string) error {
			var st syscall.Stat_t // e may be a placeholder
			if err := syscall.Stat(link, &st); err != nil {
				return &os.PathError{Op: "stat", Path: dir, Err: err}
			}
			return a.check(dir, link, st.Mode, st.Gid, syscall.S_IXOTH)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// checkNodes checks nodes of src, which have their entries.
func (a audience) checkNodes(ctx context.Context, src *source, nodes []*node) error {
	if a.Mode == 0 {
		return nil
	}
	for _, err := range each(ctx, nodes, func(n *node) (*node, error) { return n, a.checkNode(ctx, src, n) }) {
		if err != nil {
			return err
		}
	}
	return nil
}

func (a audience) checkNode(ctx context.Context, src *source, n *node) error {
	name, e, rights := n.path(), n.Entry, uint32(syscall.S_IROTH)
	n.Entry.Granted = 0 // those rights are the saver's alone
	if e.IsDir() {
		rights |= syscall.S_IXOTH
	}
	if n.Denied != 0 || !e.IsDir() && !e.IsFile() { // it has no content
		return nil
	}
	return src.inspect(ctx, name, e, func(link string) error {
		if err := a.check(name, link, e.Mode, e.GID, rights); err != nil || e.Mode&0o111 == 0 || !a.lacks(e.Mode, e.GID, syscall.S_IXOTH) {
			return err
		}
		// A snapshot keeps no ACL, and a search of PATH passes over a program that may not be run.
		runs, err := acl.LetsRun(name, link)
		if runs {
			return fmt.Errorf("an ACL lets some users run %q, which a shared snapshot cannot keep; open that with chmod +x, or move it away", name)
		}
		return err
	})
}
