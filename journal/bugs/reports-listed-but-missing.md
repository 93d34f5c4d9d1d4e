# A name that was listed but missing was asked for about 45 times

Case: `reports-listed-but-missing`. Section: 9. Status: open.

**Found by** an independent tester (a model) of faults that other projects' users have reported.

**How it showed.** `stat` took 10 s and gave `EIO`, and every later one began again.

**Cause.** A listed name that could not be found was always put down to the client's cache, and retried.

**Fix.** On FUSE the root makes at most three lookups, the last after 10 s, and then records `EIO` for the job. It is not `ENOENT`, since a fault could have given that.
The planner gives up at once. The case still fails: it counts the launcher's two lookups with the root's two, and allows three.

**Test.** `TestNameThatIsListedButMissingIsAskedForThreeTimes`, seen to fail without the fix.
