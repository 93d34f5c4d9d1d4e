# `--tmp-dir` could be a directory in which another user swaps the launch's program
Case: `neighbours-tmp-dir-of-another-user`. Section: 1. Status: fixed.

**Found by** an independent tester (a model) of what other users of a machine can do.

**How it showed.** The owner of a mode 0777 `--tmp-dir` renamed the launch's directory and made another. The next step ran their program.

**Cause.** Nothing looked above the launch's own directory.

**Fix.** On every machine, each directory and symlink on the way to `--tmp-dir`, `--dir` or `local`'s `TMPDIR` must be root's or the user's, and a directory that others can write must be sticky. A user's private group counts as the user. The shell that starts an agent works from within its directory, so nothing can be swapped before the agent has checked. One bad host fails the launch. The cost is that such a place below a project's group-writable directory is refused. In a user namespace that maps neither, another user's directory cannot be told from root's.

**Test.** `TestATmpDirThatAnotherUserCouldSwapIsRefusedOnAnyHost` and `TestNoDirectoryIsMadeWhereOthersCouldSwapIt`, seen to fail without the fix.

**Tried and wrong.** The fault tests' own directory was mode 0777 and not sticky, so at first none of their jobs started.

**What the fix broke.** `local` refused a `TMPDIR` of mode 0777, which containers often have, and ten cases could no longer run. It now says so and takes `/tmp`.
`TestLocalPassesOverATMPDIRInWhichOthersCouldReplaceItsDirectory` was seen to fail without that. A directory that a flag names is still refused.
