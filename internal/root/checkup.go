package root

// MountPoints returns where the shared storage that holds paths is mounted.
func (r *Root) MountPoints(paths []string) []string { return r.storage.MountPoints(paths) }

// CheckMount returns nil once the storage at point has answered. It hangs if the mount does.
func (r *Root) CheckMount(point string) error { return r.storage.CheckMount(point) }
