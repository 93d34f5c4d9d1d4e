# Outages of milliseconds behind a file server leave files "not found" for the rest of the job
Case: `brief-outage-becomes-missing`. Group: `weak-proof`. Status: limit.

**Found by** an independent tester (a model).

**Cause.** The outage fits between a lookup and the stat that proves its miss.

**Tried and undone.** A second lookup after the proof. In one run 1 file of 6,000 stayed missing, where 40 to 69 had. It also fetches each such miss twice. Any number of lookups can each meet an outage that leaves no stamp.

**Tried again** in 54831882, and removed. Three runs left no file missing, while one beside them without it left 2. But with no fault each such miss is fetched twice under one grant, which breaks promise 2, and two tests of `internal/storage` failed.
Not built: a second, counted fetch only after a mount has shown an outage. That could help only from the second outage on.

**Why it is a limit.** The server itself says that the file does not exist, and its directory has its old stamps before and after. That is all that a true miss shows. Promise 4 forbids changing the answer later.

Run again, the script left 64 files missing, and 48 at 57faf446. Some runs gave no verdict, and exited 137: the outages had used up the three fetches of one lookup, and the rank was killed for that error.
The message then blames the size of the caches, which is wrong. The rank now takes plain errors, and the script showed the bug in two runs of three.

An independent tester (a model) agrees that this is a limit, by running the script, which showed it, and by reasoning about the proof.
