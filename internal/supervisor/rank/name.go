package rank

import (
	"crypto/sha256"
	"debug/elf"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"kestrel.example/treecache/internal/job"
)

// execAs replaces this program with a command, whose process gets that name. It returns only if that fails.
//
// Linux names a process after the path that is executed, so that is a symlink in the node's directory.
// Nothing else goes by it: Python finds its environment from args[0], and the loader takes $ORIGIN from the real file.
func execAs(dir job.Dir, name string, args, environ []string) error {
	if !strings.HasPrefix(firstLine(args[0]), elf.ELFMAG) {
		return syscall.ENOEXEC // an interpreter that is itself a script would get the link as its $0
	}
	// Each interpreter has a directory, since two environments can have a script of one name.
	links := filepath.Join(dir.Entrance(), fmt.Sprintf("names-%x", sha256.Sum224([]byte(args[0]))))
	link := filepath.Join(links, name)
	if _, err := os.Lstat(link); err != nil { // so only a node's first ranks write
		_ = os.Mkdir(links, 0o700) // another rank may have made it
		if err := os.Symlink(args[0], link); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	environ, _ = cutAsSrun(environ) // args[0] is a whole path already
	return syscall.Exec(link, args, environ)
}
