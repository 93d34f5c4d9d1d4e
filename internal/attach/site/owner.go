package site

import (
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/door"
	"kestrel.example/treecache/internal/mounttable"
)

// OwnerOf returns the user and group of a job, if it holds the prefix on this host. It reads no file that the user could change.
func OwnerOf(id string) (owner door.Job, holds bool) {
	var s unix.Stat_t
	mounts, err := mounttable.Read(mountinfo.PrefixFilter(door.Dir))
	holds = err == nil && unix.Stat(door.JobFile, &s) == nil && slices.ContainsFunc(mounts, func(m *mountinfo.Info) bool {
		return deviceIn(m) == s.Dev && strings.HasPrefix(m.Source, door.SourcePrefix+id+"@")
	})
	return door.Job{ID: id, UID: s.Uid, GID: s.Gid}, holds
}
