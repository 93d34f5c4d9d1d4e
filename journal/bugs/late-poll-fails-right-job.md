# At a centre, a host that paused as a run ended could fail a right job

Case: `late-poll-fails-right-job`. Section: 10. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** With a directory cached in place, two hosts paused for 5 s after all ranks had finished. The job failed, saying that one "had lost its mount".

**Cause.** A host that misses the poll is polled again before its last word. By then it had given the prefix back, as it had been told to, and took that for a loss.

**Fix.** The agent notes whether its mount was sound when it was told to stop. One that was lost before then is still reported.

**Test.** `TestAPrefixThatWasGivenBackIsNotReportedAsALostMount`, seen to fail.

**Tried and wrong.** Only on paper: the launcher could skip a host whose answer has come meanwhile. But one whose answers are lost, and which still hears, must be asked again.
