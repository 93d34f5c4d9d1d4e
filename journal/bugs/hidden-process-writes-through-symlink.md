# A program that `/proc` hides left the prefix by a symlink, and wrote to storage

Case: `hidden-process-writes-through-symlink`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** A program of mode 711 opened a link under the prefix, in a directory that was in place. It read new bytes and overwrote the file, and the job exited 0.

**Cause.** A request does not say which mount it came through, so `cameByPrefix` reads the caller's path from `/proc`. It took no path for the ordinary one.

**Fix.** A caller whose path cannot be learnt gets the link that stays under the prefix. That covers `io_uring_enter` too, but [no longer other calls that are not in `pathCalls`](socket-through-link-in-place-fails.md). A worker of `io_uring` shows the registers of whichever call its maker was in, so one with no stack counts as that. An open by such a worker read new bytes before, and old ones after, in one run each.
A thread that waits for a core is no longer taken for a hidden one after 500 ms: the mount waits for it until the request's deadline.

**Cost.** Such a caller gets that link even if it came by the ordinary path. It reads the snapshot through it, and a write gives `EROFS`. [That is fixed since](hidden-process-cannot-write-through-link.md).
To fail the lookup instead would fail every venv in place whose `bin/python` is such a link. Separate inodes for the two mounts [would load a library twice](link-in-place-reached-indirectly.md).

**Yama was not run,** since the tests' kernel lacks it. The nearest things were: a program of mode 711, the same with `hidepid=2`, and one that clears `PR_SET_DUMPABLE`. Each showed the bug before, and was right five times after.
By the kernel's rules, Yama spares ranks in a user namespace that their user owns. At a site installation they have none, so `ptrace_scope=1` may hide them all, and their output cannot then go through such a link.

**Test.** `TestAProgramThatProcHidesNeverLeavesThePrefixByALink` and `TestAThreadThatIsSlowToFallAsleepIsNotTakenForAHiddenOne`.
