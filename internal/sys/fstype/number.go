package fstype

import "golang.org/x/sys/unix"

// A Medium is what statfs tells of a file system. That is less than its name does: all FUSE has one number.
type Medium struct {
	// Remote is its name if machines share it, or else "".
	Remote string
	// InMemory says that it has no disk, and Pipes that it holds the pipes that have no name.
	InMemory, Pipes bool
	// Overlay is as in Traits.
	Overlay bool
	// PunchTakesRoom says that at a quota it frees only whole files.
	PunchTakesRoom bool
}

var media = map[int64]Medium{
	unix.TMPFS_MAGIC:           {InMemory: true},
	unix.RAMFS_MAGIC:           {InMemory: true},
	unix.BTRFS_SUPER_MAGIC:     {PunchTakesRoom: true},
	unix.PIPEFS_MAGIC:          {Pipes: true},
	unix.OVERLAYFS_SUPER_MAGIC: {Overlay: true},
	unix.NFS_SUPER_MAGIC:       {Remote: "NFS"},
	unix.CEPH_SUPER_MAGIC:      {Remote: "CephFS"},
	unix.FUSE_SUPER_MAGIC:      {Remote: "FUSE"},
	0x0BD00BD0:                 {Remote: "Lustre"},
	0x47504653:                 {Remote: "GPFS"},
	0x19830326:                 {Remote: "BeeGFS"},
}

// MediumOf returns the medium of the file system that gave fs.
func MediumOf(fs unix.Statfs_t) Medium { return media[fs.Type] }
