package fuse

import (
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/sys/procfs"
	"kestrel.example/treecache/internal/view"
)

// scriptFor returns what a thread finds by a script's name. One whose call is hidden gets the starter, which can be read and sourced too.
func (fs *fileSystem) scriptFor(c procfs.Thread, script view.Startable) view.Node {
	fs.beforeWait() // the look needs a lock that execve may hold
	if call := c.Call(); call.NamesPath() && call.Number != unix.SYS_EXECVE && call.Number != unix.SYS_EXECVEAT {
		return script.Node
	}
	return script.Starter
}
