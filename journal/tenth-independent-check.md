# The tenth independent check

A tester (a model) who wrote none of the changes since 57faf446 checked the promises with new seeds. The aim was [the rounds of looks](shared-looks.md), for which the root's answers now wait.

In 39 launches with 547 faults and 3.3 million calls, **one file was served with wrong bytes**. [That bug](bugs/output-then-rollback-mixes.md) has since been fixed, and 57faf446 has it too.
No call gave a false `ENOENT`, wrote, or took over 26.2 s. Nothing was fetched more than three times. Nothing was found that the rounds brought.

## What is promised

The requirements, the design and [the manual](../docs/promises.md) promise the following, while nodes crash, pause, restart with an old, empty or damaged disk, or are cut off.

| promise | result |
|---|---|
| 1. Every byte is storage's at the start, or the snapshot's. Otherwise there is an error. | **Broken** by finding 1 |
| 2. Each byte, listing and missing path is fetched at most 3 times, and once if nothing fails. | Held on the stand-in. Plain bindfs counts nothing. |
| 3. Every call ends within 30 s. | Held. The slowest took 26.2 s, in a launch in which storage stalled for 33 s. |
| 4. A missing path is missing everywhere, and no failure is reported as `ENOENT`. | Held |
| 5. Writes are refused. | Held |
| A fault elsewhere gives a healthy node no error. | Held, but for the events that the manual lists as stopping a job. Findings 2 and 3 are such events. |
| A job that was given an error does not exit 0. | Held in the five launches that checked it, and in the small launches below |
| A launch memory hides no change, and a save holds the true tree or fails. | The memory is **broken** by finding 1. Saves held. |

## Method

The recorder and checker are an earlier tester's, and are not in the repository. Each of 3 to 7 nodes has its own network, disk and storage client, and runs as an ordinary user.
Ranks record every call. The checker compares bytes, attributes, listings, link targets, errors and times with storage's own disk, and takes the counts of fetches from the stand-in.
It found all 33 wrong answers that were planted in a record. These parts are new:

- **A stream of small files.** Eight threads on each node read through up to 17,000 files, with storage capped at 500 to 2,000 operations a second.
- **Faults aimed at the root**, which was killed, frozen for up to 35 s, or crashed, while storage stalled. The earlier pauses were by `SIGSTOP`, which treecache undoes within 5 s. From 24f03dd8 on they use the freezer.
- **bindfs** as storage, alone or over the stand-in.
- **Aimed swaps.** Just as storage opens something in a directory, that or its parent is exchanged with a twin, and mostly put back within milliseconds. The twin has the same sizes and times, and other bytes.

A build with no looks above its answers showed that the swaps can find a wrong answer. It gave one in each of two launches, of 494 and 829 swaps.

## Results

| commit | seeds | launches: live; memory; snapshot | faults | changes to storage | calls | slowest call | most fetches |
|---|---|---|---|---|---|---|---|
| 7f152ade | 10101 to 10161 | 14; 6; 2 | 315 | 1,764 | 1,836,977 | 25.5 s | 3 |
| 24f03dd8 | 10138, 10191 to 10195 | 4; 2; 1 | 82 | 1,845 | 980,100 | 10.1 s | 3 |
| 8eb36bc3 | 10201 to 10206 | 4; 2; 1 | 118 | 1,016 | 393,580 | 26.2 s | 3 |
| ae6544d6 | 10231, 10232 | 1; 2; 0 | 32 | 426 | 134,549 | 10.2 s | 3 |

Ten of these were on bindfs. The last three builds, 8eb36bc3, 1c063003 and ae6544d6, have the same `internal`.
The checker also met what the manual admits: a directory's later attributes, a short count before an error, and ranks that are killed when an outage drops their tree in place.

A small tree of 288 files had one aimed swap in each launch or save. These ran at 7f152ade, 24f03dd8 and 1c063003.

| | wrong | the build with no looks |
|---|---|---|
| `run` on bindfs | 0 of 104. The 98 that gave `ESTALE` all exited 1. | 9 of 20 |
| `snapshot save` on bindfs and the stand-in | 0 of 101. Ninety were refused, and 11 were right. | 6 of 36 |

`tcfault run` at 24f03dd8, with seeds 10171 to 10174, found no violation in 46,301 calls with 123 faults. Nor did `tcfault launches`, with seeds 10181 to 10184 at 24f03dd8, 1c063003 and ae6544d6, in 304,271 calls with 147 faults.

**A lost root costs somewhat more second fetches than before.** These are single runs with the same seed, and faults fall differently in each.

| files fetched again, of all that were fetched | 57faf446 | with rounds |
|---|---|---|
| the root's cache process is killed or stopped | 20 of 6,063 | 44 of 7,074 |
| roots are also frozen and crashed, and storage is 20 ms away | 57 of 2,546 | 75 of 2,934 |

## Findings

1. **[A directory that has gained a name, and is later swapped and put back during a read, gives the other version's bytes.](bugs/output-then-rollback-mixes.md)** The job exits 0, and the launch memory keeps the bytes.
   It showed once, with seed 10195, under a directory in which others had been swapped. The manual said that such a mixture needs a clone or mergerfs. It does not, and the known issues now say so.
2. **Some preloaded files are out of reach without the root.** After a `--preload` of 10,000 files into five caches of 128 MiB, the root was stopped while storage failed. Of 400 reads, 3 and 4 gave `EIO` after 10 s, and at 57faf446 1 and 2.
   None did with a quarter of the files, or with caches of 400 MiB. The cause is probably that `IsKept` counts the root's own copy, once second replicas have been evicted; that was not proved. The manual promises only what is cached on a node within reach.
3. **With `--max-fetches 2` and crowded caches, lost nodes spend files' fetches.** One launch had 8 `EIO`s, and the same at 57faf446 had 56. The manual lists this event.

## Runs with no verdict

- The tester twice ran too much at once for its limit of 2,500 processes and threads. That spoilt two launches, three series of `tcfault launches`, and three batches of small launches or saves. Each said that it could not make a process or thread.
- Three `tcfault` jobs were given `wipe` among other faults, by mistake. That fault ends a job, so they found no root afterwards. Their records had no violation. One more job, and one series that was then run whole, were cut short by the tester's own time limit.
- Two launches with seed 10205 shared a log. Both passed, and one is counted.

## Not covered

More than 7 nodes, separate machines, Slurm, a site installation, real NFS or Lustre, and passes over large input. Clones with the same inode numbers were not swapped in, and no writer held a lock.
A snapshot was served only in place, except in the small tree. The machine was heavily loaded by other work, so times say only that the deadline was kept.
