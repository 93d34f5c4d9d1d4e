// Package fstype holds all that is known of each type of file system. Other packages ask it
// for a trait, and never compare a type's name or number. See journal/file-system-table.md.
package fstype

import "strings"

// A Class says who can see a file system.
type Class uint8

// The classes, by who sees the files.
const (
	Shared     Class = iota // every machine
	Local                   // this machine
	Pseudo                  // a window on this kernel
	Own                     // a treecache mount; reading it could wait on ourselves
	Unprovable              // every machine, but its client hides changes
)

// Traits are what holds for every mount of a type. The zero value is that of an unknown type,
// which is taken for shared storage, since centres run many.
type Traits struct {
	Class Class
	// FUSE says that a process serves it. A read may stop anywhere, and a file of unknown length has a size of 0.
	FUSE bool
	// NFS says that a listing brings attributes, and that a stat of a directory renews its names.
	NFS bool
	// Automounter says that its names are triggers, which mount storage.
	Automounter bool
	// Namespaces says that each of its files keeps a namespace alive.
	Namespaces bool
	// Submounts says that its client mounts a server's volumes as it comes to them.
	Submounts bool
	// GoesByPaths says that its server may know a file only by its path, so that a
	// descriptor of a directory leads into whatever has taken its place.
	GoesByPaths bool
	// Overlay says that it shows other file systems' pages and stamps.
	Overlay bool
	// ListsOtherInodes says that some inode numbers in its listings are not stat's.
	ListsOtherInodes bool
	// Renumbers says that a file, which never changes, gets a new number once the kernel has forgotten it.
	Renumbers bool
	// NFS4ACLs says that its ACLs are not POSIX's.
	NFS4ACLs bool

	// WritersStamp says that it has no clock: each machine stamps what it writes.
	WritersStamp bool
	// WholeSeconds says that it stamps no fractions of a second.
	WholeSeconds bool
	// CopiedStamps says that its change times are copies, which whoever makes an image or writes a file can put back.
	CopiedStamps bool
	// StampsFirstStore says that a file is stamped before the first store through any new mapping of it.
	StampsFirstStore bool
	// UnstampedStores says that a store to a mapped page that was read first is never stamped.
	UnstampedStores bool

	// flaw says why no mount of it can be served.
	flaw string
	// client reads the options of a mount.
	client func(Mount) Client
}

const (
	noChangeTimes   = "has no change times of its own, and answers from a cache"
	keepsAttributes = "may answer from its own cache of attributes, for a time that no program can learn"
	hidesBranches   = "shows the times of only one of its branches, and numbers directories by their paths"
)

// rows has the types by their names in the kernel's table of mounts.
var rows = map[string]Traits{
	"fuse.treecache": {Class: Own},
	"nsfs":           {Class: Pseudo, Namespaces: true},
	"autofs":         {Automounter: true},

	"binfmt_misc bpf cgroup cgroup2 configfs debugfs devpts devtmpfs efivarfs fuse.lxcfs fusectl hugetlbfs " +
		"mqueue nfsd proc pstore resctrl rpc_pipefs securityfs selinuxfs sysfs tracefs": {Class: Pseudo},

	"aufs bcachefs ext2 ext3 f2fs fuseblk jfs ntfs ntfs3 ramfs rootfs udf": {Class: Local},

	"btrfs ext4 xfs":                    {Class: Local, StampsFirstStore: true},
	"zfs":                               {Class: Local, Submounts: true},
	"tmpfs":                             {Class: Local, UnstampedStores: true},
	"overlay":                           {Class: Local, Overlay: true, ListsOtherInodes: true},
	"erofs exfat iso9660 squashfs vfat": {Class: Local, CopiedStamps: true},

	"cramfs fuse.erofsfuse fuse.squashfuse_ll": {CopiedStamps: true},
	"fuse.squashfuse":                          {CopiedStamps: true, Renumbers: true},
	"fuse.fuse-overlayfs":                      {ListsOtherInodes: true},

	"nfs":                     {NFS: true, Submounts: true, client: nfsClient},
	"nfs4":                    {NFS: true, Submounts: true, NFS4ACLs: true, client: nfsClient},
	"lustre":                  {WritersStamp: true, WholeSeconds: true},
	"gpfs":                    {WritersStamp: true, client: gpfsClient},
	"ceph fuse.ceph-fuse":     {WritersStamp: true},
	"beegfs":                  {WholeSeconds: true, client: beegfsClient},
	"fuse.beegfs":             {WholeSeconds: true},
	"dvs":                     {client: dvsClient},
	"wekafs":                  {client: wekaClient},
	"9p":                      {GoesByPaths: true, client: plan9Client},
	"cifs smb3":               {GoesByPaths: true, Submounts: true},
	"afs auristorfs virtiofs": {Submounts: true},

	"fuse.blobfuse2 fuse.daos fuse.glusterfs pvfs2": {flaw: keepsAttributes},
	"fuse.gcsfuse fuse.rclone fuse.s3fs fuse.sshfs": {flaw: noChangeTimes},
	"fuse.mergerfs": {flaw: hidesBranches},
}

var byName = func() map[string]Traits {
	table := map[string]Traits{}
	for names, traits := range rows {
		for name := range strings.FieldsSeq(names) {
			table[name] = traits
		}
	}
	return table
}()

// Of returns the traits of the type with that name in the kernel's table of mounts.
func Of(name string) Traits {
	t := byName[name]
	if name == "fuse" || strings.HasPrefix(name, "fuse.") {
		t.FUSE, t.GoesByPaths = true, true
	}
	return t
}
