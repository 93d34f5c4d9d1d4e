package storage

// Local reports whether name, which has no symlinks, is on a file system that only this machine mounts.
func (mounts Mounts) Local(name string) bool { return mounts.table.covering(name).class == local }

// LeavesStorage reports whether a relative symlink in dir that leads to a clean path ends among
// the machine's own files, which each rank must then get from its own. It costs shared storage nothing.
func (mounts Mounts) LeavesStorage(dir, to string, manyMachines bool) bool {
	table := mounts.table
	from := table.covering(dir)
	if manyMachines && from.class == shared && table.covering(to) != from {
		to = table.followLocalLinks(to)
		r := Reader{config: Config{ManyMachines: true}}
		if table.covering(to).class == local && len(r.waysOn(table, to)) == 0 {
			return true
		}
	}
	return table.covering(to).class == pseudo || table.system(to) && !table.system(dir)
}
