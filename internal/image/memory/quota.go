package memory

// This file finds out how much of the user's quota is free. Statfs does not show that. See journal/quota.md.

import (
	"math"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/sys/fstype"
	"kestrel.example/treecache/internal/sys/timed"
)

// planQuota returns the quota that m goes by. Where none can be seen, only a size that the user has chosen is safe.
func planQuota(spec *job.Spec, m job.Memory, sized bool) job.Quota {
	quota, late := timed.Call(Patience(spec), func() (job.Quota, error) { return findQuota(m), nil })
	switch {
	case late == nil && quota.State != job.QuotaHidden:
		return quota
	case sized:
		return job.Quota{State: job.QuotaNone}
	}
	return job.Quota{State: job.QuotaHidden}
}

// findQuota returns what can be read of the quota on m's storage.
func findQuota(m job.Memory) job.Quota {
	label, err := os.OpenFile(m.Dir+"/"+LabelName, os.O_WRONLY, 0)
	if err != nil { // the scribe will meet the same failure, and report it
		return job.Quota{State: job.QuotaNone}
	}
	defer label.Close()
	if free, err := readQuota(label); err == nil {
		return job.Quota{State: job.QuotaKnown, Free: free}
	}
	var disk unix.Statfs_t
	if unix.Fstatfs(int(label.Fd()), &disk) == nil && fstype.MediumOf(disk).InMemory {
		return job.Quota{State: job.QuotaNone}
	}
	return job.Quota{State: job.QuotaHidden}
}

// readQuota asks the kernel how much more the user and their group may write beside file. That
// takes Linux 5.14, and a file system whose quotas the kernel keeps, such as ext4 or XFS.
func readQuota(file *os.File) (free int64, _ error) {
	const getQuota, user, group, blockSize = 0x800007 << 8, 0, 1, 1024 // from linux/quota.h
	free = math.MaxInt64 / 2
	for kind, id := range map[uintptr]int{user: os.Geteuid(), group: os.Getegid()} {
		var q struct {
			hardBlocks, softBlocks, usedBytes int64
			_                                 [6]uint64
		}
		_, _, errno := unix.Syscall6(unix.SYS_QUOTACTL_FD, file.Fd(), getQuota|kind, uintptr(id), uintptr(unsafe.Pointer(&q)), 0, 0)
		if errno != 0 && errno != unix.ESRCH { // which says that this kind of quota is off
			return 0, errno
		}
		for _, limit := range []int64{q.hardBlocks, q.softBlocks} {
			if limit > 0 {
				free = min(free, max(0, limit*blockSize-q.usedBytes))
			}
		}
	}
	return free, nil
}
