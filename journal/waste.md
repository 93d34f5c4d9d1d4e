# What a wrong guess may cost

An independent check broke promise 2 with no fault, in jobs that used well under half of their caches. Every
fetched item gets a last copy, which is never evicted, whether or not a rank reads it. So wrong guesses filled the
keepers, and what ranks did use was fetched three times and then refused.

| 4 nodes, 256 MiB caches, 4 epochs | needed | fetched before | errors | fetched now | errors |
|---|---|---|---|---|---|
| the first MiB of 307 large files | 307 MB | 1,596 MB | 328 | 343 MB | 0 |
| directories read whole, each with an unread one below | 461 MB | 2,630 MB | 2,076 | 460 MB | 0 |

Each guesser had a bound of its own. But a stream's was for one file, and the root and every node could each sweep
until half of all caches were full.

## Options

| option | for | against |
|---|---|---|
| keep a guess as a spare until it is used | no bound is needed | every chunk's use must reach its keeper, which writes it again; an evicted guess still spends a fetch |
| stop guessing once the job has fetched some share of its caches | one line | ends read-ahead early in any large input, which is when it pays most |
| count what was guessed and is still unread, and stop at a share (chosen) | local; a job whose guesses are right never notices | waste still takes room, and the share is spent for good |

Only the last was built. A node stops at an eighth of its cache, and the root at an eighth of all caches. A node that
has stopped still reads ahead of a stream by a sixteenth of what that stream has read, or one bad phase would slow
all later input.

The first test of the fix still fetched 132 MiB for 56. The warming process took a directory as read whole once each
file's first byte was, and its own reads count as use. It now goes by bytes.

## The capacity was overstated too

Items do not span segments, and a segment held one to four chunks. Files of 600 KiB filled half of a small cache's
room, and failed at 50% of the caches. Segments now hold up to eight chunks, and that case passes. Files of 840 KiB
still fail at 64% of 256 MiB caches, so the manual now says 60% and not 70%.

The import that [failed 1 run in 8](cache-file.md#a-spare-that-a-rank-is-about-to-read) is past that limit, and not through waste. It fetches about
197 MiB, with some 105 small guesses unused.

| four caches of | share | ranks together, 16 runs | ranks 2 s apart, 8 runs |
|---|---|---|---|
| 64 MiB | 77% | 1 to 76 items fetched again, no failure | all failed |
| 83 MiB | 60% | none fetched again | none fetched again |

## Two more leaks

The second check found the warming process at fault again. With 15 small files and one unread file of 32 MiB in each
directory, 307 MB of need became 4,871 MB and 421 errors. Its reads cannot be budgeted as unused, since a rank's later hit
in the page cache shows nowhere. On live storage it now takes only files of up to 1 MiB, and that case fetches 305 MB. Full
`stack` took 83.84, 83.90 and 105.59 s after this, and 84.67, 87.87 and 88.41 s before.

On 64 machines with 768 MiB caches, nodes received 29 GB for 20 GB of input. I took the cause to be that streams, tours and the
trail could together fill all the room for items in transit. The budget for such caches went back to 48 MiB. I could not reproduce
it in namespaces, where old and new both received 1.15 times the input. [The scale entry](scale.md) has the rerun.

## Second fetches with no fault

That guess was wrong: the first release receives as much, since interior nodes relay again for children that are out of step. But the
same runs fetched 26 to 29 chunks twice, where the first release fetched none.

The root shields an item until its keepers have it, and bounded that by bytes, while a hold pins a whole segment. Chunks take turns
among eight stripes, and a segment now holds eight. So one slow stripe leaves a hold in every segment: 96 holds, in a cache with 55
to evict from. That may also explain the 277 refetches of the 200 GB run. The root now waits before a hold could cost another.
This cause was found by reading. The one run on the fix, on the same 64 machines, fetched each chunk once.
