package launch

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"

	"kestrel.example/treecache/internal/site/rpc"
	"kestrel.example/treecache/testbed/shelltest"
)

// The listener of 3cbe8d6 leaves no other trace.
func TestAListenerIsFoundByItsParentAndItsCommand(t *testing.T) {
	start := func(command string) int { return shelltest.Start(t, nil, "site", command) }
	standby := start(rpc.StandbyCommand)
	assert.Empty(t, listenersProgram(os.Getpid()))
	want := fmt.Sprintf("/proc/%d/exe", start(rpc.ListenerCommand))
	assert.Equal(t, want, listenersProgram(os.Getpid()))
	assert.Empty(t, listenersProgram(standby))
}
