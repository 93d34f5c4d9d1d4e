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

// These are in a node's directory.
const (
	socketName = "unpack.socket"
	// Trees are in a tmpfs that only the ranks' namespace has, and that goes with it.
	// A symlink leads there from outside.
	pointName, linkName = "unpack.tmpfs", "unpacked"
)

// Files returns the files that Serve may leave in dir.
func Files(dir job.Dir) []string {
	return []string{in(dir, socketName), in(dir, pointName), in(dir, linkName)}
}

func in(dir job.Dir, name string) string { return filepath.Join(string(dir), name) }

// A request asks the process that keeps the ranks' namespace to show an unpacked
// tree in place of FUSE, or to show FUSE again.
type request struct {
	Show bool
	// Tree is its name in the tmpfs, and Dir is the saved directory.
	Tree, Dir string
	// Except are paths below Dir that stay as they are.
	Except []string
}

// maxExceptions bounds the mounts for one request.
const maxExceptions = 4096

// atSocket calls use with the address of dir's socket, which is short however long dir is.
func atSocket[T any](dir job.Dir, use func(network, address string) (T, error)) (none T, err error) {
	d, err := os.Open(string(dir))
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
	if len(r.Except) > maxExceptions {
		return fmt.Errorf("%d of its names would need mounts of their own", len(r.Except))
	}
	r.Except = job.Outermost(r.Except)
	var complaint string
	if err := cmp.Or(gob.NewEncoder(conn).Encode(r), gob.NewDecoder(conn).Decode(&complaint)); err != nil || complaint == "" {
		return err
	}
	return errors.New(complaint)
}

// Serve shows the trees that the front of the node in dir unpacks. It must run with
// the right to mount in the ranks' namespace, where the node's mount must be shared
// with the binds that are made from it. It returns only if it cannot go on.
func Serve(dir job.Dir) error {
	point := in(dir, pointName)
	if err := cmp.Or(os.Mkdir(point, 0o700), unix.Mount("treecache", point, "tmpfs", 0, "mode=700")); err != nil {
		return err
	}
	memory, err := os.Open(point)
	if err != nil {
		return err
	}
	defer memory.Close()
	if err := os.Symlink(fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), memory.Fd()), in(dir, linkName)); err != nil {
		return err
	}
	l, err := atSocket(dir, net.Listen)
	for err == nil {
		var conn net.Conn
		if conn, err = l.Accept(); err == nil {
			go answer(dir, conn)
		}
	}
	return err
}

func answer(dir job.Dir, conn net.Conn) {
	defer conn.Close()
	for r := (request{}); gob.NewDecoder(conn).Decode(&r) == nil; r = (request{}) {
		var complaint string
		if err := r.carryOut(filepath.Join(in(dir, pointName), r.Tree), dir.Mount()+r.Dir); err != nil {
			complaint = err.Error()
		}
		_ = gob.NewEncoder(conn).Encode(complaint) // the front may have ended
	}
}

func (r request) carryOut(tree, served string) error {
	// What is shown is put together aside, so that ranks see all of it at once.
	if err := bind(tree, tree, "."); err != nil {
		return err
	}
	defer unix.Unmount(tree, unix.MNT_DETACH) //nolint:errcheck // it would only be a spare
	if err := unix.Mount("", tree, "", unix.MS_REMOUNT|unix.MS_BIND|unix.MS_RDONLY|unix.MS_NOSUID|unix.MS_NODEV, ""); err != nil {
		return fmt.Errorf("make it read-only: %w", err)
	}
	if !r.Show {
		if err := unix.Unmount(served, unix.MNT_DETACH); err != nil {
			return err
		}
		_ = bind(tree, served, r.Except...) // FUSE has the same bytes
		return nil
	}
	if err := bind(served, tree, r.Except...); err != nil {
		return err
	}
	return bind(tree, served, ".")
}

// bind mounts each of some paths below from on the same path below to.
func bind(from, to string, paths ...string) error {
	for _, p := range paths {
		if err := unix.Mount(filepath.Join(from, p), filepath.Join(to, p), "", unix.MS_BIND|unix.MS_REC, ""); err != nil {
			return fmt.Errorf("mount over %q: %w", filepath.Join(to, p), err)
		}
	}
	return nil
}
