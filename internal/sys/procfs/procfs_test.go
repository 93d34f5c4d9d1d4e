package procfs

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAStatusIsReadByWholeNames(t *testing.T) {
	const s = Status("Name:\tmy Pid:\nState:\tt (tracing stop)\nPPid:\t7\nPid:\t8\nUid:\t1000\t0\t0\t0\nSigPnd:\t0000000000000100\n")
	assert.Equal(t, "my Pid:", s.Field("Name"))
	assert.Equal(t, "t", s.State())
	assert.Equal(t, 8, s.Number("Pid"))
	assert.Equal(t, 1000, s.Number("Uid"))
	assert.EqualValues(t, 0x100, s.Signals("SigPnd"))
}

func TestARunningProcessIsDescribed(t *testing.T) {
	pid := os.Getpid()
	program, err := os.Executable()
	require.NoError(t, err)
	assert.Equal(t, os.Getppid(), StatusOf(pid).Number("PPid"))
	assert.Equal(t, program, Link(pid, "exe"))
	assert.Contains(t, Descriptors(pid), Path(pid, "fd/2"))
}

func TestAProcessThatHasEndedIsEmpty(t *testing.T) {
	const pid = 1 << 30 // above any that the kernel gives
	s := StatusOf(pid)
	assert.Empty(t, s.State())
	assert.Equal(t, -1, s.Number("PPid"))
	assert.Zero(t, s.Signals("SigPnd"))
	assert.Empty(t, Link(pid, "exe"))
	assert.Empty(t, Descriptors(pid))
}
