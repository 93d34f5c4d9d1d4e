package supervisor

import (
	"context"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/supervisor/proc"
)

func TestASilentFrontIsKilledOnlyOnceItsDiskHasAnswered(t *testing.T) {
	t.Parallel()
	disk := t.TempDir() + "/disk"
	require.NoError(t, syscall.Mkfifo(disk, 0o600))
	// Until its child has opened the pipe, a parent waits as it would for a disk.
	const front = `import os, sys, time
os.posix_spawn("/bin/true", ["true"], {}, file_actions=[(os.POSIX_SPAWN_OPEN, 9, sys.argv[1], os.O_RDONLY, 0)])
time.sleep(600)`
	p, err := proc.Start(proc.Command{Path: "/usr/bin/python3", Args: []string{"python3", "-c", front, disk}, Files: []*os.File{os.Stdin, os.Stdout, os.Stderr}})
	require.NoError(t, err)
	ended := make(chan error, 1)
	go func() {
		c := &child{Process: p, command: FrontCommand, name: "front"}
		ended <- c.watch(t.Context(), func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() })
	}()

	time.Sleep((hungBeats + 1) * proc.Beat)
	early := len(ended)
	require.NoError(t, os.WriteFile(disk, nil, 0))
	require.Zero(t, early)
	require.ErrorContains(t, <-ended, "hung and was killed")
}
