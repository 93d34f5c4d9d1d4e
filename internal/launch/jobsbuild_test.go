package launch

import (
	"fmt"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/site/rpc"
)

// The listener of 3cbe8d6 leaves no other trace.
func TestAListenerIsFoundByItsParentAndItsCommand(t *testing.T) {
	start := func(command string) int {
		c := exec.CommandContext(t.Context(), "sh", "-c", "echo; read _", "site", command)
		input, err := c.StdinPipe()
		require.NoError(t, err)
		output, err := c.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, c.Start())
		t.Cleanup(func() { _, _ = input.Close(), c.Wait() })
		_, err = output.Read(make([]byte, 1))
		require.NoError(t, err)
		return c.Process.Pid
	}
	standby := start(rpc.StandbyCommand)
	assert.Empty(t, listenersProgram(os.Getpid()))
	want := fmt.Sprintf("/proc/%d/exe", start(rpc.ListenerCommand))
	assert.Equal(t, want, listenersProgram(os.Getpid()))
	assert.Empty(t, listenersProgram(standby))
}
