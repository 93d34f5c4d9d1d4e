# What did each change to the node gain?

[The profile](stack-profile.md) found many small costs in a later launch, and one chain of wake-ups in a first. These are the changes, with its set-up: one node of 4 cores, 4 unbound ranks, and the full stack from a snapshot.
The machine's speed drifted by up to 40% in two hours, so builds ran in turn, and only figures in one table compare.

## Each change alone

Each row is 8963c70 with one change taken out, in three rounds.

| a later launch | seconds | the node's CPU seconds |
|---|---|---|
| **all** | 10.2, 8.9, 9.4 | 19.0, 16.7, 18.0 |
| without slack for a read's last frame | 10.8, 9.8, 10.6 | 20.8, 19.6, 21.1 |
| without the warmer's open directories | 11.1, 9.1, 10.5 | 21.4, 17.4, 20.8 |
| without the directories' filters | 10.1, 9.3, 11.0 | 18.7, 18.0, 21.3 |
| with a third lookup for each file | 9.1, 10.5, 10.1 | 17.5, 20.4, 19.5 |

| a first launch | seconds | CPU seconds, with the spinners' |
|---|---|---|
| **all** | 14.5, 18.0, 17.3 | 35, 47, 43 |
| the reader polls, with no spinners | 17.6, 20.8, 18.6 | 25, 29, 26 |
| no polling, spinners or filters | 20.1, 21.8, 20.9 | 18, 21, 20 |
| the sweep has its old room | 17.6, 21.0, 19.1 | 45, 53, 48 |

| a quarter of the stack, or `import` | without | with |
|---|---|---|
| the warmer fetches ACLs: another user's files, a later launch | 3.4, 3.7 | 3.0, 3.1 |
| a sweep starts once ranks have been all over a snapshot: `--shuffle` | 5.7, 5.6 | 4.3, 4.3 |
| the same: `--reorder` | 6.8, 7.1 | 5.4, 5.3 |
| steps are filled in order: the wait at `import`'s first gate | 0.17 | 0.09 |
| the warmer's table of descriptors grows once: `walk`, a later launch | 1.13, 1.01, 0.88 | 0.98, 0.83, 0.87 |

Not timed alone were the table of records, the cheaper replay, cores for each urgency, and the end of a convoy's last hold.

## Keeping cores awake

[An earlier entry](unknown-misses.md) ruled spinning out, since the cores may be another job's. It is now done where they are the job's own.
The spinners have a process to themselves, because [a thread that may starve must hold nothing](same-core.md). Alone, one took 90% of a core. Beside busy loops on both of the job's cores it took 8%, and after the search nothing.

One idle core is enough for Linux to move the rank, so a node with more cores than ranks polls as before. The reader does not read the rank's core from `/proc` itself, since that can wait for a lock which the rank holds.

## Other shapes

Single runs of a quarter of the stack, with a new seed. Each cell is a first launch from the snapshot, and a later one.

| seconds | ac85435 | with the filters, the spinners and the sweep's room |
|---|---|---|
| `stack` | 5.4, 3.3 | 4.9, 3.0 |
| `--shuffle` | 5.6, 3.8 | 5.6, 3.1 |
| `--reorder` | 7.1, 4.4 | 7.3, 4.1 |
| `--late 2s` | 5.2, 3.4 | 3.9, 3.2 |
| `--bind` | 4.0, 2.7 | 3.8, 2.9 |
| `--cores 2` | 8.2, 5.3 | 5.6, 4.3 |
| `view` | 6.5, 4.2 | 5.3, 3.2 |
| `mixed` | 1.6, 1.6 | 2.1, 1.6 |
| `walk` | 0.9, 0.6 | 0.9, 0.7 |
| 16 ranks on the 4 cores | 8.2, 5.3 | 5.7, 5.4 |
| 400,000 files of 1 GB in all, with two misses each | 62, 53 | 49, 42 |

The wider rule for sweeps then mended the two shuffled rows, and `mixed` came back to 1.6 with the shorter hold. A later `walk` is still about 0.03 s slower, since the warmer checks access to each name.
With 400,000 files the node holds 800 MB, the trace ends at a million names, and the one reader limits the rest. 64 ranks on 32 cores were not timed.
In one sitting the kernel's squashfs took 5.2 s, `squashfuse` 14.3 and staging 3.2. This kernel decodes squashfs on one core only.

A later `import` from a snapshot took 5.8 to 5.9 s, and a first 6.6 to 7.2, where a warm run took 4.5 to 4.9. That is 1.23 and 1.44 times, against a target of 1.15.
Four ranks fill four cores, so the node's 2.6 CPU seconds all count, and Python starts 0.4 s after the clock does.

## What did not pay, or cannot be done

| idea | verdict |
|---|---|
| one lookup for a filled file | [A store must go to an inode that no rank can reach](stores.md), so a file needs a secret name and its real one. |
| no request for another user's ACL | Linux stops asking only for the whole mount, and live storage may need an ACL at any time. The warmer now makes the request, so no rank waits for it. |
| no second hashing | It is 0.3 CPU seconds, and it is how the front knows that the arena did not change under it. |
| the batch class for the warmer and the reader; 32 lanes | They saved 0.3 CPU seconds here, and under 1 on small machines. |
| two or four fillers, not three | Within the noise. |
