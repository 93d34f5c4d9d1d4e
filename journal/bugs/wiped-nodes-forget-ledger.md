# Nodes that were wiped and restarted fetched the same file again without limit
Case: `wiped-nodes-forget-ledger`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** Three nodes got their job through a pipe, and could not reach the job file's directory. All were killed, wiped and started again, four times, with no reboot. Storage served one file five times.

**Cause.** The first root notes its ledger beside the job file. Where it could not, it trusted a machine that had not been booted since the plan.

**Fix.** It then leaves the note in `~/.local/state/treecache`, where a piped job's signature is checked. The second start stops fetching, and says to plan a new job. The case was right in 5 of 5 runs.

**Not chosen.** To refuse such a node would end every launch whose job file is copied to the hosts, since its first start looks the same.

**Test.** `TestAWipedNodeThatCannotReachItsJobFileFetchesNothingAgain`.

**Cost.** Such a job leaves one symlink in that directory.

**What is left.** If the home is not shared either, or cannot be written, nothing that the nodes can write outlives the wipe. Their second start is then the same as a first in every byte that they can read.
The case's rig now gives its user no home, so it shows just that, at 57faf446 too. With a shared home, storage served the file once, in one run at a7cbcbe9.
