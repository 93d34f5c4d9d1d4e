# On a server of an unknown type that answers a forced stat from its own cache, a rank reads old and new bytes
Case: `server-keeps-attributes-mixes`. Group: `weak-proof`. Status: open.

**Found by** an independent tester (a model), with a mock of DAOS dfuse.

**Cause.** The proof of a read is a forced `stat`. That passes the kernel's cache, but not the server's own.

**What is refused.** The types that are [known to do this](../file-system-table.md). With `TYPE=daos` the script reads nothing (one run).

**Why the rest is a limit.** Such a server says of a file that has just been overwritten exactly what an honest one says of a file at rest. FUSE has no request for the lifetime of a server's cache,
and a client cannot measure it: its own writes go through that server, which then knows of them. A fixed wait before each proof would be a guess, which a server that keeps attributes for longer defeats, and would slow every honest one.
To refuse all unknown FUSE storage would refuse the honest ones too.

**Test.** The script showed it in each of two runs, and its control gave `ESTALE`.

**The fix that is left** is to refuse all FUSE storage of unknown type, which the design rules out: it keeps such storage.

An independent tester (a model) agrees that this is a limit, by running the script, which showed it, and by reasoning about the proof.
