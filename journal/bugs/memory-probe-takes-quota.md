# A launch memory's probe takes nearly all of a quota for an instant
Case: `memory-probe-takes-quota`. Group: `kept`. Status: open.

**Found by** an independent tester (a model) of 3cbe8d6.

**Cause.** `withinQuota` learns what is free by setting it aside, so a job's own write in that instant can be refused.

**No fix has been tried.** Candidates are `quotactl`, and one probe before ranks start.
