package storage

// Local reports whether name, which has no symlinks, is on a file system that only this machine mounts.
func (mounts Mounts) Local(name string) bool { return mounts.table.covering(name).class == local }
