package mount

import (
	"fmt"
	"os"
	"path"
	"strings"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/view"
)

// target returns a symlink's target as ranks see it. An absolute link into
// shared storage gains the prefix, or ranks would follow it out of the cache.
func (o Options) target(link item.Entry) string {
	if link.Shared {
		inside, _ := climb("/", link.Target)
		return o.Dir + inside
	}
	return link.Target
}

// climb takes the steps up with which a target begins, from dir. It returns the path that
// is left, and whether there were more of them than dir is deep.
func climb(dir, target string) (to string, pastTop bool) {
	for rest := target; rest != ""; {
		var step string
		switch step, rest, _ = strings.Cut(rest, "/"); step {
		case "..":
			dir, pastTop, target = path.Dir(dir), pastTop || dir == "/", rest
		case "", ".":
		default:
			rest = ""
		}
	}
	return strings.TrimSuffix(dir, "/") + "/" + strings.TrimPrefix(target, "/"), pastTop
}

// A retargeted link reads otherwise than its node does.
type retargeted struct {
	view.Node
	target string
	shared bool
}

func (r retargeted) Entry() item.Entry {
	e := r.Node.Entry()
	e.Target, e.Shared = r.target, r.shared
	return e
}

// byPrefix returns a symlink in dir as it must be to lead where it does on storage, and whether that differs. Under
// the prefix a relative one would climb out of the mount at its top, and would not reach the machine's own files.
func (o Options) byPrefix(dir string, link view.Node) (_ view.Node, differs bool) {
	e := link.Entry()
	if path.IsAbs(e.Target) || !strings.HasPrefix(path.Clean(e.Target), "..") {
		return link, e.Shared
	}
	dir = path.Join("/", strings.TrimPrefix(dir, job.ScriptsDir))
	to, pastTop := climb(dir, e.Target)
	if leaves := o.LeavesStorage != nil && o.LeavesStorage(dir, path.Clean(to)); leaves || pastTop {
		return retargeted{link, to, !leaves}, true
	}
	return link, false
}

// linkFor returns what a thread sees of a child of dir, and whether all see the same.
// In place a link must lead where it does on storage, which may be to output. But a
// process that is not in the ranks' namespace has only the prefix to stay in.
func (o Options) linkFor(thread uint32, dir *inode, child view.Node) (seen view.Node, byAll bool) {
	if !child.Entry().IsSymlink() {
		return child, true
	}
	prefixed, differs := o.byPrefix(dir.path(), child)
	if !differs || !job.WithinAny(dir.path(), o.InPlace) {
		return prefixed, true
	}
	ours, _ := os.Readlink("/proc/self/ns/mnt")
	if theirs, _ := os.Readlink(fmt.Sprintf("/proc/%d/ns/mnt", thread)); theirs == ours {
		return prefixed, false
	}
	return retargeted{child, child.Entry().Target, false}, false
}
