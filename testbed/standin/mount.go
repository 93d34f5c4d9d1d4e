package standin

import (
	"cmp"
	"fmt"
	"os"
	"strconv"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// MountOptions are a client's settings.
type MountOptions struct {
	// Name is what the client's operations are counted under. The default is the host's name.
	Name string
	// Compute makes the client compute seeded content itself, once the server has
	// charged for and counted the read, so that the server's link is not the limit.
	Compute bool
	// Copies does the same for real files. It maps a name at the top to a local directory
	// with the same content.
	Copies map[string]string
	// FailKilled answers a caller that has been killed with ENOTCONN, and not EINTR.
	// The kernel then drops the name that it was looking up, and all that is mounted below it.
	FailKilled bool
	// ForgetMisses has the kernel keep no miss, as NFS does with lookupcache=positive.
	ForgetMisses bool
}

// A Mounted is a client's mount.
type Mounted struct {
	dir    string
	server *fuse.Server
	remote *Remote
}

// Mount shows the server at addr on dir, read-only. Root's mount is open to all users.
//
// The mount is served by this process, which would deadlock if it mapped a file on
// it, or started a program that lives or has its working directory there. A child may.
func Mount(addr, dir string, o MountOptions) (*Mounted, error) {
	host, _ := os.Hostname()
	remote, err := Dial(addr, cmp.Or(o.Name, host))
	if err != nil {
		return nil, err
	}
	var capabilities uint64
	if remote.requestSize > MaxRead {
		capabilities = fuse.CAP_ASYNC_DIO
	}
	server, err := fuse.NewServer(newClient(remote, o), dir, &fuse.MountOptions{
		FsName: addr, Name: "standin", Options: []string{"ro"},
		DirectMount: true, DirectMountFlags: unix.MS_RDONLY | unix.MS_NOSUID | unix.MS_NODEV,
		AllowOther: os.Geteuid() == 0, MaxWrite: int(min(remote.requestSize, MaxRead)), MaxBackground: 256, ExtraCapabilities: capabilities,
		DisableXAttrs: true, DisableReadDirPlus: true, DisableSplice: true, EnableSymlinkCaching: true,
	})
	if err != nil {
		remote.Close()
		return nil, fmt.Errorf("cannot mount on %q: %w", dir, err)
	}
	m := &Mounted{dir, server, remote}
	go server.Serve()
	if err := server.WaitMount(); err != nil {
		m.Close()
		return nil, fmt.Errorf("cannot mount on %q: %w", dir, err)
	}
	widenReadahead(dir)
	return m, nil
}

// widenReadahead lets buffered reads reach MaxRead. Only root may; for others the
// kernel cuts them at 128 KiB.
func widenReadahead(dir string) {
	var st unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, dir, unix.AT_STATX_DONT_SYNC, 0, &st) == nil {
		setting := fmt.Sprintf("/sys/class/bdi/%d:%d/read_ahead_kb", st.Dev_major, st.Dev_minor)
		_ = os.WriteFile(setting, []byte(strconv.Itoa(MaxRead>>10)), 0)
	}
}

// Wait returns once the mount has gone.
func (m *Mounted) Wait() { m.server.Wait() }

// Close unmounts. Root's mount goes even if it is busy.
func (m *Mounted) Close() error {
	defer m.remote.Close()
	if os.Geteuid() == 0 {
		return unix.Unmount(m.dir, unix.MNT_DETACH|unix.MNT_FORCE)
	}
	return m.server.Unmount()
}
