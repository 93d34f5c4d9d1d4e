package supervisor

import (
	"bufio"
	"fmt"
	"io"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAParentIsKilledBeforeItsChildThoughTheLookAtItIsSlower(t *testing.T) {
	parent := exec.Command("sh", "-c", "sleep 600 & echo $!; wait; echo went on")
	pipe, err := parent.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, parent.Start())
	output := bufio.NewReader(pipe)
	var child int
	_, err = fmt.Fscanln(output, &child)
	require.NoError(t, err)

	childSeen := make(chan struct{}, 1)
	killAll(func(pid int) bool {
		switch pid {
		case child:
			childSeen <- struct{}{}
		case parent.Process.Pid:
			<-childSeen
			time.Sleep(lookTick)
		default:
			return false
		}
		return true
	}, func() {})
	rest, err := io.ReadAll(output)
	require.NoError(t, err)
	assert.Empty(t, string(rest))
	assert.ErrorContains(t, parent.Wait(), "killed")
}
