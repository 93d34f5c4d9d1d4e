# At a centre, some kills of a host's listener still fail a job, or go unnoticed

Case: `centre-killed-listener`. Section: 10. Status: open.

**Found by** an independent tester (a model) of a centre's installation, and its developer (a model).

**How it showed.** A listener was killed in the first 0.3 s of a `run`. In 3 tries of 4, that host's ranks waited 25 s and failed.
And by the code, if the holder, the listener and the standby are all killed, calls with no live front give `ENOTCONN`, and nothing ends the job.

**Cause.** A `run` asks each host for an agent only once. And a FUSE connection ends with the last process that has its descriptor.

**Fix.** None for these. A host now rejoins the job's own cache, and [the standby](../holder.md#if-both-die) outlives a kill of every process that is named treecache.
