# `MAP_POPULATE` still hangs on a failing file in a process that `/proc` hides

Case: `steps3-populate-still-hangs`. Section: 10. Status: open.

**Found by** an independent tester (a model) of the launcher's fixes, and one of the core.

**How it showed.** A process that is not dumpable was still in `mmap` after 40 s. Yama's `ptrace_scope` may hide every process so, which was not tried.

**Cause.** [The fix](populate-hangs.md) goes by the caller's system call.

**Fix.** Only for `mremap`, which was missing from the list. To go by the same page failing again and again is untried.
