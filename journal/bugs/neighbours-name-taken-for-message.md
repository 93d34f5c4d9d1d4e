# A file's name in a log line was taken for a host's message
Case: `neighbours-name-taken-for-message`. Section: 1. Status: fixed.

**Found by** an independent tester (a model) of what other users of a machine can do.

**How it showed.** An error on a file called `x @treecache failed n2 ...` made the launcher give up a healthy host.

**Cause.** Messages share a stream with nodes' logs, and had a fixed tag.

**Fix.** The tag is the launch's random name. The other form, in which `stop` searched the log, had been mended already. The case itself expects `stop` to succeed after an `ESTALE`, which now fails a job whatever the name, so it was run with `TREECACHE_PLAIN_ERRORS=1` for the rank. So mended, it still shows the bug on the old code.

**Test.** `TestAFilesNameIsNeverTakenForAHostsMessage`, seen to fail without the fix.
