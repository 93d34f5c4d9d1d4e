# A stream that outran the disk was not always noticed, so a test failed now and then

Case: none. Section: 13. Status: fixed.

**Found by** a run of CI.

**How it showed.** `TestThePageCacheTakesABurstThatASlowDiskCannot` saw no buffered write. With the race detector, 6 of 12 batches of 15 to 40 runs had such a failure.

**Cause.** Only a writer looked whether memory was crowded, just after its own write had made room. It saw the crowd only if the stream had woken at that very moment.

**Fix.** The stream notes it when it has to wait, as the manual says.

**Test.** The same test, unchanged.
