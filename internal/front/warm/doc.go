// Package warm reads files into the page cache just before ranks do.
//
// A rank that loads software sleeps through a FUSE request for each file and each
// page fault. So the front [Watch]es what ranks read, and a helper process reads
// what will come next, on other cores: the modules that a compiled module imports,
// the parts of a library that the loader touches, and whole directories while
// ranks read wholesale. It has to be a process of its own, since the front must
// not touch its own mount.
package warm
