// Package procfs reads what /proc says of a process or a thread.
//
// A process may end at any moment, and another user's may be hidden. So what cannot be read is empty, and no error.
// To read cmdline, environ or maps takes a lock that the process can hold while it waits for a file system. To read status never waits.
//
// The functions take a plain ID, as kill and wait do, and an [ID] tells how a process is doing. Both wait for as long as /proc does.
// A process that others wait for must use a [Thread], whose reads have a limit.
package procfs

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// Dir returns a process's directory.
func Dir(pid int) string { return fmt.Sprint("/proc/", pid) }

// Path returns that of one of a process's files.
func Path(pid int, name string) string { return fmt.Sprintf("/proc/%d/%s", pid, name) }

// Read returns the text of one of a process's files.
func Read(pid int, name string) string {
	text, _ := os.ReadFile(Path(pid, name))
	return string(text)
}

// Link returns the target of one of a process's symlinks.
func Link(pid int, name string) string {
	target, _ := os.Readlink(Path(pid, name))
	return target
}

// Descriptors returns the path of the symlink to each file that a process has open.
func Descriptors(pid int) []string {
	links, _ := filepath.Glob(Path(pid, "fd/*"))
	return links
}

// ByDescriptor returns a path that leads straight to an open file.
func ByDescriptor(f *os.File) string { return fmt.Sprint("/proc/self/fd/", f.Fd()) }

// A Status is the text of a status file. See proc_pid_status(5).
type Status string

// StatusOf returns the status of a process or a thread.
func StatusOf(pid int) Status { return Status(Read(pid, "status")) }

// Field returns the value on the line with a name, or "".
func (s Status) Field(name string) string {
	_, rest, _ := strings.Cut("\n"+string(s), "\n"+name+":\t")
	value, _, _ := strings.Cut(rest, "\n")
	return value
}

// State returns the letter that ps shows, or "".
func (s Status) State() string {
	letter, _, _ := strings.Cut(s.Field("State"), " ")
	return letter
}

// Number returns a field's first number, or -1.
func (s Status) Number(name string) int {
	number := -1
	_, _ = fmt.Sscan(s.Field(name), &number)
	return number
}

// Signals returns a field that has a bit for each signal.
func (s Status) Signals(name string) (set uint64) {
	_, _ = fmt.Sscanf(s.Field(name), "%x", &set)
	return set
}
