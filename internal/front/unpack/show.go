package unpack

import (
	"encoding/gob"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/job"
)

// A request asks the process that keeps the ranks' namespace to show an unpacked tree.
type request struct {
	// Name is the tree's in the node's directory of them, and Dir is the saved directory.
	Name, Dir string
	// Foreign are paths below Dir that FUSE must go on serving.
	Foreign []string
}

// maxForeign bounds the mounts for one tree.
const maxForeign = 4096

// atSocket calls use with the address of dir's socket, which is short however long dir is.
func atSocket[T any](dir job.Dir, use func(network, address string) (T, error)) (none T, err error) {
	if err := os.MkdirAll(dir.Unpacked(), 0o700); err != nil {
		return none, err
	}
	d, err := os.Open(dir.Unpacked())
	if err != nil {
		return none, err
	}
	defer d.Close()
	return use("unix", fmt.Sprintf("/proc/self/fd/%d/socket", d.Fd()))
}

// ask has Serve carry out r.
func ask(dir job.Dir, r request) error {
	if len(r.Foreign) > maxForeign {
		return fmt.Errorf("%d of its names would have to stay on FUSE", len(r.Foreign))
	}
	r.Foreign = job.Outermost(r.Foreign)
	conn, err := atSocket(dir, net.Dial)
	for end := time.Now().Add(10 * time.Second); err != nil && time.Now().Before(end); conn, err = atSocket(dir, net.Dial) {
		time.Sleep(10 * time.Millisecond) // a small tree can be there before the namespace
	}
	if err != nil {
		return err
	}
	defer conn.Close()
	var complaint string
	if err := errors.Join(gob.NewEncoder(conn).Encode(r), gob.NewDecoder(conn).Decode(&complaint)); err != nil || complaint == "" {
		return err
	}
	return errors.New(complaint)
}

// Serve shows the trees that the front of the node in dir unpacks. It must run with
// the right to mount in the ranks' namespace, where the node's mount must be shared
// with the binds that are made from it. It returns only if it cannot go on.
func Serve(dir job.Dir) error {
	_ = os.Remove(filepath.Join(dir.Unpacked(), "socket")) // of the node's last start, if any
	l, err := atSocket(dir, net.Listen)
	for err == nil {
		var conn net.Conn
		if conn, err = l.Accept(); err == nil {
			answer(dir, conn)
		}
	}
	return err
}

func answer(dir job.Dir, conn net.Conn) {
	defer conn.Close()
	var r request
	err := gob.NewDecoder(conn).Decode(&r)
	if err == nil {
		err = show(filepath.Join(dir.Unpacked(), r.Name), dir.Mount()+r.Dir, r.Foreign)
	}
	var complaint string
	if err != nil {
		complaint = err.Error()
	}
	_ = gob.NewEncoder(conn).Encode(complaint) // the front may have ended
}

// show mounts tree over served, read-only. It is put together aside, so that ranks see all of it at once.
func show(tree, served string, foreign []string) error {
	if err := bind(tree, tree); err != nil {
		return err
	}
	defer unix.Unmount(tree, unix.MNT_DETACH) //nolint:errcheck // it would only be a spare
	// In a user namespace this fails on a file system that forbids programs, as it should.
	if err := unix.Mount("", tree, "", unix.MS_REMOUNT|unix.MS_BIND|unix.MS_RDONLY|unix.MS_NOSUID|unix.MS_NODEV, ""); err != nil {
		return fmt.Errorf("make it read-only: %w", err)
	}
	for _, p := range foreign {
		if err := bind(filepath.Join(served, p), filepath.Join(tree, p)); err != nil {
			return err
		}
	}
	return bind(tree, served)
}

func bind(from, to string) error {
	if err := unix.Mount(from, to, "", unix.MS_BIND|unix.MS_REC, ""); err != nil {
		return fmt.Errorf("mount over %q: %w", to, err)
	}
	return nil
}
