# A frozen program loaded the live library from its working directory

Case: `frozen-program-loads-library-from-workdir`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** With an empty entry in `LD_LIBRARY_PATH`, a relative RPATH, or a library that was linked by a relative name, the program ran a library that was built while the job waited, and exited 0.

**Cause.** The launch passed over empty entries, and the outline over relative paths.

**Fix.** An empty or relative entry that leads into frozen code gains the prefix. A relative name or RPATH is followed from the launch's working directory, and is then treated as [an absolute one](../outline.md#rpaths) is: the job fails if it needs a library that has changed. A later step that starts in another directory is not covered.

**Test.** `TestACommandThatLoadsItsCodeThroughTheCacheIsNotRefused` and `TestNoFrozenBinaryLoadsAChangedLibraryByARelativePath`.
