# Outages of milliseconds behind a file server leave files "not found" for the rest of the job
Case: `brief-outage-becomes-missing`. Group: `weak-proof`. Status: open.

**Found by** an independent tester (a model).

**Cause.** The outage fits between a lookup and the stat that proves its miss.

**Tried and undone.** A second lookup after the proof. In one run 1 file of 6,000 stayed missing, where 40 to 69 had. It also fetches each such miss twice. Any number of lookups can each meet an outage that leaves no stamp.
