package buffer

import (
	"os"
	"testing"
	"testing/synctest"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
)

func TestTheBusiestBufferIsKeptAndIdleOnesAreGivenBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		idle, busy := Get(), Get()
		require.NotSame(t, idle, busy)
		require.Zero(t, uintptr(unsafe.Pointer(busy))%uintptr(os.Getpagesize()))
		idle.Release()
		busy.Release()
		for range 10 {
			time.Sleep(idleFor / 3)
			b := Get()
			require.Same(t, busy, b)
			b[Size-1]++ // it is still mapped
			b.Release()
		}
		require.Equal(t, 1, spare())
		time.Sleep(3 * idleFor)
		require.Zero(t, spare())
	})
}

func spare() int {
	pool.Lock()
	defer pool.Unlock()
	return len(pool.free)
}
