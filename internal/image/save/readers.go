package save

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/time/rate"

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
func (a audience) check(name string, mode, gid, rights uint32) error {
	who := "everyone"
	if a.Mode == versions.ForGroup {
		who = fmt.Sprint("group ", a.GID)
	}
	if a.lacks(mode, gid, rights) {
		return fmt.Errorf("%s could read the snapshot, but cannot read %q (mode %04o, group %d); open that with chmod, or move it away", who, name, mode&0o7777, gid)
	}
	mode, err := acl.Narrow(name, mode)
	if err == nil && a.lacks(mode, gid, rights) {
		return fmt.Errorf("%s could read the snapshot, but cannot read %q, whose ACL may keep some of them out; change that, or move it away", who, name)
	}
	return err
}

// checkAncestors checks the directories above dir. It skips those that are also above the snapshot,
// since whoever is stopped there cannot reach the snapshot either.
func (a audience) checkAncestors(dir, snapshot string) error {
	for dir = filepath.Dir(dir); a.Mode != 0 && !job.Within(snapshot, dir); dir = filepath.Dir(dir) {
		var st syscall.Stat_t
		if err := syscall.Stat(dir, &st); err != nil {
			return &os.PathError{Op: "stat", Path: dir, Err: err}
		}
		if err := a.check(dir, st.Mode, st.Gid, syscall.S_IXOTH); err != nil {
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
	budget := rate.NewLimiter(rate.Inf, 0)
	if src.limits.Ops > 0 {
		budget = rate.NewLimiter(rate.Limit(src.limits.Ops), opsToCheck)
	}
	for _, err := range each(ctx, nodes, func(n *node) (*node, error) {
		if err := budget.WaitN(ctx, opsToCheck); err != nil {
			return n, err
		}
		buf := <-src.buffers
		defer func() { src.buffers <- buf }()
		return n, a.checkNode(src, n)
	}) {
		if err != nil {
			return err
		}
	}
	return nil
}

// opsToCheck is what checkNode asks of storage: an ACL and a stat.
const opsToCheck = 2

func (a audience) checkNode(src *source, n *node) error {
	name, e, rights := n.path(), n.Entry, uint32(syscall.S_IROTH)
	n.Entry.Granted = 0 // those rights are the saver's alone
	if e.IsDir() {
		rights |= syscall.S_IXOTH
	}
	if n.Denied != 0 || !e.IsDir() && !e.IsFile() { // it has no content
		return nil
	}
	// The ACL is read by name and after the content, so it counts only if the file has not changed.
	var st syscall.Stat_t
	err := a.check(name, e.Mode, e.GID, rights)
	if err == nil {
		err = syscall.Lstat(name, &st)
	}
	sameStamp := st.Ctim.Sec == e.Ctime.Sec && st.Ctim.Nsec == int64(e.Ctime.Nsec)
	if errors.Is(err, fs.ErrNotExist) || err == nil && e.IsFile() && !sameStamp {
		return src.changed(name)
	}
	return err
}
