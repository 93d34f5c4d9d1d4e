package mount

import (
	"os"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAThreadThatRetriesAReadItselfIsNotTakenForOneThatPopulates(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	self, file := caller(unix.Gettid()), new(inode)
	if self.ioCalls() == "" {
		t.Skip("this kernel does not count calls")
	}
	zero, err := os.Open("/dev/zero")
	require.NoError(t, err)
	defer zero.Close()
	var r repeats
	for range 2 * endlessRepeats {
		_, err := zero.Read(make([]byte, 1))
		require.NoError(t, err)
		require.False(t, r.endless(self, attempt{file, 0, self.ioCalls()}))
	}
}
