package supervisor

import (
	"os"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestThreadsThatAreMadeEarlyAreKept(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	const count = 200
	makeThreads(count)
	threads, err := os.ReadDir("/proc/self/task")
	require.NoError(t, err)
	require.GreaterOrEqual(t, len(threads), count)
}
