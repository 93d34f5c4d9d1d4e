# Can read-ahead do without detectors?

[One function fetched](slices.md#one-rule) every forecast, but streams, strides and seeks were each recognised by code of their own. A run changed from one kind to another, with nine fields to tell which it was.

| option | why not, or why |
|---|---|
| a map of each file's touched chunks, as Linux has | It cannot leave out what lies between a stride's blocks, and sharing the budget needs a table of runs anyway. |
| look back from each read at multiples of its last step | It needs no runs, but scattered reads would earn a guess only by chance, long after today's eighth of the file. |
| **guess everything, and let reads pay for the guesses** | It was the only one built. |

A read that nothing foresaw begins three runs: onward, the same step again, and anywhere in the file. They have one type. Each later read is credited to the run that foresaw it best, and credit buys the window.
No run changes its kind. Ranges that meet are merged, which covers reads out of order, `memcpy` backwards, and threads that take blocks in turn.
The three still differ in what they foresee and in the proof that they need, and `seeks.go` still chooses between chunks, slices and pieces. The package is no smaller.

## Replays

Made-up reads, with no kernel. Each cell has the chunks that a read waited for, and those fetched in vain.

| pattern, and chunks used | before | now |
|---|---|---|
| four threads take 1 MiB in turn, 1,024 | 895, 0 | 3, 0 |
| half of all reads skipped, 1,019 | 714, 1 | 569, 2 |
| a stream beside seeks in an index, 208 | 9, 60 | 9, 5 |
| one thread reads eight streams, 400 | 5, 126 | 7, 123 |
| one thread reads two columns of each row, 204 | 204, 0 | 204, 0 |

Fourteen more, with shards, 200 streams, 100 strides and random reads in 100 files, gave the same counts with both. A seek takes up to 5.5 µs, where it took 2.7.

## Workloads

`tcbench local --ranks 2 --files 8 --bytes 500MB --compute` on 4 cores of a busy machine, with the builds in turn. The median seconds of three runs, which differ by up to a half.

| | 1 node: before | now | 4 nodes: before | now |
|---|---|---|---|---|
| `input` | 1.07 | 1.01 | 3.14 | 2.80 |
| `parts` | 0.94 | 1.00 | 2.01 | 2.26 |
| `samples` | 0.98 | 0.95 | 2.20 | 2.01 |
| `random` | 1.10 | 0.98 | 3.25 | 2.98 |
| `strided` | 0.79 | 0.72 | 2.32 | 1.97 |
| `mmap` | 0.74 | 0.67 | 1.23 | 1.19 |
| `memcpy` | 0.60 | 0.74 | 1.30 | 1.20 |

Where a median is worse, the two builds' runs overlap. A first `import` took 11.8 and 11.6 s before, and 11.2 and 9.4 now, with 440 and 435 MB from storage against 418 and 403.
A file in `bin` has since counted as a library, because seeks in a Python of 31 MB had fetched its 24 MB of debugging data. That was not timed.

## What failed

- With merging alone, shuffled records of 128 KiB grew together into streams, and only 78 to 83% went by pieces, where 93% must. Now a seek halves the credit of its thread's short runs, and a merge adds credits, not lengths.
- A young run that foresaw only its very next byte took the kernel's own disorder for seeks, and fetched the whole file.
- With the runs for whole files in the common table, seeks in 100 files pushed them out: 1,664 waits for 1,098.
