# What a host with a lagging clock writes passes for old

Case: `lagging-host-writes-pass-for-old`. Status: fixed.

**Found by** a reviewer (a model), in the documents' limits.

**How it showed.** On storage where each writer stamps its own changes, as on Lustre, a rank whose clock was 10 s behind overwrote a file. It then read the new bytes through the cache, with no error.

**Cause.** Its stamp was earlier than the job's instant.

**Fix.** With such storage in the view, a node admits no rank until its own clock has reached the instant. If that would take over 20 s, it does not start. A healthy host pays nothing, since the launch has waited for the instant already.

**Not built.** To gather all hosts' clocks and widen the skew. A host's answer is late by its way through the tree, so a busy launch would look like a slow clock, and the job would have to be planned again.

**What is left.** A writer outside the job. Nothing of ours runs there, and its stamps are those of a change that was made before the job.

**Test.** `TestWhatAHostWithALaggingClockWritesIsNotTakenForOld` and `TestAHostWhoseClockLagsFarDoesNotStart`. They have real processes, but one clock: mock storage shifts the stamps, and the host's job file shifts the instant. Lustre was not run.
