# The storage stand-in

The cost model was fixed beforehand. What was open was how to meet it without the stand-in itself becoming the limit or
flattering the cache. All figures are single runs on a 32-core virtual machine that was busy with other work.

## Is it faithful?

A direct `import torch, scipy.stats, pandas, sklearn.ensemble` through it cost 10,684 operations and 339 MB. An earlier
measurement gave 10,283 and 340 MB, for another build of that environment. One client that waits for each answer gets 2,006
stats a second, and parallel reads of 1 MiB reach 2.10 GB/s, which is the throttle.

## Buffered reads

| option | verdict |
|---|---|
| direct I/O for every open | each `read` is exactly one operation, but ranks on a node no longer share a page cache. That would make reading storage directly look worse than it is |
| page cache, 128 KiB readahead | a buffered MiB would cost 8 operations |
| page cache, readahead raised to 1 MiB through sysfs (chosen) | 869 reads for 869 MiB. It needs root; without it the second row applies |

Files opened with `O_DIRECT` bypass the cache, as on NFS.

## Handles for a real directory

An open file must survive a rename, or the snapshot rule could not be tested. The first version held an `O_PATH`
descriptor for every file ever looked up. That cannot work: the hard limit on descriptors was 20,000, and a Python
environment has twice as many files. `open_by_handle_at` needs root. So the 4,096 files last used are held, and others
are found again by name and checked by inode number and birth time.

Hard links get a handle for each path. With one for each inode, a cache that rightly fetched two names once each would
have been charged twice for one of them.

## Seeded content

Slices of one corpus are fast to make, but a compressor with a long window would find the repeats, and an archive would
seem to beat per-chunk compression. So each 128 KiB run is XORed with one of 256 bytes. The ratio under zstd's fastest
level is then the same in 1 MiB pieces as in one of 32 MiB (3.32 and 3.33 before tuning to 3). Checking runs at 14 to
15 GB/s a core, from 3 MiB of tables.

The real environment has 11.6 files a directory, and the seeded stack has 16. Its 2,500 directories cost a live launch
about 7,500 operations, so its floor is nearer 66 s than the 63 s that files alone suggest.

## Mistakes

- go-fuse drops the error status of a read if a result comes with it, so every outage first read as end of file. Two
  tests caught it. It is the very truncation that promise 1 forbids.
- A test that mapped a file in the process that served it deadlocked, one time in two. The page fault waits for the
  server, whose threads then wait for the address space. Ranks now always run in a process of their own.
