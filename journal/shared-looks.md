# How can the looks above each answer be made cheap?

On FUSE, SMB and 9p an answer is proved only once [the directories above it](bugs/memory-swapped-clone-mixes.md) have been seen unmoved. At 57faf446 each answer had its own stats of every other one.
Only those that ended together shared them. A first launch of `stack` took twice the operations of 3cbe8d6, and a second three times.

**The rule stays:** no answer leaves the root until stats that began after it have covered its ancestors. But one stat covers every answer that came before it, so answers now wait for a common *round* of looks.

## The design

- An entry or a listing that storage has answered leaves its place in the queue and its lane, and holds no descriptor. Its content lies in a buffer of its own size (`origin/rounds.go`).
- A round looks at the fewest directories that cover each directory or its parent, the deepest first (`storage/above.go`). A look goes by paths too, so only a later look above it shows that it was not led into a clone.
- A round begins at once if storage has no other entry or listing that is as urgent. Otherwise an answer waits at most **10 ms if a rank wants it, 50 ms if it is fetched ahead, and 500 ms if it is a guess**. A check of the launch memory waits one class longer, since it is of no use before the rest of its run.
- The prover's workers go on to the next check as soon as storage has answered.
- A save takes its answers at once, makes a round every second, and uses nothing before a last round has passed. So does `snapshot diff`.
- Chunks and pieces join no round ([a file's only chunk did for a while](fewer-looks.md)), and are checked inside their group's stat as before. An earlier try, which is reported and was not repeated, had them wait: scattered readers then got 351 errors, and a lost root cost many more chunks.

| what could go wrong | what bounds it |
|---|---|
| answers that are granted and not delivered are lost with the root | Only a first fetch with two to spare waits. They weigh at most half of what may be unkept, 64 MiB in a small job, at 16 KiB or more each. Beyond that a fetch looks for itself. |
| a look hangs, and holds up the healthy answers of its round | A round gives up once no look has ended for a second, or for eight times the latest stat. Its answers queue again, and each looks for itself. |
| a round and a fetch wait for each other | A round takes no place in the queue, and waits for no fetch. Up to twice the window's size of its looks go beside the window. |
| a rank comes to want an answer that waits | Its directory's answers get an urgent round. |
| the root steps down, or closes | A round needs no ledger, so it ends, and content is handed in as any late read is. The root's end releases all who wait. |

## Figures

`tcbench local --workload stack --files 10000 --bytes 1500MB --compute --nodes 4 --ranks 4`, on 32 cores with nothing else, one run each. Each cell has seconds and operations.
3cbe8d6 ran in another sitting. Where a first launch is in brackets, it prepared the second and storage had no cap. The last column still had the ramp that is described below.

| | 3cbe8d6 | 57faf446 | with rounds |
|---|---|---|---|
| first launch | (11.9; 34,307) | 34.2; 63,452 | 22.2; 39,010 |
| second launch | 6.9; 12,723 | 21.6; 42,260 | 7.5; 13,570 |
| first, storage 20 ms away | (19.7; 33,394) | (26.4; 40,752) | (27.6; 38,093) |
| second, 20 ms away | 9.2; 12,718 | 17.4; 28,815 | 11.8; 14,686 |
| second, with `--shuffle` | 8.6; 12,484 | 26.1; 49,694 | 12.9; 21,586 |
| second, `mixed` | not run | 16.8; 32,825 | 13.1; 25,166 |

On busy cores, operations only:

| | 3cbe8d6 | without rounds | with rounds |
|---|---|---|---|
| a real `import`, one rank: first; second | 13,023; 6,364 | 33,163; 15,499 | 17,190; 8,132 |
| a file in a save of 10,000: first; unchanged | not run | 4.33; 3.33 | 2.93 to 3.22; 1.22 to 1.24 |
| a file in a preload at 100 operations a second | | 4.1 | 3.1 |

## What each change gains alone

Each row takes one thing away.

| without | case | with it | without it |
|---|---|---|---|
| leaving the queue and the lane | second launch | 7.5 s; 13,570 | 23.2 s; 15,120 |
| the prover's going on | second launch | 7.5 s; 13,570 | 12.0 s; 23,346 |
| a shorter wait for what is fetched ahead, and while storage has room (8bb5c4e8 lacks both) | first; second launch 20 ms away | 27.6 s; 11.8 s | 29.4 s; 13.7 s |
| | second launch, near | 7.5 s; 13,570 | 7.6 s; 13,289 |
| about 22 followers of imports, for 5 | first `import` | 17,190 | 20,526 |
| waiting until storage has no other such fetch, for a small round | first `import`, two ranks without | 20,526 | 26,190 |
| the deepest first, where no rank waits | first; second launch 20 ms away | 27.6 s; 11.8 s | 24.4 s; 10.6 s |

The last row is a price. It is paid because the looks of a large round are spread over far more time than those of one fetch, in which a second swap could hide the first.

## Where the targets are missed

[At full size](../docs/figures.md#software-from-live-storage-on-one-machine), in turn with 57faf446, a first launch takes 161,000 operations for a target of 140,000, and 1.39 times the floor for 1.15. A second takes 57,500 for 51,000, and 1.35 times.
An earlier sitting, of c7300c79 with [the renames](one-vocabulary.md), gave 89.1, 90.7 and 88.3 s, and 29.8, 29.6 and 30.4 s. The rest of this paragraph is of that one. The slowest call of a first launch rose from 0.3 s to 0.5 or 0.6, and the root's RAM in a second by about 45 MiB.
Storage served 1,770 to 1,840 operations a second in a first launch and 1,920 to 1,970 in a second, and the cores were 60 to 75% idle. Ranks spent about 70% of their time in opens, of which the slowest 1% took 42 ms in a first launch. So both wait for storage, and only fewer operations will help.
An unchanged save was not run at full size. Four times its figure is 49,600, for 50,000. The rest of this section counts 10,000 files.

- **A first launch** has about 33,300 operations that are no looks. Of its 5,700 looks, **3,400 follow the 1,000 stats of large files' chunks**, which join no round. Guesses take 1,300, and what ranks wait for or is fetched ahead 1,700; some are shared.
- **A second launch** has about 11,900 that are no looks, which is already 47,700 at full size. Of its 1,650 looks, 600 are for directories and 950 for checks. Second stats of hurried checks fell to 31: ranks now wait at a round, behind the prover.
- **A first `import`** has 4,200 looks. It is a chain, so its 530 rounds of what is fetched ahead have only 11 answers each, in 5 directories. 48 followers gave 16,565, but [more keep ranks waiting](first-import.md).
- **Ranks in orders of their own** wait for lone files in directories that share little but the top. Each then costs two or three looks, as before: 5,100 of the 8,800 with `--shuffle`.
- **Storage 20 ms away** is bound by round trips, and a round adds one for every two levels.

## What it costs in proof

- [A swap that a new name hides](bugs/swapped-clone-with-new-name-mixes.md) can now be hidden for longer after a read: by the wait above and the round's own time, and by a second in a save.
- Looks that a rank waits for, and those after chunks, go side by side as at 57faf446. A second swap further up, within that one round trip, can still lead the lower look into a clone. This follows from the code, and no case shows it.

## What failed

- **Small first rounds, growing from 64 answers to 1,024** (8bb5c4e8), so that ranks would start sooner. Without them a second launch took 7.4 s and 13,393 operations, so they went.
- **Beginning a small round once it has twice as many answers as storage has left.** With five followers that was a round for every two answers.
- **Not beginning a round while another is under way:** 20,364 operations for 20,526 in a first `import`. It was not committed.
- **Short waits for the memory's checks too, while storage has room.** The prover keeps the queue empty on purpose, so at 20 ms a second launch of 5,000 files took 8,340 operations for 7,045.
- **Waiting 10 ms, and not 50, while storage has room:** 2,200 looks for 960 in a first launch of those, and no sooner.

## Tests

`TestASwapIsNotHiddenByAnotherAboveItDuringTheRound` plays two nested swaps on a server that goes by paths, and fails if the looks go side by side.
`TestWhatADeepStackCostsStorage` counts launches and saves of 10,000 files. Without rounds it gave 4.67, 3.83, 4.33 and 3.33 operations a file, for budgets of 4.3, 1.8, 3.6 and 1.4. With them, on busy cores, it gave at most 3.75, 1.45, 3.22 and 1.24.
