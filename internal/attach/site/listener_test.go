package site

import (
	"bytes"
	"fmt"
	"log"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/door"
)

func TestAListenersDeathIsLoggedOnlyIfTheJobGoesOn(t *testing.T) {
	var logged bytes.Buffer
	log.SetOutput(&logged)
	defer log.SetOutput(os.Stderr)
	// Each script waits to be sent the trap. The job ends with its keeper.
	for script, isNews := range map[string]bool{`kill $keeper`: false, `mkdir "$0.ran" 2>/dev/null || kill $keeper`: true} {
		logged.Reset()
		keeper := exec.CommandContext(t.Context(), "sleep", "100")
		require.NoError(t, keeper.Start())
		l := &listener{program: t.TempDir() + "/listener", log: os.Stderr}
		text := fmt.Appendf(nil, "#!/bin/sh\nkeeper=%d\nhead -c 1 <&3\n%s\nkill -KILL $$\n", keeper.Process.Pid, script)
		require.NoError(t, os.WriteFile(l.program, text, 0o700))
		j := door.Job{UID: uint32(os.Getuid()), Place: door.Place{Keeper: keeper.Process.Pid}}
		l.keep(j, namespace{}, door.NewWatch(&door.Front{FUSE: os.Stdin, Pulse: os.Stdin, Waiting: os.Stdin, Abort: os.Stdin}, func(door.Ending) {}))
		require.Error(t, keeper.Wait())
		assert.Equal(t, isNews, logged.Len() > 0, "%s: %s", script, &logged)
	}
}
