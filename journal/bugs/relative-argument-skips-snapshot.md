# Where a snapshot is served only by the prefix, an argument such as `../data` reads live storage, and the job exits 0
Case: `relative-argument-skips-snapshot`. Group: `past-the-cache`. Status: fixed.

**Found by** the developer (a model) who fixed [`tools-symlinked-path-skips-snapshot`](tools-symlinked-path-skips-snapshot.md), of which it is the rest.

**Cause.** Only absolute paths gained the prefix.

**Fix.** So does a word that begins with `./` or `../`, if it names something saved, and the rank works outside that tree. [Other relative words](bare-argument-skips-snapshot.md) remain.

**Cost.** Such a path is now read-only, as it is where the snapshot is in place.

**Test.** `TestWhichPathsGainThePrefix` failed without the fix. The case is right 5 of 5.
