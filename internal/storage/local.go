package storage

import "golang.org/x/sys/unix"

// Local reports whether name, which has no symlinks, is on a file system that only this machine mounts.
func (mounts Mounts) Local(name string) bool { return mounts.table.covering(name).class == local }

// LeavesStorage reports whether a relative symlink in dir that leads to a clean path ends among
// the machine's own files, which each rank must then get from its own. It costs shared storage nothing.
func (mounts Mounts) LeavesStorage(dir, to string, manyMachines bool) bool {
	table := mounts.table
	from := table.covering(dir)
	if manyMachines && from.class == shared && table.covering(to) != from {
		to = table.followLocalLinks(to)
		if table.covering(to).class == local && !table.hasSharedBelow(to) {
			return true
		}
	}
	return table.covering(to).class == pseudo || table.system(to) && !table.system(dir)
}

// Withholds reports whether name, which has no symlinks, is one of this machine's own files that the job is
// not served, though its user can read it. It costs shared storage nothing.
func (mounts Mounts) Withholds(name string, manyMachines bool) bool {
	class := mounts.table.covering(name).class
	return class == own || (class == pseudo || class == local && manyMachines) && unix.Access(name, unix.R_OK) == nil
}
