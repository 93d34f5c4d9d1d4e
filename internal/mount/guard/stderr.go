package guard

import (
	"os"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/sys/procfs"
)

// tell writes a line where processes send their errors, once to each such place.
func tell(line string, processes ...procfs.Thread) {
	told := map[string]bool{}
	for _, c := range processes {
		if name, _ := os.Readlink(c.Path("fd/2")); !told[name] {
			told[name] = true
			procfs.Promptly(func() string { // it may be a full pipe, or on storage that has stalled
				if fd, err := c.Stderr(); err == nil {
					_, _ = unix.Write(fd, []byte(line+"\n")) // the node's log has it too
					_ = unix.Close(fd)
				}
				return ""
			})
		}
	}
}
