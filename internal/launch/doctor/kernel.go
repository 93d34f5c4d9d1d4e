package doctor

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/front/mount"
)

const chooseTmpDir = "choose a directory of each node's own, such as /tmp or /dev/shm, with --tmp-dir"

func checkFUSE(tmpDir string) Finding {
	const t = topic("FUSE")
	device, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0)
	if err != nil {
		return t.fail(err, "ask staff to load the fuse module and give /dev/fuse mode 0666; a container needs that device passed in")
	}
	device.Close()
	dir, err := os.MkdirTemp(tmpDir, "treecache-doctor-")
	if err != nil {
		return t.fail(fmt.Errorf("no place for a trial mount: %w", err), chooseTmpDir)
	}
	defer os.Remove(dir)
	switch err := mount.Try(dir); {
	case errors.Is(err, mount.ErrMountPoint):
		return t.fail(err, chooseTmpDir)
	case errors.Is(err, mount.ErrOldKernel):
		return t.fail(err, "ask staff for a newer kernel")
	case err != nil:
		return t.fail(fmt.Sprintf("a trial mount failed: %q", err), "ask staff to install fuse3, with fusermount3 setuid root and allowed in jobs")
	}
	return t.ok("a trial mount worked")
}

func checkNamespaces() Finding {
	const t = topic("user namespaces")
	const without = "; until then use the prefix, and not --in-place"
	// nsenter is needed too, so it serves as the trial's program. Go makes a mount on the way.
	trial := exec.Command("/usr/bin/nsenter", "--version")
	if _, err := exec.LookPath(trial.Path); err != nil {
		return t.warn(err, "ask staff to install util-linux"+without)
	}
	trial.SysProcAttr = &syscall.SysProcAttr{Unshareflags: unix.CLONE_NEWNS}
	if uid := os.Geteuid(); uid != 0 {
		trial.SysProcAttr.Cloneflags = unix.CLONE_NEWUSER
		trial.SysProcAttr.UidMappings = []syscall.SysProcIDMap{{ContainerID: uid, HostID: uid, Size: 1}}
	}
	if err := trial.Run(); err != nil {
		return t.warn(fmt.Errorf("a mount in a new namespace was refused: %w", err),
			"ask staff to set user.max_user_namespaces above 0 and, on Ubuntu, kernel.apparmor_restrict_unprivileged_userns to 0"+without)
	}
	return t.ok("--in-place can be used")
}
