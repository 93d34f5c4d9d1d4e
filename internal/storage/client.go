package storage

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// A client is how a mount's driver caches. The zero value suits one that answers a
// forced stat from the server, and renews a directory's names when it does, as those
// of NFS and Lustre do.
type client struct {
	// forcible says that forceLookup works.
	forcible bool
	// listsAttributes says that it is NFS. See ListingFor.
	listsAttributes bool
	// nameLife is how long it may remember what a name led to, whatever is done.
	nameLife time.Duration
	// givesUp, if set, is the least time after which it answers even a forced stat from its cache.
	givesUp time.Duration
	// flaw says why its stats prove nothing, or is "".
	flaw string
}

const (
	// fuseNameLife is a guess, since each FUSE server chooses its own.
	fuseNameLife = 4 * time.Second
	// longestNameLife keeps the wait for names well inside a read's deadline.
	longestNameLife = 10 * time.Second
)

// fstab is where GPFS keeps its options, which the kernel's table leaves out.
var fstab = "/etc/fstab"

// clientOf returns the client of m, which has the given file system options.
func clientOf(m *mount, options string) client {
	switch {
	case slices.Contains([]string{"fuse.rclone", "fuse.s3fs", "fuse.sshfs"}, m.fsType):
		return client{flaw: "has no change times of its own, and answers from a cache"}
	case m.fsType == "9p" && slices.ContainsFunc(strings.Split(options, ","), cachesAttributes):
		return client{flaw: "never asks again about a file (cache=loose or fscache)"}
	case m.fuse() && kernelForcesLookups():
		return client{forcible: true}
	case m.fuse():
		return client{nameLife: fuseNameLife}
	case m.fsType == "nfs" || m.fsType == "nfs4":
		c := client{listsAttributes: true}
		if slices.Contains(strings.Split(options, ","), "softreval") {
			tenths, _ := strconv.Atoi(optionValue(options, "timeo"))
			c.givesUp = time.Duration(max(tenths, 1))*time.Second/10 - jiffy
		}
		return c
	case m.fsType == "dvs":
		// Cray DVS keeps names for this long, and on a read-only mount attributes too.
		value := optionValue(options, "attrcache_timeout")
		seconds, _ := strconv.ParseFloat(value, 64)
		life := time.Duration(seconds * float64(time.Second))
		if life > longestNameLife || life > 0 && m.readOnly {
			return client{flaw: fmt.Sprintf("hides changes for up to %s s (attrcache_timeout)", value)}
		}
		return client{nameLife: life}
	case m.fsType == "gpfs":
		inexact := func(option string) bool { return option == "nomtime" || option == "mtime=0" || option == "mtime=no" }
		if slices.ContainsFunc(strings.Split(options+","+fstabOptions(m.point), ","), inexact) {
			return client{flaw: "updates change times minutes late (nomtime, or -E no)"}
		}
	}
	return client{}
}

func optionValue(options, name string) string {
	_, value, _ := strings.Cut(","+options, ","+name+"=")
	value, _, _ = strings.Cut(value, ",")
	return value
}

// cachesAttributes reports whether a 9p option does. Newer kernels show the mode as bits.
func cachesAttributes(option string) bool {
	mode, _ := strings.CutPrefix(option, "cache=")
	return slices.Contains([]string{"loose", "fscache", "f", "8f", "0xf", "0x8f"}, mode)
}

func fstabOptions(point string) string {
	text, _ := os.ReadFile(fstab) // a machine need not have one
	for line := range strings.Lines(string(text)) {
		if f := strings.Fields(line); len(f) > 3 && f[1] == point && f[0][0] != '#' {
			return f[3]
		}
	}
	return ""
}

// kernelForcesLookups reports whether this is Linux 5.11 or later.
var kernelForcesLookups = sync.OnceValue(func() bool {
	var name unix.Utsname
	var major, minor int
	_ = unix.Uname(&name) // cannot fail
	_, _ = fmt.Sscanf(unix.ByteSliceToString(name.Release[:]), "%d.%d", &major, &minor)
	return major > 5 || major == 5 && minor >= 11
})

// ProvesInTurn reports whether the attributes of names in dir are proved one at a time, as forceLookup's are.
func (r *Reader) ProvesInTurn(dir string) bool {
	table, err := r.mounts.current()
	return err == nil && table.covering(dir).forcible
}

// forceLookup makes a FUSE client ask its server about name, and so renew both what
// the name leads to and that inode's attributes, in one request. It does that only
// for a name that is about to be created. Nothing can be created here: a hard link
// can neither cross file systems nor name a directory.
func forceLookup(dir int, name string) error {
	err := unix.Linkat(unix.AT_FDCWD, "/proc", dir, name, 0)
	switch {
	case errors.Is(err, unix.EEXIST):
		return nil
	case errors.Is(err, unix.EXDEV), errors.Is(err, unix.EROFS): // so the name was free
		return unix.ENOENT
	}
	return err
}
