# Who answers a saved snapshot's lookups

`stack` makes 400,000 misses and opens 40,000 files. Through FUSE each name is a request, and the kernel has
no way to learn that a directory's listing is complete. A saved snapshot knows every name at the start, so
something in the kernel could hold them.

## The race

One rank, one node, content computed in the server. Commit 4a5dcb3 has the race as `testbed/cmd/lookuprace`,
with the overlay. The first column was taken on an idle machine, with go-fuse's own server. The second was
taken at a load average near 100 on 32 cores, with the three side by side and the server of
[fuse-requests](fuse-requests.md).

| | 6 GB | the same files cut to 40 MB | set-up | FUSE requests |
|---|---|---|---|---|
| plain FUSE | 73.0 s | 27.4 s | | 521,000 |
| tmpfs skeleton, overlaid on FUSE as a data-only layer | 30.7 s | 19.0 s | 0.7 s | 121,000 |
| EROFS image in a FUSE file, buffered | 36.5 s | | 0.05 s | 67,000 |
| EROFS image, direct I/O (kept) | 26.0 s | 10.7 s | 0.05 s | 82,000 |

The overlay still looks each file up in FUSE, and its 0.7 s of set-up is a fifth of a warm `import`, spent on
every node before any rank starts. The buffered image holds every page twice, and fresh memory is the dearest
thing here. The image needs no set-up to speak of because it is never built: the layout takes 12 bytes a
name, and blocks are made when the kernel reads them.

## What the choice costs

**The image needs root, and most users are not root.** They get plain FUSE. The overlay was raced as root, but
is the one that could serve them, from a user namespace. It was not kept as a second tier because:

- it needs data-only layers with `userxattr`, which only recent kernels have, while centres run 5.14;
- every rank would have to enter the namespace, which a plain `srun` does not do;
- an ordinary user's skeleton cannot hold other users' files as theirs, so owners would be wrong.

It is the thing to build next if centres' kernels catch up.

An image cannot show everything as storage does: see [one set of answers](#one-set-of-answers).
Live storage cannot use an image, since a directory's inode
holds its size, and that takes its listing.

The image was first mounted straight from the FUSE file. The fault harness then found that such a mount refuses
`O_DIRECT`. It now goes through a loop device with direct I/O, which does not, and which older kernels have too.
On a busy machine, 5,000 files on 2 nodes took 1.4 to 2.6 s from the file and 1.6 to 3.2 s through the loop.

At full size on a quiet machine the loop is dear. `stack` from local disk took 12.1 s against 8.9 s on one node,
and 18.2 s against 14.4 s on eight. Twelve readers in the warming process, or asking for each MiB in one request,
won back 1 s at most, and the cause was not found. The loop also sends only 128 reads at once, and the rest wait
in the kernel with no deadline: with 200 pages stalled, reads failed after 50 s. So when a read fails with that
many under way, the next second's reads of the file get only what is at hand.

## One set of answers

At first FUSE showed a snapshot's true attributes and the image showed what EROFS can. But one job can have
nodes of both kinds, and then ranks disagree about the same file.

| option | |
|---|---|
| list the differences in the manual | ranks that key a cache by change time or inode number still disagree |
| drop the image | FUSE took [1.5 to 1.8 times as long](same-core.md#the-image-stays) |
| use images only if every node can | needs agreement before any rank starts, and two launches still differ |
| raise the image | EROFS stores one time and no block count, and has no `fsync`; a block device has only EIO |
| **show the image's answers through FUSE too (kept)** | ordinary users lose true change times and block counts, as in any archive |

So `internal/saved` shows every record through `erofs.Shown`, and the image only lays out what it is given.

- **Inode numbers.** In EROFS a number is the inode's address, so FUSE must use those. They follow from a record's
  number in the manifest, and FUSE needs no layout: only a map of later hard links, and one of directories
  larger than a block. A job's snapshots take consecutive ranges, with the tops first, since the superblock has 16
  bits for the top. Live numbers are spread over 63 bits, so they meet these no sooner than two volumes' do.
- **Order.** EROFS bisects a directory, so `.` and `..` must be in byte order. FUSE now does that everywhere.
- **`fsync`** is EINVAL on both. Success is the kinder answer, but an image cannot give it, and a program that
  fails on some nodes only is worse than one that fails on all.
- **`listxattr`** was raised to the image's empty list (b09d083), and put back. It cost a request a call, 20 to 70 µs against 3, which
  the kernel never caches. Recent versions of `ls -l` make that call for each file, on live paths too.
- **`getxattr`** was not raised. FUSE cannot cache "none", and a kernel that audits system calls asks for
  `security.capability` at each open (read in its source, not tried). The image is mounted `nouser_xattr`
  instead. No option does the same for `security.` and `trusted.`.
- **A closed file** is EACCES through FUSE and could only be EIO in an image, so such a snapshot gets no image.
- **Unaligned `O_DIRECT`** stays different. The kernel refuses it before the image is read, and FUSE never learns
  the buffer's address.

The cost to FUSE, for 400,000 files with a second link each, in directories of 25,000, on a busy machine:

| | before | after |
|---|---|---|
| opening the snapshot | 48 to 59 ms | 126 to 146 ms |
| the front's own time to list and look up every name | 0.39 to 0.47 s | 0.37 to 0.42 s |
| a rank does that through the mount; four pairs side by side, two cores each | 22.9 to 26.3 s | 24.3 to 27.5 s |
| the front's memory at the start, and after that | 42 and 146 to 156 MiB | 42 and 147 to 152 MiB |

The rank was 0 to 6% slower in each of those pairs, which the front's own time does not explain.

The differential test unmounts a node's image and asks FUSE, which lies under it, the same questions. Comparing the
two also showed that an `O_DIRECT` read at a 512-byte boundary gave EIO in an image.

## Warming

With lookups gone, the rank still slept once for each file and each 128 KiB, and paid for each fresh page on
its own core. A separate process now reads ahead of it into the page cache. Full `stack` from a saved snapshot
on local disk, one node, on a busy machine; runs in one column were side by side.

| | | | FUSE fallback |
|---|---|---|---|
| no warming | 32.4 s | | 45.1 s |
| the rest of the directory that the rank is in | 22.5 s | 17.6 s | |
| also 8 directories below for each cold one, 8 readers | | 12.9 s | |
| the same with 4 readers (kept) | | 13.6 s | 39.7 s |

A lead of 16 gained nothing over 8 (15.3 s against 14.7 s). Four readers are kept for their smaller share of the cores.
The rank's own CPU time is about 7 s of that, and a node spends some 37 core-seconds in all, with no
peak in the profile. Eight nodes on 32 cores therefore cannot do much better than 10 s.

Warming hides the very reads that justify it, so every sixteenth directory is left cold as a trial. The
sweep is off for a snapshot larger than the node's cache: that is more likely a data set, of which each
node wants its own part.

Two things that look simpler are unsafe. The front could read its own mount, or push pages with
`FUSE_NOTIFY_STORE`. Either can leave one of its threads waiting for a request that the front itself must
answer. Killed then, it could never close `/dev/fuse`, and ranks would hang. This was reasoned, not tried.
For the same reason a child process mounts the image.

## Wrong guesses

- I expected fetching the snapshot in random order to be the limit. It was 1.3 s of waiting in 31 s.
- The first image mount failed with EINVAL: nothing had made the kernel ask for the file's size.
