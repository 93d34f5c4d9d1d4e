# One bad host of three stopped the start, if it was the first
Case: `clients2-one-seed-stops-start`. Section: 10. Status: fixed.

**Found by** an independent tester (a model) of the clients.

**How it showed.** With the first host firewalled, slow or killed, the other two "cannot fetch treecache from other hosts", and the job failed after 30 s.

**Cause.** A job of three hosts had one seed. In any job, seeds that were half a second slower than the first were no source.

**Fix.** There are now three seeds, or half of the hosts rounded up, so a job of up to six loses its majority with them. Seeds that are still starting are sources too, and their children try the seeds in turn. A dead seed costs the hosts below it a second. A larger job is still lost if all three seeds are bad and one of them has started.

**Test.** `TestNoOneHostCanStopTheStart`, seen to fail without the fix.
