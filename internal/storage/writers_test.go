package storage

import (
	"bytes"
	"os"
	"strings"
	"sync"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
)

// mapped maps a file for writing, and dirties every page, so that no later store is stamped.
func (s site) mapped(name string) []byte {
	f, err := os.OpenFile(s.at(name), os.O_RDWR, 0)
	require.NoError(s, err)
	defer f.Close()
	pages, err := unix.Mmap(int(f.Fd()), 0, len(large), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(s, err)
	s.Cleanup(func() { _ = unix.Munmap(pages) })
	copy(pages, large)
	return pages
}

// neverMixes rewrites d/large through pages after its first chunk has been read.
func (j *job) neverMixes(pages []byte) {
	if _, err := j.ask("d/large"); err != nil {
		assertRefusal(j, unix.ESTALE, err)
		return
	}
	_, err := j.chunkOf("d/large", 0)
	require.NoError(j, err)
	copy(pages, bytes.Repeat([]byte{'x'}, len(pages)))
	_, err = j.chunkOf("d/large", 1)
	assertRefusal(j, unix.ESTALE, err)
}

func TestFileBeingRewrittenThroughAMappingIsNeverMixed(t *testing.T) {
	t.Parallel()
	passThrough := func(t testing.TB) site { return onQuirks(t, &quirks{}) }
	for name, build := range map[string]func(testing.TB) site{"disk": onDisk, "tmpfs": onTmpfs, "FUSE": passThrough} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := build(t)
			s.write("d/large", large)
			pages := s.mapped("d/large")
			s.start().neverMixes(pages)
		})
	}
}

func TestAnotherUsersMappingIsMadeToStampItsStores(t *testing.T) {
	s := onDisk(t)
	s.write("d/large", large)
	pages := s.mapped("d/large")
	becomeNobody(s)
	s.start().neverMixes(pages)
}

func TestFileThatIsMerelyOpenForWritingIsServed(t *testing.T) {
	everywhere(t, func(t *testing.T, s site) {
		s.write("d/large", large)
		f, err := os.OpenFile(s.at("d/large"), os.O_RDWR, 0)
		require.NoError(t, err)
		defer f.Close()
		s.start().gives("d/large", large)
	})
}

func TestALaterMappingIsSoughtOnlyWhereItsStoreMayLeaveNoStamp(t *testing.T) {
	t.Parallel()
	for name, build := range map[string]func(testing.TB) site{"disk": onDisk, "tmpfs": onTmpfs} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := build(t)
			s.write("d/large", large)
			f, err := os.OpenFile(s.at("d/large"), os.O_RDWR, 0)
			require.NoError(t, err)
			defer f.Close()
			j := s.start()
			j.stat("d/large")
			pages, err := unix.Mmap(int(f.Fd()), 0, len(large), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
			require.NoError(t, err)
			defer unix.Munmap(pages) //nolint:errcheck // the test is over
			table, err := j.mounts.current()
			require.NoError(t, err)
			if table.covering(s.top).traits().StampsFirstStore {
				j.gives("d/large", large)
			}
			pages[0] = ^pages[1] // the page is read first
			j.refuses("d/large", unix.ESTALE)
		})
	}
}

// stalling returns memory of which all but the first filled bytes are zeros that
// cannot be touched, even by the kernel, until release is called.
func stalling(t *testing.T, filled, size int) (pages []byte, release func()) {
	fd, _, errno := unix.Syscall(unix.SYS_USERFAULTFD, unix.O_CLOEXEC, 0, 0)
	if errno != 0 {
		t.Skip("needs userfaultfd: ", errno)
	}
	release = sync.OnceFunc(func() { _ = unix.Close(int(fd)) })
	t.Cleanup(release)
	pages, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	require.NoError(t, err)
	_ = unix.Madvise(pages, unix.MADV_NOHUGEPAGE) // if the kernel has any
	copy(pages, strings.Repeat("x", filled))
	const api, register, version, missing = 0xc018aa3f, 0xc020aa00, 0xaa, 1
	control := func(request uintptr, fields [4]uint64) {
		_, _, errno := unix.Syscall(unix.SYS_IOCTL, fd, request, uintptr(unsafe.Pointer(&fields)))
		require.Zero(t, errno)
	}
	control(api, [4]uint64{version})
	control(register, [4]uint64{uint64(uintptr(unsafe.Pointer(&pages[0]))), uint64(size), missing})
	return pages, release
}

func TestWriteThatBeganBeforeTheStartIsWaitedFor(t *testing.T) {
	t.Parallel()
	const half = 4 * item.ChunkSize
	s := onDisk(t)
	s.write("d/large", noise(2*half))
	f, err := os.OpenFile(s.at("d/large"), os.O_RDWR, 0)
	require.NoError(t, err)
	defer f.Close()
	pages, release := stalling(t, half, 2*half)
	defer release()
	go func() { _, _ = f.Write(pages) }()
	time.Sleep(100 * time.Millisecond) // a read could not tell that it has begun: XFS would make it wait

	j := s.start()
	time.AfterFunc(3*time.Second, release)
	got, err := j.read("d/large")
	if err != nil { // the call began late after all
		assertRefusal(t, unix.ESTALE, err)
	} else {
		require.True(t, got == string(pages) || got == noise(2*half))
	}
}
