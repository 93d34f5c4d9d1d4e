# A frozen job failed for a library that it never loads

Case: `unused-library-fails-frozen-job`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** An extension had an RPATH into the environment. Its library was upgraded while the job waited, and the launch was refused.

**Cause.** Since 2b59af1c, the launch checked the libraries of all frozen binaries.

**Fix.** A library is checked [only when a process opens or runs a binary that loads it](../outline.md#rpaths).

**Test.** `TestNoFrozenBinaryLoadsAChangedLibrary`.
