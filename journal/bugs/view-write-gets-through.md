# A write that beats the view service succeeds under `/treecache`, and keeps that one mount writable while its file is open
Case: `view-write-gets-through`. Group: `harmless-site`. Status: open.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** A program opened a file for writing as its volume was mounted. All later mounts then stayed writable too.

**Cause.** Linux repeats a mount with its original's flags. The service made the whole tree read-only in one call, which one busy mount failed.

**Fix.** In part: each mount is now restricted by itself, so no other stays writable. The first write still passes, since no flag applies to mounts that propagate later. By reasoning, a view with no propagation would show a new mount as empty for a moment and break automounts, which is worse.

**Test.** `TestNoWritePassesTheViewByALinkOrBesideAnOpenFile` covers the part that is fixed. The case still showed the first write in 5 runs of 5.
