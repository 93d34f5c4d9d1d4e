package unpack

import (
	"cmp"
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
	// Tree is its path among the node's unpacked trees, and Dir is the saved directory.
	Tree, Dir string
	// Foreign are paths below Dir that FUSE must go on serving.
	Foreign []string
}

// These are in a node's directory of unpacked trees.
const (
	socketName = "socket"
	// memoryLink leads to a tmpfs that only the ranks' namespace has, and that goes with it.
	memoryLink = "memory"
)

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
	return use("unix", fmt.Sprintf("/proc/self/fd/%d/%s", d.Fd(), socketName))
}

// dial waits for Serve, since a snapshot can be wanted before the namespace is there.
func dial(dir job.Dir) (conn net.Conn, err error) {
	for end := time.Now().Add(time.Minute); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		if conn, err = atSocket(dir, net.Dial); err == nil {
			break
		}
	}
	return conn, err
}

// ask has Serve carry out r.
func ask(conn net.Conn, r request) error {
	if len(r.Foreign) > maxForeign {
		return fmt.Errorf("%d of its names would have to stay on FUSE", len(r.Foreign))
	}
	r.Foreign = job.Outermost(r.Foreign)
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
	top := dir.Unpacked()
	link, point := filepath.Join(top, memoryLink), filepath.Join(top, "tmpfs")
	_, _ = os.Remove(link), os.Remove(filepath.Join(top, socketName)) // of the node's last start, if any
	if err := cmp.Or(os.MkdirAll(point, 0o700), unix.Mount("treecache", point, "tmpfs", 0, "mode=700")); err != nil {
		return err
	}
	memory, err := os.Open(point)
	if err != nil {
		return err
	}
	defer memory.Close()
	if err := os.Symlink(fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), memory.Fd()), link); err != nil {
		return err
	}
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
		err = show(filepath.Join(dir.Unpacked(), r.Tree), dir.Mount()+r.Dir, r.Foreign)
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
