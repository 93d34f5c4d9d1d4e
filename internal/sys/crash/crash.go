// Package crash lets a build for tests bring every crash to light. A supervisor
// replaces a process that crashes, so a test might otherwise notice nothing.
package crash

import (
	"os"
	"runtime/debug"
)

// log names a file. Only the linker flags of testbed/crashes set it.
var log string

// IsWatched reports whether this is a build for tests, which should recover from no panic.
func IsWatched() bool { return log != "" }

func init() {
	if !IsWatched() {
		return
	}
	if file, err := os.OpenFile(log, os.O_WRONLY|os.O_APPEND, 0); err == nil { // a test's sandbox may hide it
		_ = debug.SetCrashOutput(file, debug.CrashOptions{}) // it fails only for lack of a descriptor
		_ = file.Close()
	}
}
