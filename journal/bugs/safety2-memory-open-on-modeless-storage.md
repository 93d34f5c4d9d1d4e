# A memory copied private software to storage that opens new files to everyone

Case: `safety2-memory-open-on-modeless-storage`. Section: 1. Status: fixed.

**Found by** an independent tester (a model) of what other users can read or change.

**How it showed.** On storage that overrides the mode of new files, a stranger read a 0600 key from a memory.

**Cause.** Only a save checked the mode that storage had given.

**Fix.** A new memory's directory is closed with `chmod`, and any is then checked as a save's draft is. If it is open, the launch says so and has no memory. One that was there already is not changed, since a colleague
can give its name to another of the user's directories. The file that has the size is no longer waited for if it is a FIFO.

**Test.** `TestAMemoryThatOthersCanEnterIsRefusedAndLeftAsItIs` and `TestAFIFOInPlaceOfTheSizeIsNotWaitedFor`, seen to fail without the fix.
