package wrap

import (
	"debug/elf"
	"fmt"
	"os"
	"syscall"
	"unsafe"

	"kestrel.example/treecache/internal/launch/scratch"
	"kestrel.example/treecache/internal/sys/owned"
	"kestrel.example/treecache/internal/sys/procfs"
)

// A step and its cache speak a language that changes from build to build, and the program may be upgraded under a running job.

// BecomeItsBuild replaces this process by the program that started c, with the same arguments, if that is another build.
// A command that starts others calls it on the first thread, before catching signals or changing the environment.
func (c Cache) BecomeItsBuild() error {
	program := c.ownProgram()
	theirs, known := buildOf(program)
	if ours, ok := buildOf("/proc/self/exe"); !known || !ok || ours == theirs {
		return nil
	}
	return fmt.Errorf("run the build that started this job's cache: %w", syscall.Exec(program, os.Args, os.Environ()))
}

// ownProgram returns this host's copy of the program that started c, or else the launcher's own. It is "" if that is hidden.
func (c Cache) ownProgram() string {
	if info, err := os.Lstat(c.Program()); err == nil && info.Mode().IsRegular() && owned.Private(c.Dir) == nil {
		return c.Program()
	}
	// ShimPath leads through the launcher, so it shows whether /proc gives that the ID which it has noted.
	through, _ := os.Stat(c.ShimPath)
	shims, _ := os.Stat(c.shims())
	if pid, err := scratch.Owner(c.LauncherDir()); err == nil && os.SameFile(through, shims) {
		return procfs.Path(pid, "exe")
	}
	return ""
}

// A build is the first page of a program, which has its build ID, without the header, which differs in a copy.
type build [4096 - elfHeader]byte

const elfHeader = int64(unsafe.Sizeof(elf.Header64{}))

func buildOf(program string) (b build, known bool) {
	file, err := os.Open(program)
	if err != nil {
		return b, false
	}
	defer file.Close()
	_, err = file.ReadAt(b[:], elfHeader)
	return b, err == nil
}
