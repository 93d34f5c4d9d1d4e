package doctor

import (
	"errors"
	"fmt"
	"os"

	"kestrel.example/treecache/internal/mount/fuse"
	"kestrel.example/treecache/internal/supervisor/mountns"
	"kestrel.example/treecache/internal/sys/owned"
)

const chooseTmpDir = "choose a directory of each node's own, such as /tmp or /dev/shm, with --tmp-dir"

func checkFUSE(tmpDir string) Finding {
	const t = Topic("FUSE")
	device, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0)
	if err != nil {
		return t.Fail(err, "ask staff to load the fuse module and give /dev/fuse mode 0666; a container needs that device passed in")
	}
	device.Close()
	if err := owned.Guarded(tmpDir); errors.Is(err, owned.ErrForeign) {
		return t.Fail(err, chooseTmpDir)
	}
	dir, err := os.MkdirTemp(tmpDir, "treecache-doctor-")
	if err != nil {
		return t.Fail(fmt.Errorf("no place for a trial mount: %w", err), chooseTmpDir)
	}
	defer os.Remove(dir)
	switch err := fuse.Try(dir); {
	case errors.Is(err, fuse.ErrMountPoint):
		return t.Fail(err, chooseTmpDir)
	case errors.Is(err, fuse.ErrOldKernel):
		return t.Fail(err, "ask staff for a newer kernel")
	case errors.Is(err, os.ErrPermission):
		return t.Fail(err, "ask staff to let your jobs make FUSE mounts")
	case err != nil:
		return t.Fail(fmt.Sprintf("a trial mount failed: %q", err), "ask staff to install fuse3, with fusermount3 setuid root and allowed in jobs")
	}
	return t.OK("a trial mount worked")
}

func checkNamespaces() Finding {
	const t = Topic("user namespaces")
	if err := mountns.Check(); err != nil {
		return t.Warn(err, "ask staff for util-linux, user.max_user_namespaces above 0 and, on Ubuntu, "+
			"kernel.apparmor_restrict_unprivileged_userns at 0; until then only the prefix is cached")
	}
	return t.OK("--in-place can be used")
}
