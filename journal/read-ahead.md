# Fetching ahead of a reader

The kernel reads 128 KiB ahead, which is an eighth of a chunk. So a sequential reader waited a whole trip to
storage for every chunk. But any guess is also sent down a link and kept in a cache, and libraries are read in
scattered runs that look like streams for a moment.

Reads carry no file handle, since opens are switched off. A stream is therefore known by where it left off,
give or take 512 KiB, and its window is a multiple of what it has read. That bounds the waste by the use. One
read in the middle of a file counts for nothing, because a page fault looks just like it.

## Choosing the multiples

The reads of one real `import` were recorded and replayed against each rule. Files of more than one chunk:

| window: from mid-file, from the start | waits | MiB fetched |
|---|---|---|
| none | 237 | 237 |
| 1, 4 | 156 | 290 |
| 2, 4 | 149 | 317 |
| 2, 8 (kept) | 136 | 344 |
| 4, 16 | 122 | 424 |
| 4, 16, with no slack | 181 | 302 |
| every file that is touched, whole | | 680 |

Each wait saved costs about one chunk more, up to the rule that is kept, and nearly six beyond it. I first chose
4 and 16, with only `input` in mind; the stand-in then counted 543 MB for `import` where it had counted 368.

Streams share an eighth of the cache. A larger share would evict chunks before their reader came to them, and
they would cross the network twice.

## Libraries get less

Once the page-cache helper read libraries' tables ahead of the loader, those runs were longer, and `import` took
about 510 MB from storage where it had taken 455. I blamed the wider window below, then the guesses of next files.
Switching each off changed little. A new replay showed 1 to 5 MiB read from the start of each large library, and
up to 20 MiB wasted on it.

| rule for names with `.so` | waits | MiB fetched |
|---|---|---|
| none, for any file | 269 | 269 |
| 1, 1 (kept) | 188 | 325 |
| 1, 2 | 182 | 334 |
| 2, 2 | 177 | 355 |
| 2, 8, as for other files | 155 | 402 |
| 1, 4 for every file | 171 | 340 |

The last row needs no test of names, but adds a round trip to the start of every input. With the rule that is kept,
`import` takes 413 to 420 MB, against 369 with no read-ahead at all.

## The widest window

48 MiB was too little on [capped links](capped-links.md), where the root's reads of storage end out of order. With
96 MiB, one run took 9.99 s beside 10.65 to 11.02 (a busy machine). Past 24 MiB the window grows by only half of what
is read, so that only long streams get that far. Once the root read fewer chunks at once, 48 MiB cost only about 0.2 s in 10.6.

## From one file to the next

At each file's end the trees ran dry for about a third of a second, in which the next file's first chunks crossed them.
Nothing says which file is next. The benchmark's order follows neither the names nor the listing, and a shuffled epoch
has none. Guessing from the benchmark's numbers would have been tuning to it.

But the guess need not be right. Any file that the node will read while it is still cached fills the gap just as well. So a
node that reads a directory's large files whole fetches the starts of others with the same suffix, beginning with the
next by name. All nodes guess alike, so the trees carry each guess once.

| 8 machines, 1 Gbit/s, a busy machine | seconds | why |
|---|---|---|
| 48 MiB of a file at a time, whenever fewer than 48 items are on their way | 10.65 to 10.92 | too few guesses early, and none left late |
| whole files, whenever fewer than 64 are | 11.21 | the links were done at 9.8 s, but ranks had waited behind guesses, and still had that backlog to read |
| 24 to 40 MiB at a time, below 24 to 48 | 11.04 to 11.71 | the last files' ends were left bare |
| chunk by chunk, up to 40 on their way | 9.98 to 10.48 | |

On quiet machines, 16 namespaces at 400 Mbit/s with 8 files: no guesses 11.97 to 12.67 s; up to 28 on their way, 10.75 to
11.06; up to 40, 10.62 to 10.96; up to 56, 10.47 to 12.08. With equal send buffers, 8 machines at 500 Mbit/s took 19.56 to 20.16 s
with 40, and 18.91 to 19.22 with 56, which is kept.

- Reads first set the pace of guesses. One late chunk then stopped both, so guessing now goes on while a read waits.
- Unread guesses are at most twice the bytes of files that were read whole, less those left unfinished, and a sixteenth of the cache.
- The first file's end is prepared for once 16 MiB of it is read. So a job that reads just one large file of
  several pays for a guess: `mmap` takes 107 MB from storage for a file of 62, in the same time.

## Scattered reads

`random` waited 3.4 ms for each of 850 chunks, one after another, where storage gives one every 0.5 ms. A file that has
had a seek for every 8 of its chunks, and fits the streams' budget, now gets 8 more chunks for each further seek, once.
On a busy machine that took `random` from 4.34 and 4.39 s to 2.06 and 2.14, of which 0.63 is the wait for the snapshot's
instant. It costs 1.0 GB from storage in place of 857 MB, and fewer operations, since one stat proves more chunks. Direct
reads take 1.01 s, as they move 4 KiB and not a chunk.

That rule first took in a saved snapshot's file too, whose reads are scattered. It fetched the whole of it, and the label that
the launcher had read counted twice. Snapshots are now opened with `view.Streamed`, which only follows runs of reads.

`mmap` has nothing to gain here: 0.63 of its 0.77 s is that same wait, and direct reading takes 0.07 to 0.11.
