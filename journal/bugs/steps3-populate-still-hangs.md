# `MAP_POPULATE` still hangs on a failing file in a process that `/proc` hides

Case: `steps3-populate-still-hangs`. Section: 10. Status: fixed.

**Found by** an independent tester (a model) of the launcher's fixes, and one of the core.

**How it showed.** A process that is not dumpable was still in `mmap` after 40 s. Yama's `ptrace_scope` may hide every process so, which was not tried.

**Cause.** [The fix](populate-hangs.md) goes by the caller's system call.

**Fix.** Where the call is hidden, a thread is killed once the same page has failed for it 1,000 times in a row. A program that retries by itself is told apart by its count of read and write
calls in `/proc`, which Yama leaves readable. The cost: one that is not dumpable shows no count either, and is killed if it retries that often. Yama itself has still not been tried.

**Test.** `TestACallThatPopulatesAMappingEndsThoughProcHidesIt`, seen to fail. `TestAThreadThatRetriesAReadItselfIsNotTakenForOneThatPopulates` holds what must not break.
