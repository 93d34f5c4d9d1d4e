package main

import (
	"os"

	"kestrel.example/treecache/internal/supervisor/resident"
)

// leaveStorage moves the commands that supervise nodes into memory. Even the
// machine's own disk, where an agent's program lies, can stall.
func leaveStorage() {
	c, _, err := rootCommand.Find(os.Args[1:])
	if err != nil || c.Name() != "local" && c.Name() != "node" && c.Name() != "agent" {
		return
	}
	if err := resident.Become(); err != nil {
		notify("cannot run from a copy in memory (%v); keep this program on the machine's own disk, or reads may stall with its storage", err)
	}
}
