package helper

import (
	"bytes"
	"fmt"
	"log"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/site/rpc"
)

func TestAListenersDeathIsLoggedOnlyIfTheJobGoesOn(t *testing.T) {
	var logged bytes.Buffer
	log.SetOutput(&logged)
	defer log.SetOutput(os.Stderr)
	for script, isNews := range map[string]bool{`kill $keeper`: false, `mkdir "$0.ran" 2>/dev/null || kill $keeper`: true} {
		logged.Reset()
		keepScript(t, script)
		assert.Equal(t, isNews, logged.Len() > 0, "%s: %s", script, &logged)
	}
}

func TestAListenerIsRestartedInTheBuildThatTheJobBeganWith(t *testing.T) {
	const upgrade = `printf '#!/bin/sh\nkill %d\n' $keeper >"$0.new"; chmod +x "$0.new"; mv "$0.new" "$0"`
	mark := t.TempDir() + "/mark"
	keepScript(t, fmt.Sprintf(`if mkdir '%s' 2>/dev/null; then %s; else touch '%[1]s/again'; kill $keeper; fi`, mark, upgrade))
	assert.FileExists(t, mark+"/again")
}

// keepScript runs a script as one listener after another, until it ends the job by killing $keeper. Each waits to be sent the trap.
func keepScript(t *testing.T, script string) {
	keeper := exec.CommandContext(t.Context(), "sleep", "100")
	require.NoError(t, keeper.Start())
	l := &listener{program: t.TempDir() + "/listener", log: os.Stderr}
	text := fmt.Appendf(nil, "#!/bin/sh\nkeeper=%d\nhead -c 1 <&3\n%s\nkill -KILL $$\n", keeper.Process.Pid, script)
	require.NoError(t, os.WriteFile(l.program, text, 0o700))
	var err error
	l.build, err = openPath(l.program)
	require.NoError(t, err)
	defer l.build.Close()
	j := rpc.Job{UID: uint32(os.Getuid()), Place: rpc.Place{Keeper: keeper.Process.Pid}}
	l.keep(j, namespace{}, rpc.NewWatch(&rpc.MountProcess{FUSE: os.Stdin, Pulse: os.Stdin, Waiting: os.Stdin, Abort: os.Stdin}, func(rpc.Ending) {}))
	require.Error(t, keeper.Wait())
}
