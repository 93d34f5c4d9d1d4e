package storage

import (
	"fmt"
	"path/filepath"
)

// CheckServed returns why a root on this machine would serve nothing at or below
// the real path name, or nil if it would. It lets a job be refused before its ranks get errors.
func (mounts Mounts) CheckServed(name string, manyMachines bool) error {
	table := mounts.table
	r := Reader{config: Config{ManyMachines: manyMachines}}
	m := table.covering(name)
	switch {
	case r.serves(m) || m.class != unprovable && len(r.waysOn(table, name)) > 0:
		return nil
	case m.class == local:
		return fmt.Errorf("%q is on this machine's own %s file system at %q, but a job on several machines can cache only shared storage; "+
			"move it to a network file system such as NFS or Lustre or, if the other machines mount it from this one, start the job on one of them", name, m.fsType, m.point)
	}
	return notServed(name, m)
}

// CheckProvable returns an error if name, which is absolute and clean, is on storage that hides changes. It follows no symlink.
func (mounts Mounts) CheckProvable(name string) error {
	if m := mounts.table.covering(name); m.class == unprovable {
		return notServed(name, m)
	}
	return nil
}

// SharedDevices returns the mount point of each file system of shared storage.
func SharedDevices() map[uint64]string {
	table, _ := readMounts() // then none is known
	points := map[uint64]string{}
	for _, m := range table {
		if m.class == shared && !m.automounter() {
			points[m.device] = m.point
		}
	}
	return points
}

// Mounts is this machine's mount table.
type Mounts struct{ table mountTable }

// ReadMounts reads the table, which asks no file system.
func ReadMounts() (Mounts, error) {
	table, err := readMounts()
	return Mounts{table}, err
}

// Shared returns the outermost mount point of shared storage, or of an automounter,
// at or above name, which is absolute and clean. It is "/" only if there is no other.
func (mounts Mounts) Shared(name string) (point string, ok bool) {
	for ; ; name = filepath.Dir(name) {
		if at := mounts.table[name]; at != nil && at.isStorage() && (name != "/" || !ok) {
			point, ok = name, true
		}
		if name == "/" {
			return point, ok
		}
	}
}
