package fuse

import (
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestAPauseOfTheMountProcessIsNotTakenForALookThatHangs(t *testing.T) {
	const paused = "TREECACHE_TEST_PAUSED"
	if os.Getenv(paused) == "" { // so that no other test is paused
		c := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		c.Env = append(os.Environ(), paused+"=1")
		out, err := c.CombinedOutput()
		assert.NoError(t, err, "%s", out)
		return
	}
	pauser := exec.Command("sh", "-c", "read _; kill -STOP $PPID; sleep 0.7; kill -CONT $PPID; echo")
	begin, _ := pauser.StdinPipe()
	resumed, _ := pauser.StdoutPipe()
	assert.NoError(t, pauser.Start())
	assert.Equal(t, "seen", promptly(func() string {
		_ = begin.Close()
		_, _ = resumed.Read(make([]byte, 1))
		time.Sleep(time.Millisecond)
		return "seen"
	}))
}
