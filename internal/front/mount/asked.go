package mount

// PathAskedBy returns the path that a thread's system call names, or "" if that is hidden.
func PathAskedBy(thread int) string { return caller(thread).askedPath() }
