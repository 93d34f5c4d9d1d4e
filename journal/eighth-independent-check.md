# The eighth independent check

Since 9491830, fronts are replaced, a rival hedges a stuck root, and a node's jobs share packs and checks. A tester (a model) who wrote none of it checked the promises at cacdaf12.

No recorded call gave a wrong or stale byte or a false `ENOENT`, or wrote. Nothing was fetched more than three times. One new bug lets a read take 34 s, and that has [since been fixed](bugs/next-front-hangs-at-once.md).

## What is promised

- [The five promises](../docs/promises.md) hold while nodes crash, pause, restart or are cut off. With no fault, each byte is fetched once. A fault elsewhere gives a healthy node no error.
- A dead or hung front costs its ranks only time. So does a stuck root, and a last fetch is not thrown away.
- Memories, kept packs, shared checks and known listings never hide a change. Packs are private, and damage to them costs only time.
- `prune` passes over a broken link only if it is not named like a snapshot.
- At a centre, its defaults apply, each job leaves one record, and `status --job` answers only its user and root.
- Snapshots and order files of earlier builds still serve.

## Results

The recorder is [the seventh check's](seventh-independent-check.md#method). It now also kills, stops and freezes fronts, and excuses no error for that. The scripts are not in the repository.

| check | faults | calls | slowest call | most fetches | result |
|---|---|---|---|---|---|
| 55 launches of 4 to 12 nodes, seeds 831 to 839 and 8310 | 143, of which 44 at fronts | 2,557,018 | 10.5 s | 3 | no violation |
| 18 compound strikes during a stall of storage, seeds 8312 to 8314 | | 163,735 | 22.7 s | 1 | no violation |
| `tcfault launches`, seeds 830 and 831, and `run`, 834 to 837 | 197 | 462,697 | 5.4 s | 2 | no violation |
| 279 jobs on one node, five at a time, that share checks | 327 edits | 100,440 | | | nothing stale |
| 6 jobs of two users at a centre, by `run` and by the prefix alone | 72 kills, mostly of fronts | | | | all right and completed |

- **A launch with no fault** and no edit fetched nothing twice.
- **The strikes** killed or froze a front together with its supervisor, lifeline, cache process or rank. A rank that was killed during a call took up to 22 s to go, with its supervisor frozen (at 7027a642).
  If the front is dead and the supervisor, lifeline and watcher are all frozen, calls wait and `SIGKILL` does nothing until they thaw. Readers of input did the same at 9491830.
- **Packs** were cut short, overwritten and exchanged between launches. With sound packs storage served 0 MB of a snapshot's 124, and with a third of them damaged 39.
- **Shared checks** were in use: four jobs at once took 920 operations, and one 397. Edits were made in place with the time put back, by renames and by exchanging directories.
  `ESTALE` was excused only in a directory that was edited during that job. A first run flagged 32 answers, by a rule that overlooked a rename's change to its directory. The four that it printed were `ESTALE`. That seed passed with the rule corrected.
- **At the centre**, each job left one record, the other user was refused its status, and each user's packs had mode 700.
- **Snapshots and order files** of edae2e4 and adc8a08 gave right answers. Three of the 55 launches ran adc8a08 itself. Its memory goes unused, as the changelog says.
- Five removed scripts of fixed bugs in the choice of root, last fetches and restarts all pass.

**Not checked:** separate machines, real NFS or Lustre, over 13 nodes, `prune`, and the end report's warning of changed files. That now looks at one file of each installed package, so it can miss an edit by hand.

## Are the changed tests as strict?

| change | verdict |
|---|---|
| Tests of a lost mount now `ruin` the front, where they killed it. | As strict, with the same assertions. Those that still only kill it are stricter: ranks must get the right answer. |
| In `TestNoRankRunsAnotherProgramWhichever...`, "both held" became "only the tether". | **Looser.** The tether is still tested alone, but a dead front with its supervisor and lifeline hung is not. With a watcher, a read there fails after 22.9 s, where it took 1.2. With none it waits. |
| `TestHelperCancelsTheJobIfItsMountProcessIsLost` hangs the agent, and kills the front. | As strict for the holder. It no longer has a front that hangs. |
| `TestTheMountsOfEndedStepsAreLetGo` counts open files at the end, in place of a limit. | A little looser: it sees a leak, and no peak. |
| Six tests of trials gave way to six of hedges. | **Looser in two points.** Nothing replaces `TestLastFetchesThatArePutOffHoldUpNoOther`, though last fetches are still put off. None of the six bounds how often hedges come. The last fetch is guarded as closely, and late reads better. |
| `TestReadsThatComeOutOfOrderOrTwiceAreOneStream` | Stricter. It names every chunk, once and in order. |
| Two tests of the watcher kill the front before the supervisor. | As strict. With the watchers killed too, each fails three times in three, by running the other program. |
| `TestRanksBeyondTheLimitOnOpenFiles...` admits 24, and not 20. | As strict. |
| `testbed/check` no longer excuses errors after a front is killed. | Stricter. |

The rest are renames and additions.

`TestALargeFileIsReadThoughRootsDiedWithAllGrantsOfItsEntry` once failed under overload, and its output was lost. About 700 runs on starved or paused cores did not repeat that.
It takes the root once, and asks that node for three grants. A forced handover before those fails it with "this node is not the root", and one after them does not. So the likely fault is the test's, but that is not proved.
