package fuse

import (
	"context"
	"path"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/mount/ask"
	"kestrel.example/treecache/internal/mount/deadline"
	"kestrel.example/treecache/internal/view"
)

// target returns a symlink's target as ranks see it. An absolute link into
// shared storage gains the prefix, or ranks would follow it out of the cache.
// So does one that names a centre's prefix, which may have another view.
func (o Options) target(link item.Entry) string {
	if plain, found := job.CutSitePrefix(link.Target); found || link.Shared {
		inside, _ := climb("/", plain)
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
	if script, ok := r.Node.(view.Startable); ok { // which a new mount process has found for the kernel's symlink
		e = script.Starter.Entry()
	}
	if isPipe(e) { // see pipeFor
		e.Mode = unix.S_IFLNK | 0o777
	}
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

// withoutLateClimb returns a symlink in dir whose target climbs past the top only at its beginning, if at all. Where
// a step up follows a name, which may be another link's, nothing but the walk itself can tell how high it goes.
func (fs *fileSystem) withoutLateClimb(ctx context.Context, dir string, link view.Node) (view.Node, error) {
	e := link.Entry()
	dir = path.Join("/", strings.TrimPrefix(dir, job.ScriptsDir))
	from := dir
	if path.IsAbs(e.Target) {
		from = "/"
	}
	to, _ := climb(from, e.Target)
	last := strings.LastIndex(to+"/", "/../")
	if last < 0 || path.IsAbs(e.Target) && !e.Shared {
		return link, nil
	}
	end := last + len("/..")
	reached, pastTop, err := view.Climb(ctx, fs.inodes.get(fuse.FUSE_ROOT_ID).node, to[:end])
	switch {
	case err != nil && !item.IsRefusal(err):
		return nil, err
	case !pastTop: // and the kernel meets any refusal by itself
		return link, nil
	}
	return retargeted{link, strings.Repeat("../", strings.Count(dir, "/")) + ".." + strings.TrimSuffix(reached, "/") + to[end:], false}, nil
}

// redirected returns a symlink in dir as all callers must see it, given what it leads to.
func (fs *fileSystem) redirected(ctx context.Context, dir, name string, link view.Node) (view.Node, error) {
	if frozen, err := fs.frozenLink(ctx, path.Join(dir, name), link); frozen != nil || err != nil {
		return frozen, err
	}
	source, err := fs.leadsToSource(ctx, path.Join(dir, name))
	if source {
		link = onStorage(dir, link)
	}
	return link, err
}

// frozenLink returns a frozen symlink as it must be if it leads to a frozen file whose ordinary path is live, or else nil.
// It then leads to the prefix, whichever way the caller has come.
func (fs *fileSystem) frozenLink(ctx context.Context, link string, node view.Node) (view.Node, error) {
	if fs.IsFrozen == nil || !job.WithinAny(link, fs.InPlace) || !fs.IsFrozen(link) {
		return nil, nil
	}
	at, err := view.RealPath(ctx, fs.inodes.get(fuse.FUSE_ROOT_ID).node, link)
	switch {
	case err != nil && !item.IsRefusal(err):
		return nil, err
	case err != nil || !fs.IsFrozen(at) || job.WithinAny(at, fs.InPlace):
		return nil, nil
	}
	return retargeted{node, fs.Dir + at, false}, nil
}

// leadsToSource reports whether a symlink among an environment's packages leads to code that the user can change, and has not
// asked to have cached. Under the prefix that would be frozen, with all that it finds from __file__.
func (fs *fileSystem) leadsToSource(ctx context.Context, link string) (bool, error) {
	if !strings.Contains(link, "/site-packages/") || !job.WithinAny(link, fs.Environments) || job.WithinAny(link, fs.InPlace) {
		return false, nil
	}
	reached, at, err := view.Approach(ctx, fs.inodes.get(fuse.FUSE_ROOT_ID).node, link)
	e := reached.Entry()
	if err == nil && fs.IsFrozen != nil && fs.IsFrozen(at) {
		return false, nil
	}
	source := !job.WithinAny(at, fs.Named) && (e.UID == user || e.Mode&0o022 != 0 || e.Granted&unix.W_OK != 0)
	switch {
	case err == nil:
		return source, nil
	case !item.IsRefusal(err):
		return false, err
	case ask.Errno(err) != unix.ESTALE:
		return !job.WithinAny(at, fs.Named), nil // elsewhere storage may have it, or get it later
	case source && e.Mode&unix.S_ISVTX == 0: // it has changed, in a directory where the user could have done that
		return true, nil
	}
	return false, err
}

// onStorage returns a symlink in dir that leads to storage itself.
func onStorage(dir string, link view.Node) view.Node {
	target := link.Entry().Target
	if !path.IsAbs(target) {
		target, _ = climb(dir, target)
	}
	return retargeted{link, target, false}
}

// linkFor returns what a thread sees of the child that it looks up, and whether all see the same.
// In place a link must lead where it does on storage, which may be to output. By the prefix it must stay in the cache.
// Plain is the child as withoutLateClimb gives it.
func (fs *fileSystem) linkFor(w *deadline.Wait, child, plain view.Node) (seen view.Node, byAll bool, _ error) {
	if !child.Entry().IsSymlink() {
		return child, true, nil
	}
	dir := w.Inode.Path()
	prefixed, differs := fs.byPrefix(dir, plain)
	if !differs || !job.WithinAny(dir, fs.InPlace) {
		return prefixed, true, nil
	}
	switch came, err := fs.wayOf(w.Caller, w.Name, w.OwnLeft()); {
	case came == inPlace:
		return retargeted{child, child.Entry().Target, false}, false, nil
	case came == unknownWay && err == nil && !fs.mayShowElsewhere(w.Caller, dir):
		return byEitherWay(dir, prefixed), false, nil
	default:
		return prefixed, false, err
	}
}

// byEitherWay returns a symlink in dir, as byPrefix has given it, for a caller whose way is not known. It climbs just to the top,
// which the kernel takes to be the prefix or "/" by the mount that the caller has come through.
func byEitherWay(dir string, link view.Node) view.Node {
	e := link.Entry()
	if _, namesPrefix := job.CutSitePrefix(e.Target); namesPrefix || !e.Shared {
		return link
	}
	to, _ := climb("/", e.Target)
	return retargeted{link, strings.Repeat("../", strings.Count(strings.TrimSuffix(dir, "/"), "/")) + to[1:], false}
}
