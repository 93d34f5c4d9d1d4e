# The cache process still crashes if others than its ranks reach the hard `ulimit -u`

Case: `others-use-up-threads`. Section: 9. Status: open.

**Found by** the model that [kept room for a node's threads](stress-thread-limit-crash.md), in trying that fix.

**How it showed.** Under `ulimit -u 300`, with a directory cached in place and 100 other processes of the user's, a rank made threads until it was refused. The job failed in 2 runs of 2.
Without those processes it passed in 3 of 3, though one of the three logged two crashes.

**Cause.** Only ranks get the lower limit. From Linux 5.14, a rank in a user namespace has only the threads inside held against it, so those outside come out of the node's room.
A batch script, another job, and a process that a site installation serves without `treecache exec` keep the user's own limit. So does the supervisor, which may start ranks.

**Fix.** None.

**Tried and wrong.** With a directory in place and a hard limit under 4,096, a node [made its threads before ranks started](pids-max-crashes-cache.md) (f609c815), and the case passed in 5 runs of 5.
But all of a user's jobs share that limit. A tester found that under 1,024, on 32 cores, each job held 280 threads and not 67, so only 3 of 6 small jobs started. It was undone.

A namespace that is made under the lower limit holds all of the user's threads against it, but binds the namespace process too, which then crashed.
