package memory

// This file finds out how much of the user's quota is free. Statfs does not show that. See journal/quota.md.

import (
	"errors"
	"io/fs"
	"math"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/sys/fstype"
	"kestrel.example/treecache/internal/sys/timed"
)

// ProbedFile returns the file that spares later launches of m's program the probe. A launch that has more to store removes it.
func ProbedFile(m job.Memory) string { return m.Trace + ".probed" }

// planQuota returns the quota that m goes by. Where none can be seen, only a size that the user has chosen is safe.
func planQuota(spec *job.Spec, m job.Memory, sized bool) job.Quota {
	deadline := time.Now().Add(Patience(spec) / 2)
	if spec.Lasting { // the job's processes are running already
		deadline = time.Time{}
	}
	quota, late := timed.Call(Patience(spec), func() (job.Quota, error) { return findQuota(m, deadline), nil })
	switch {
	case late == nil && quota.State != job.QuotaHidden:
		return quota
	case sized:
		return job.Quota{State: job.QuotaNone}
	}
	return job.Quota{State: job.QuotaHidden}
}

// findQuota returns what can be known of the quota on m's storage. It begins no probe after the deadline,
// since a write of the job's could be refused during one.
func findQuota(m job.Memory, deadline time.Time) job.Quota {
	label, err := os.OpenFile(m.Dir+"/"+LabelName, os.O_WRONLY, 0)
	if err != nil { // the scribe will meet the same failure, and report it
		return job.Quota{State: job.QuotaNone}
	}
	defer label.Close()
	if free, err := readQuota(label); err == nil {
		return job.Quota{State: job.QuotaKnown, Free: free}
	}
	var disk unix.Statfs_t
	switch err := unix.Fstatfs(int(label.Fd()), &disk); {
	case err == nil && fstype.MediumOf(disk).InMemory: // a probe would take all that memory
		return job.Quota{State: job.QuotaNone}
	case time.Now().After(deadline), errors.Is(unix.Fallocate(int(label.Fd()), 0, 0, 1), unix.EOPNOTSUPP):
		return job.Quota{State: job.QuotaHidden}
	}
	mark, err := os.OpenFile(ProbedFile(m), os.O_CREATE|os.O_EXCL, 0o600)
	if errors.Is(err, fs.ErrExist) {
		return job.Quota{State: job.QuotaUnprobed}
	}
	mark.Close() // if it could not be made, the probe will find no room either
	most := 2 * min(m.Size, math.MaxInt64/4)
	if disk.Blocks > 0 { // other users need the rest meanwhile
		most = min(most, int64(disk.Bavail)*disk.Bsize/2)
	}
	return job.Quota{State: job.QuotaKnown, Free: probeQuota(m.Dir, most, deadline)}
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

// probeQuota returns how many bytes storage sets aside in dir, of most, half of that, and so on. It gives them back at once.
func probeQuota(dir string, most int64, deadline time.Time) int64 {
	const least = 1 << 20
	probe, err := os.CreateTemp(dir, TemporaryName)
	if err != nil {
		return 0
	}
	defer probe.Close()
	_ = os.Remove(probe.Name()) // or else a later launch does
	for size := most; size >= least && time.Now().Before(deadline); size /= 2 {
		refused := unix.Fallocate(int(probe.Fd()), 0, 0, size)
		_ = probe.Truncate(0) // a server may free a removed file only later
		if refused == nil {
			return size
		}
	}
	return 0
}
