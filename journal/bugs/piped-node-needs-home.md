# With the help's piped line, every `treecache node` asks the home's storage for a secret, and none starts if that stalls for 8 s
Case: `piped-node-needs-home`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** Each node exited after 5 s. 3cbe8d6 was right.

**Cause.** The check of the signature had the patience meant for a secret that one can do without.

**Fix.** It waits two minutes.

**Cost.** Each piped node still reads one symlink in the home, and a longer stall still stops it.

**Test.** `TestAPipedNodeOutlastsAStalledHome` failed without the fix. The case is right 5 of 5.
