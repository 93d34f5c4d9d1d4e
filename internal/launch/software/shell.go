package software

// RunsShell reports whether the command's program is a shell or a shell script.
func (f Found) RunsShell() bool { return f.finder.program.Shell }
