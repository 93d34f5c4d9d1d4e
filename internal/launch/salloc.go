package launch

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/launch/wrap"
	"kestrel.example/treecache/internal/sys/procfs"
)

// endSallocsCommand ends the command of the salloc above this step, if the cache has ended their job.
// An interactive shell ignores the signal.
func (s hookedStep) endSallocsCommand(ctx context.Context) error {
	command := procfs.ID(os.Getppid())
	for filepath.Base(procfs.Link(command.Parent(), "exe")) != "salloc" {
		if command = procfs.ID(command.Parent()); command <= 1 {
			return nil
		}
	}
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	comment, _ := exec.CommandContext(ctx, s.commands+"/squeue", "--noheader", "--states=all", "--jobs="+wrap.SchedulersJob(), "--format=%k").Output()
	if strings.TrimSpace(string(comment)) != "ended by treecache" {
		return nil
	}
	return unix.Kill(int(command), unix.SIGTERM)
}
