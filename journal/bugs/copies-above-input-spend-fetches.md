# Copies into a directory above the input use up its fetches, and fail saves
Case: `copies-above-input-spend-fetches`. Status: open.

**Found by** an independent tester (a model). It is a right job that fails, and no wrong answer. It began with [the doubts](output-then-rollback-mixes.md) of b38c4dfb.

**Trigger.** Storage goes by paths (bindfs). The input is `me/run/in`. `cp -a`, `tar x` or `rsync -a` copies new results into `me/run`, and so sets its times, while `me` gains a name.

| copies, on a busy machine | launches that failed | saves that failed | at 57faf446 |
|---|---|---|---|
| `cp -a` every 0.1 s (the script) | 17 of 18 | not run | 0 of 6 launches |
| `cp -a` or `tar x` every 0.3 s | 8 of 12; one more exited 2, cause unknown | 12 of 12 | 0 of 6 of each |
| `rsync -a` every 0.3 s | 0 of 6 | 4 of 6 | 0 of 3 of each |
| any of them every 1.5 s | 0 of 9, with 35 to 102 second fetches each | 9 of 9 | not run |
| any of them once | 0 of 9 | 8 of 9 | not run |

The script itself showed nothing in 18 launches with copies every 0.3 s. Loops of `touch`, copies beside the input, and copies with a quiet parent cost nothing.

**How it shows.** A rank gets `EIO`. The message says that the file has been fetched three times, and blames the cache's size or storage. A save says that the tree changed.

**Cause.** Each new change time of `me/run` voids the reads under way, and each voided read is a fetch.

**Tried.** With second fetches kept out of the rounds of looks, so that they are exposed for less time, 3 of 12 launches still failed at 0.3 s. That was not kept.

**No sound rule was found for launches.** A copy leaves the stamps that a new name and a swap leave, and bytes do not show which tree gave them. So a read that meets one must be made again, and promise 2 allows three.
A modification time that has gone back shows that times were set, but not that no swap followed. A save has no such limit, and could read the doubted answers again. That was not built, so the row stays open.
