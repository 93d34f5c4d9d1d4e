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
