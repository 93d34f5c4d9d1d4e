// Package resident moves this program into memory.
//
// A process whose file is on storage waits there at each page fault, and whenever
// it starts itself again. A supervisor and its nodes must go on when storage stalls.
package resident

import (
	"debug/elf"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/sys/procfs"
)

// copyVariable tells the copy that it is one.
const copyVariable = "TREECACHE_IS_COPY"

// Become starts this program afresh from a copy in memory, as the same process
// with the same arguments. It returns nil in the copy. Call it on the first thread,
// before reading input or catching signals.
func Become() error {
	if os.Getenv(copyVariable) != "" {
		_ = os.WriteFile("/proc/self/comm", []byte(filepath.Base(os.Args[0])), 0) // or top shows a number
		return os.Unsetenv(copyVariable)
	}
	memory, err := Copy()
	if err != nil {
		return err
	}
	defer memory.Close()
	if name, err := filepath.Abs(os.Args[0]); err == nil && strings.Contains(os.Args[0], "/") {
		os.Args[0] = name // which is then all that shows where the program came from
	}
	environ := append([]string{copyVariable + "=1"}, os.Environ()...)
	return os.NewSyscallError("exec", syscall.Exec(procfs.ByDescriptor(memory), os.Args, environ))
}

// Copy returns a file in memory that holds this program, and can be run.
func Copy() (*os.File, error) {
	const name = "treecache"
	fd, err := unix.MemfdCreate(name, unix.MFD_CLOEXEC|unix.MFD_EXEC)
	if errors.Is(err, unix.EINVAL) { // before Linux 6.3 there is no such flag, and no need of it
		fd, err = unix.MemfdCreate(name, unix.MFD_CLOEXEC)
	}
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	memory := os.NewFile(uintptr(fd), name)
	if err := copyProgram(memory); err != nil {
		return nil, errors.Join(err, memory.Close())
	}
	return memory, nil
}

// copyProgram writes as much of this program's file as the kernel loads. The
// debugging tables that follow would be half as much again to read from storage.
func copyProgram(to *os.File) error {
	file, err := os.Open("/proc/self/exe")
	if err != nil {
		return err
	}
	defer file.Close()
	program, err := elf.NewFile(file)
	if err != nil {
		return err
	}
	var end uint64
	for _, segment := range program.Progs {
		end = max(end, segment.Off+segment.Filesz)
	}
	_, err = io.CopyN(to, file, int64(end))
	// The header must no longer point to sections, or the copy could not be copied in turn.
	_, offsetErr := to.WriteAt(make([]byte, 8), int64(unsafe.Offsetof(elf.Header64{}.Shoff)))
	_, countErr := to.WriteAt(make([]byte, 4), int64(unsafe.Offsetof(elf.Header64{}.Shnum))) // and Shstrndx
	return errors.Join(err, offsetErr, countErr)
}
