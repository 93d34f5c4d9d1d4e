# A named pipe in the cache hung its reader, and lost what was written

Case: `core-fifo-hangs-and-takes-writes`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** A read was still blocked after 35 s. A write succeeded, reached nobody, and the job exited 0.

**Cause.** Linux opens a named pipe without asking the mount, and makes a pipe of the mount's own.

**Fix.** The kernel keeps no lookup of a pipe, and one that is made for an `open` gives `EIO`. Its attributes stay true. A caller that `/proc` hides still gets the pipe: to refuse it would fail its `ls -l` too.

**Cost.** Two processes on one node can no longer meet at a pipe that lies in a directory in place. [That is mostly fixed since](pipe-in-place-kills-ranks.md).

**Test.** `TestANamedPipeShowsAsItIsButCannotBeOpened`.
