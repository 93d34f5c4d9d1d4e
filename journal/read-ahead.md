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
With 2 and 8, a reader from the start has the full 48 MiB after 6 MiB.

Streams share an eighth of the cache. A larger share would evict chunks before their reader came to them, and
they would cross the network twice.
