# A write that beats the view service succeeds under `/treecache`, and keeps that one mount writable while its file is open
Case: `view-write-gets-through`. Group: `harmless-site`. Status: limit.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** A program opened a file for writing as its volume was mounted. All later mounts then stayed writable too.

**Cause.** Linux repeats a mount with its original's flags. The service made the whole tree read-only in one call, which one busy mount failed.

**Fix.** In part: each mount is now restricted by itself, so no other stays writable. The first write still passes, since no flag applies to mounts that propagate later.

**Attempt.** A trial build had private, read-only binds, and made them again after each change. Straight after each of 20 mounts, no write passed (13 do today), but a file that exists was missing all 20 times (never today), and a process inside the view lost its working directory. That is worse, so it was dropped.

**Test.** `TestNoWritePassesTheViewByALinkOrBesideAnOpenFile` covers the part that is fixed. The case still showed the first write in 5 runs of 5.

**Why it stays.** A mount either arrives in the view with its original's flags, or does not arrive until the service has copied it. So one gap or the other is there for as long as the service needs.
A fixed list of binds has neither, but cannot show what is mounted later. It would refuse every `site.conf` that lists automounted storage, and those must keep working. The write needs the user's own rights, and lands where the ordinary path would put it.

An independent tester (a model) ran the script, which showed the first write, and agrees by reasoning alone: no command of ours comes before that write, so nothing can refuse it.
