package store

import (
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// inMemory returns the share of an item's pages that the kernel holds.
func (f *fixture) inMemory(n int) float64 {
	off, length := f.pages(idOf(n))
	mem, err := unix.Mmap(int(f.file.Fd()), off, int(length), unix.PROT_READ, unix.MAP_SHARED)
	require.NoError(f.t, err)
	defer func() { require.NoError(f.t, unix.Munmap(mem)) }()
	pages, held := make([]byte, length/page), 0
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mem[0])), uintptr(length), uintptr(unsafe.Pointer(&pages[0])))
	require.Zero(f.t, errno)
	for _, p := range pages {
		held += int(p & 1)
	}
	return float64(held) / float64(len(pages))
}

func TestAShedChunkLeavesMemoryLaterAndStaysCached(t *testing.T) {
	f := newFixture(t)
	var fs unix.Statfs_t
	require.NoError(t, unix.Statfs(string(f.local.Dir), &fs))
	if fs.Type != unix.EXT4_SUPER_MAGIC && fs.Type != unix.XFS_SUPER_MAGIC || unix.Getpagesize() != page {
		t.Skip("needs a temporary directory on a plain disk, and pages of 4 KiB")
	}
	f.local.CacheSize = shedFrom
	f.reopen()
	const chunks = 16
	f.put(Transit, 0, chunks)

	shedder := NewShedder(t.Context(), f.Reader)
	for n := range dropAfter + chunks/2 { // most were never here, as after an eviction
		shedder.Shed(idOf(n))
	}
	require.Eventually(t, func() bool { return f.inMemory(chunks/4) < 0.5 }, 30*time.Second, 10*time.Millisecond)
	require.Greater(t, f.inMemory(chunks-1), 0.5)
	require.Equal(t, chunks, f.count(0, chunks))
}
