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
		idle, busy := []*Buffer{Get(), Get(), Get(), Get()}, Get()
		require.NotSame(t, idle[0], busy)
		require.Zero(t, uintptr(unsafe.Pointer(busy))%uintptr(os.Getpagesize()))
		for _, b := range idle {
			b.Release()
		}
		busy.Release()
		for range 10 {
			time.Sleep(idleFor / 3)
			b := Get()
			require.Same(t, busy, b)
			b[Size-1]++ // it is still mapped
			b.Release()
		}
		require.Equal(t, alwaysKept, spare())
	})
}

func spare() int {
	pool.Lock()
	defer pool.Unlock()
	return len(pool.free)
}
