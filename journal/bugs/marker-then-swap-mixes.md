# A data set that gains a name and is then swapped in gives a mixture, behind an export of mergerfs
Case: `marker-then-swap-mixes`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**Kind.** A silent wrong answer. **Promise.** B1, C2.

**Trigger.** During the job: `touch data.next/READY; sleep 3; mv data data.old; mv data.next data`.

**How it shows.** Images of version 1, labels of version 2, exit 0. 3 of 3. The control and ac8aeee8 (2 of 2) give `ESTALE`; ee62eeb2 mixes too.

**Cause.** `looksMoved` needs an old modification time. `altered` also took a change time later than that for a move.

**Fix.** The witness of [the other order](swap-then-marker-mixes-again.md), with the same test, cost and remainder. The case was right in 5 of 5 runs.

**Not built.** `altered` for all but the working directory and those above it. It would fail a job that [copies its results](copied-results-look-like-a-move.md) to any other directory above its input, and miss a swap within a second of the marker.
