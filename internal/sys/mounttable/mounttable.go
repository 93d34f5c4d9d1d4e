// Package mounttable reads the kernel's list of mounts, whatever other users have put in it.
package mounttable

import (
	"bufio"
	"bytes"
	"fmt"
	"os"
	"runtime"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// Read returns this thread's mounts that pass filter, which may be nil.
func Read(filter mountinfo.FilterFunc) ([]*mountinfo.Info, error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	return Of("/proc/thread-self", filter)
}

// Holding returns the mount that holds a path, or nil if the table has no row for it, as in a chroot.
func Holding(path string) (*mountinfo.Info, error) {
	file, err := os.OpenFile(path, unix.O_PATH, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	facts, err := os.ReadFile(fmt.Sprint("/proc/self/fdinfo/", file.Fd()))
	if err != nil {
		return nil, err
	}
	mounts, err := Read(func(m *mountinfo.Info) (skip, stop bool) {
		found := bytes.Contains(facts, fmt.Appendf(nil, "\nmnt_id:\t%d\n", m.ID))
		return !found, found
	})
	if len(mounts) == 0 {
		return nil, err
	}
	return mounts[0], nil
}

// Of is Read for the process or thread that has a directory in /proc.
func Of(procDir string, filter mountinfo.FilterFunc) ([]*mountinfo.Info, error) {
	table, err := os.ReadFile(procDir + "/mountinfo")
	if err != nil {
		return nil, err
	}
	return Parse(table, filter)
}

// Parse is Read for a table's text.
func Parse(table []byte, filter mountinfo.FilterFunc) ([]*mountinfo.Info, error) {
	var readable bytes.Buffer
	for line := range bytes.Lines(table) {
		readable.Write(shorten(line))
	}
	return mountinfo.GetMountsFromReader(&readable, filter)
}

// shorten cuts the fields of a line that is too long for the library, which would give up on the whole table.
// Any user can make one, by renaming the directories above a FUSE mount. What is left of such a path is still too long to open.
func shorten(line []byte) []byte {
	if len(line) < bufio.MaxScanTokenSize {
		return line
	}
	fields := bytes.Split(bytes.TrimSuffix(line, []byte("\n")), []byte(" "))
	for i, field := range fields {
		fields[i] = field[:min(len(field), bufio.MaxScanTokenSize/len(fields)-2)]
	}
	return append(bytes.Join(fields, []byte(" ")), '\n')
}
