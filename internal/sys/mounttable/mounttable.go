// Package mounttable reads the kernel's list of mounts, whatever other users have put in it.
package mounttable

import (
	"bufio"
	"bytes"
	"os"
	"runtime"

	"github.com/moby/sys/mountinfo"
)

// Read returns this thread's mounts that pass filter, which may be nil.
func Read(filter mountinfo.FilterFunc) ([]*mountinfo.Info, error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	return Of("/proc/thread-self", filter)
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
