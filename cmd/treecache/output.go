package main

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/sys/owned"
)

// writeOutput gives a file that the user has named the content data. If this program was started with
// that file open, as it is with /dev/stdout, data follows what the job has written there.
func writeOutput(file string, data []byte) error {
	fd, ok := inheritedOutput(file)
	if !ok {
		return owned.WriteFile(file, data) // it names the user's files
	}
	fd, err := unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return err
	}
	out := os.NewFile(uintptr(fd), file)
	if _, err := out.Write(data); err != nil {
		_ = out.Close()
		return err
	}
	return out.Close()
}

// inheritedOutput returns a descriptor that this program was given for writing to file.
func inheritedOutput(file string) (fd int, ok bool) {
	named, err := os.Stat(file)
	if err != nil {
		return 0, false
	}
	open, _ := os.ReadDir("/proc/self/fd") // without it nothing runs
	ok = slices.ContainsFunc(open, func(e os.DirEntry) bool {
		fd, _ = strconv.Atoi(e.Name())
		closing, _ := unix.FcntlInt(uintptr(fd), unix.F_GETFD, 0) // set for those that it has opened itself
		mode, _ := unix.FcntlInt(uintptr(fd), unix.F_GETFL, 0)
		if closing != 0 || mode&unix.O_ACCMODE == unix.O_RDONLY {
			return false
		}
		held, err := os.Stat("/proc/self/fd/" + e.Name())
		return err == nil && os.SameFile(named, held)
	})
	return fd, ok
}

// outputDirs holds the directory of each file that is written at a job's end. By then a centre's cover may lie on its path.
type outputDirs map[string]*os.File

func (dirs outputDirs) open(file string) {
	dir, _ := filepath.Split(file)
	dirs[file], _ = os.OpenFile(dir+".", unix.O_PATH, 0) // or else it is written by its path alone
}

// write is writeOutput.
func (dirs outputDirs) write(file string, data []byte) error {
	if err := writeOutput(file, data); !errors.Is(err, unix.EROFS) || dirs[file] == nil {
		return err
	}
	result := make(chan error)
	go func() {
		runtime.LockOSThread() // which ends with its own working directory
		err := unix.Unshare(unix.CLONE_FS)
		if err == nil {
			err = dirs[file].Chdir()
		}
		if err == nil {
			err = writeOutput(filepath.Base(file), data)
		}
		result <- err
	}()
	return <-result
}
