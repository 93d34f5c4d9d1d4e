package unpack

import (
	"cmp"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/job"
)

const socketName = "unpack.socket"

// Only the namespace process can mount a tmpfs, and only the front can read snapshots.
// So a front that has chosen any listens on a socket. The namespace process sends it a
// path to an empty tmpfs, and waits for an answer.
type answer struct {
	// Trees has the name in the tmpfs of each saved directory that was unpacked.
	Trees map[string]string
	Err   string
}

// serve answers one call of Show, in the background.
func serve(dir job.Dir, fill func(tmpfs string) (map[string]string, error)) error {
	l, err := job.ListenIn(dir.Entrance(), socketName)
	if err != nil {
		return fmt.Errorf("offer snapshots for unpacking: %w", err)
	}
	go func() {
		defer l.Close()
		conn, err := l.Accept()
		if err != nil {
			return
		}
		defer conn.Close()
		var tmpfs string
		var a answer
		if err = gob.NewDecoder(conn).Decode(&tmpfs); err == nil {
			a.Trees, err = fill(tmpfs)
		}
		if err != nil {
			a.Err = err.Error()
		}
		_ = gob.NewEncoder(conn).Encode(a) // Show reports a missing answer
	}()
	return nil
}

// Show has the front of the node in dir unpack the snapshots that it has chosen, and mounts
// each over its directory below the prefix. It returns those directories. It must run with
// the right to mount in the ranks' namespace, with which the trees' memory is freed.
func Show(dir job.Dir) (shown []string, err error) {
	conn, err := job.DialIn(dir.Entrance(), socketName)
	if errors.Is(err, unix.ENOENT) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("ask for the snapshots to be unpacked: %w", err)
	}
	defer conn.Close()
	const flags = unix.MS_NOSUID | unix.MS_NODEV
	tmpfs := filepath.Join(dir.Entrance(), "unpacked")
	if err := cmp.Or(os.Mkdir(tmpfs, 0o700), unix.Mount("treecache", tmpfs, "tmpfs", flags, "mode=700,size=100%")); err != nil {
		return nil, fmt.Errorf("mount a tmpfs to unpack in: %w", err)
	}
	var a answer
	if err := cmp.Or(gob.NewEncoder(conn).Encode(fmt.Sprint("/proc/", os.Getpid(), "/root", tmpfs)), gob.NewDecoder(conn).Decode(&a)); err != nil {
		return nil, fmt.Errorf("wait for the snapshots to be unpacked: %w", err)
	} else if a.Err != "" {
		return nil, errors.New(a.Err)
	}
	err = unix.Mount("", tmpfs, "", unix.MS_REMOUNT|unix.MS_RDONLY|flags, "")
	for saved, name := range a.Trees {
		err = cmp.Or(err, unix.Mount(filepath.Join(tmpfs, name), dir.Mount()+saved, "", unix.MS_BIND, ""))
		shown = append(shown, saved)
	}
	if err != nil {
		return nil, fmt.Errorf("show the unpacked trees: %w", err)
	}
	return shown, nil
}
