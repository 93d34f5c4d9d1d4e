package helper

import (
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/site/rpc"
	"kestrel.example/treecache/internal/sys/mounttable"
)

// OwnerOf returns the user and group of a job, if it holds the prefix on this host. It reads no file that the user could change.
func OwnerOf(id string) (owner rpc.Job, holds bool) {
	var s unix.Stat_t
	mounts, err := mounttable.Read(mountinfo.PrefixFilter(rpc.Dir))
	holds = err == nil && unix.Stat(rpc.JobFile, &s) == nil && slices.ContainsFunc(mounts, func(m *mountinfo.Info) bool {
		return deviceIn(m) == s.Dev && strings.HasPrefix(m.Source, rpc.SourcePrefix+id+"@")
	})
	return rpc.Job{ID: id, UID: s.Uid, GID: s.Gid}, holds
}
