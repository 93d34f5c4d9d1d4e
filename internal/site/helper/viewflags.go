package helper

import (
	"errors"
	"fmt"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/site/rpc"
)

// restrictions are the mount flags that forbid something, by their names in the mount table.
var restrictions = map[string]uint64{
	"ro": unix.MOUNT_ATTR_RDONLY, "nosuid": unix.MOUNT_ATTR_NOSUID, "nodev": unix.MOUNT_ATTR_NODEV,
	"noexec": unix.MOUNT_ATTR_NOEXEC, "nosymfollow": unix.MOUNT_ATTR_NOSYMFOLLOW,
}

func restrictionsOf(m *mountinfo.Info) (flags uint64) {
	for option := range strings.SplitSeq(m.Options, ",") {
		flags |= restrictions[option]
	}
	return flags
}

// WritableInView reports whether m lies under the prefix, and is not read-only.
func WritableInView(m *mountinfo.Info) bool {
	return job.Within(m.Mountpoint, rpc.Prefix) && restrictionsOf(m)&unix.MOUNT_ATTR_RDONLY == 0
}

// flags are those that every mount in the view must have.
func (v *view) flags() uint64 {
	if v.writable {
		return unix.MOUNT_ATTR_NOSUID | unix.MOUNT_ATTR_NODEV
	}
	return unix.MOUNT_ATTR_NOSUID | unix.MOUNT_ATTR_NODEV | unix.MOUNT_ATTR_RDONLY
}

// An original is a mount, by its path in the view and its peer group.
type original struct{ path, group string }

// originalsOf returns the restrictions of each.
func originalsOf(mounts []*mountinfo.Info) map[original]uint64 {
	originals := map[original]uint64{}
	for _, m := range mounts {
		originals[original{rpc.Prefix + m.Mountpoint, peerGroup(m, "shared:")}] = restrictionsOf(m)
	}
	return originals
}

// restrict gives each mount in the view those flags, and its original's. It is needed again and again,
// because the kernel repeats a mount with the flags that it has at first, and repeats no remount.
func (v *view) restrict(mounts []*mountinfo.Info) (failed error) {
	originals := originalsOf(mounts)
	var common uint64
	own := map[*mountinfo.Info]uint64{}
	for _, m := range mounts {
		if lacks := ^restrictionsOf(m); job.Within(m.Mountpoint, rpc.Prefix) {
			common |= lacks & v.flags()
			own[m] = lacks & originals[original{m.Mountpoint, peerGroup(m, "master:")}] &^ v.flags()
		}
	}
	for _, flag := range restrictions { // one by one, since a file that is open for writing prevents "ro"
		if common&flag == 0 {
			continue
		}
		if err := unix.MountSetattr(v.top, "", unix.AT_EMPTY_PATH|unix.AT_RECURSIVE, &unix.MountAttr{Attr_set: flag}); err != nil {
			for m := range own { // one mount that refuses it would keep it from all
				own[m] |= flag &^ restrictionsOf(m)
			}
		}
	}
	for m, flags := range own {
		if flags == 0 {
			continue
		}
		if err := v.changeOne(m, unix.MountAttr{Attr_set: flags}); err != nil {
			failed = errors.Join(failed, fmt.Errorf("give %q its flags, which takes no file open for writing there: %w", m.Mountpoint, err))
		}
	}
	return failed
}

// allowWrites lifts "ro" from each mount whose original lacks it, as an earlier configuration may have left it.
func (v *view) allowWrites(mounts []*mountinfo.Info) {
	originals := originalsOf(mounts)
	for _, m := range mounts {
		group := peerGroup(m, "master:")
		flags, found := originals[original{m.Mountpoint, group}]
		if !found { // a directory of the root file system
			flags, found = originals[original{rpc.Prefix + "/", group}]
		}
		if found && group != "" && job.Within(m.Mountpoint, rpc.Prefix) && restrictionsOf(m)&^flags&unix.MOUNT_ATTR_RDONLY != 0 {
			_ = v.changeOne(m, unix.MountAttr{Attr_clr: unix.MOUNT_ATTR_RDONLY}) // one that root cannot reach stays read-only
		}
	}
}

// changeOne is the only place where the view looks up a path on storage. It follows no symlink.
func (v *view) changeOne(m *mountinfo.Info, attr unix.MountAttr) error {
	how := unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_SYMLINKS}
	at, err := unix.Openat2(v.top, "."+strings.TrimPrefix(m.Mountpoint, rpc.Prefix), &how)
	if err != nil {
		return err
	}
	defer unix.Close(at)
	var s unix.Statx_t
	if err := unix.Statx(at, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, 0, &s); err != nil || s.Mnt_id != uint64(m.ID) {
		return err // nil if another mount hides it
	}
	return unix.MountSetattr(at, "", unix.AT_EMPTY_PATH, &attr)
}
