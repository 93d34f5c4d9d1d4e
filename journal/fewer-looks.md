# Where do a launch's extra operations go?

A first launch of the full `stack` took 164,000 operations for a target of 140,000, and a second 57,200 for 51,000. A second with `--shuffle` had [become a tenth slower](one-queue.md#figures).
A build that logged each fetch, round and look showed three causes, and each got a small change. **Both targets are still missed.**

The second change, f92d8b73, was reverted, since it [slowed a lone rank on far storage](bugs/only-chunk-slows-lone-rank.md). Below, "all three" and "now" still include it. Without it a full first launch took 159,296 operations.

- **A file's first read never waited for the others.** So each file of several chunks took at least two stats, each with its own looks. Its first group now gathers as later ones do, unless a rank waits and storage has room.
- **Half of the chunks' stats were of small files.** A source beside a `__pycache__` comes without content, and this workload then reads it. Such a file's only chunk was made to go as an inline entry does, and wait for a round in a buffer of its own size.
  The earlier try (8d7f5011) had weighed each chunk at 1 MiB. A rank that wants a piece of such a guessed chunk could wait for that round.
- **A check asked whether its name was cached only before it joined the queue.** Since a9577361, 2,048 checks wait there, so with `--shuffle` 2,500 names of 10,000 were asked twice. A check now asks again at its turn, which leaves 850.

## Each change's gain

All are `tcbench local --compute --nodes 4 --ranks 4` with the logging build, on a quiet machine of 32 cores. Each cell has seconds and operations. In the rows marked \*, two launches ran side by side on 16 cores each.

| | without | with |
|---|---|---|
| the first group, in a full first launch \* | 94.3; 162,245 | 94.0; 159,296 |
| small files' chunks, on top of that (alone on the machine, so only operations compare) | 159,296 | 89.3; 157,514 |
| all three, in a full second launch | 29.4; 57,200 in an earlier sitting | 30.0; 57,353 |
| all three, in a second launch of 10,000 files with `--shuffle`, three runs. Only the third change bears on it. | 14.0 to 14.3; 25,100 to 25,400 | 13.2 to 13.3; 21,900 to 22,600 |
| all three, first launch with `--shuffle` \* | 32.6; 58,352 | 32.0; 56,872 |
| 20 ms away: first, second \* | 33.0; 38,825, and 13.6; 14,727 | 33.3; 37,792, and 13.6; 14,633 |
| `mixed`: first, second \* | 13.3; 25,800, and 12.8; 24,757 | 13.0; 25,124, and 12.1; 23,493 |

In turn with those shuffled launches, d0525c56 took 12.8 to 13.4 s and 21,300 to 22,000. The other rows are one run each.
A first launch has 3% fewer operations, and no gain in time was shown. A real `import` was run only on a busy machine, where it took 17,700 to 18,000 without and 18,000 to 18,100 with, and 7,300 to 7,600 in a second launch with either.

## Why the targets are missed

**A first launch** has 135,100 operations that are no looks, so the target leaves 4,900 for looks. It makes 22,400, where it made 26,200. Looks that fall together are made once, so the rows add up to more.

| looks for | before | now |
|---|---|---|
| rounds that a rank waits for | 5,049 in 1,470 rounds | 5,265 in 1,509 |
| rounds of what is fetched ahead | 4,024 in 502 | 4,673 in 672 |
| rounds of guesses | 5,086 in 426 | 9,502 in 1,249 |
| the stats of chunks | 15,782 after 4,439 stats | 3,874 after 1,071 |

Rounds are small because askers run dry: 907 of the rounds of guesses began when storage had no other such fetch. A step of a sweep now waits for two rounds, one for names and one for chunks, which is why those rounds tripled.
The rest is 37,396 entries that ask for content, 2,621 that do not, 1,037 stats, 2,524 directories, 2,518 listings and 6,794 chunks.

**A second launch** has 48,600 that are no looks: 40,010 checks, 2,525 directories, 2,519 listings and 1,886 chunks of the memory, among others. That leaves 2,400 for looks, and it makes 8,700, in 271 rounds.

**A first `import`** has about 13,800 that are no looks, for a target of 14,000. Of its 4,100 looks, 2,800 are for 470 rounds of what is fetched ahead, with 11 answers each. A second has 900 looks.

## What was tried and not kept

These were switches in the logging build, and were not committed. They count 10,000 files, with five launches at a time unless seconds are given.

| change | case | without | with |
|---|---|---|---|
| 12 steps of a sweep at a time, for 4 | first launch | 37,700 | 37,189 |
| a small round of guesses waits 20 ms on idle storage | first launch | 37,700 | 37,621 |
| three times as much may wait for rounds, and checks weigh nothing | first; second | 37,711; 13,989 | 37,675; 13,998 |
| a rank's stat of a name that has a check waits as a hurried check does | second with `--shuffle` | 13.3 s; 22,609 | 11.4 s; 17,705 |

The first gains too little for a change to every sweep. The last is a real gain, but a lone rank that leaves its trace would wait 50 ms for each file while the checks last. That follows from the code, and was not measured.
