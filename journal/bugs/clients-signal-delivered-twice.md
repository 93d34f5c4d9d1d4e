# The command got each of the scheduler's signals twice
Case: `clients-signal-delivered-twice`. Section: 7. Status: fixed.

**Found by** an independent tester (a model) of the clients.

**How it showed.** One `scancel` gave a task two SIGTERMs, and a handler that was entered twice saved no checkpoint.

**Cause.** Slurm signals all of a step's processes, and `run` passed its own copy on as well. Linux does not tell a process whether others were signalled with it.

**Fix.** Two idle children with all signals blocked stand beside the command, one in `run`'s process group and one apart. A signal is passed on only if it is not pending at the one that stands as the command does. That is read from `/proc`, so it needs no time on a core. It costs two `cat` processes, and a signal that is sent to `run` alone comes 250 ms late. A sender that takes longer than that between two processes still gives two.

**Test.** `TestTheCommandGetsEachSignalOnce`, seen to fail without the fix.

**Tried and wrong.** Having `run` become the command was rejected on paper: it could then not fail a job that the cache gave an error.

**The script is out of date.** Now that the test centre tracks steps by cgroups, its tasks write no count, even with no cache. With `CENTRE=linuxproc` each got one signal, in one run at a7cbcbe9.
