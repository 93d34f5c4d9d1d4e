package rank

import (
	"debug/elf"
	"strings"
	"syscall"

	"kestrel.example/treecache/internal/job"
)

// execAs replaces this program with a command, whose process gets that name. It returns only if that fails.
//
// Linux names a process after the path that is executed, so that is a symlink. The mount serves it, since the node's disk may be stalled.
// Nothing else goes by it: Python finds its environment from args[0], and the loader takes $ORIGIN from the real file.
func execAs(prefix, name string, args, environ []string) error {
	if !strings.HasPrefix(firstLine(args[0]), elf.ELFMAG) {
		return syscall.ENOEXEC // an interpreter that is itself a script would get the link as its $0
	}
	environ, _ = cutAsSrun(environ) // args[0] is a whole path already
	return syscall.Exec(prefix+job.Renamed(strings.TrimPrefix(args[0], prefix), name), args, environ)
}
