package root

// MountPoints returns where the shared storage that holds paths is mounted.
func (r *Root) MountPoints(paths []string) []string { return r.storage.MountPoints(paths) }

// CheckMounts returns nil once the storage at each of points has answered. It
// hangs if a mount does.
func (r *Root) CheckMounts(points []string) error {
	for _, point := range points {
		if err := r.storage.CheckMount(point); err != nil {
			return err
		}
	}
	return nil
}
