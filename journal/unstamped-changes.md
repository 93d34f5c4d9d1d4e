# Which changes does a change time miss, and what can a reader do about each?

## Writers that outlast their stamp

A `write` is stamped when it begins. A store through `mmap` is stamped only if the page was clean. Either gave a
file of one old MiB and 31 new ones.

| means | closes | verdict |
|---|---|---|
| `lseek(SEEK_DATA)` before reading, which takes the inode's lock | a long write | kept; without it the test with a `userfaultfd` buffer reads a mixture |
| a read lease, refusing any file that is open for writing | mappings, for the owner | would refuse an idle log or database, so it is only the filter for the next row |
| look for the mapping in `/proc/*/maps` | mappings, tmpfs too | kept. My first match by inode number alone hit another tmpfs in the first parallel test run |
| force write-back, which makes the next store fault and stamp | other users' mappings; FUSE over a disk | kept, for files stamped in the last minute, since the kernel itself cleans pages every 30 s |
| `syncfs` at the instant | a writer that ends before the first look | not built: seconds on a busy disk |
| read a recent file twice and compare | a writer anywhere, unless it pauses | not built: fetches every fresh input twice, and proves nothing |

On a kernel NFS 4.2 server, with a 32 MiB file mapped, dirtied, and rewritten between two reads:

| writer | result |
|---|---|
| on the root's machine | `ESTALE`: the root's stat flushes the pages |
| on another client | `ESTALE` |
| on the server itself | **a mixture** |

I found nothing that a client can do about the last. The attributes do not move. Only `COMMIT` makes the server write
back, and a client sends it only for its own writes. A refused delegation has many innocent causes.

## A clock that is off

With stamps 10 s behind, a write during the job passed for old. The planner now makes a directory, stats it and
removes it: three calls for each writable mount. The lag is taken at its upper bound, so that nothing after the instant
can look old, and only if it is beyond the skew, so that Lustre's wait does not double. An unnamed temporary file would
change no directory, but NFS has none. Touching a file of the user's would make it stale for other jobs. So the probe goes
in the highest writable directory, which every job below it has pinned, and listings leave such names out.

On a read-only mount I found no evidence that bounds a lag: an old stamp is just an old file.

A stamp ending in `.000` used to count as possibly cut down from any time in its second. Now it does only on a mount
that has never shown a fraction.

## Clients that hide changes

Neither was run. Both are refused, since a stat is the whole proof.

| storage | what its makers say | so |
|---|---|---|
| Cray DVS | In the GPL client, `ugetattr` takes no flags, and answers from the inode when the mount is read-only and `attrcache_timeout` has not passed. `urevalidate` trusts names that long on any mount. HPE's own examples show `ro,attrcache_timeout=14400` | refuse it read-only; on a writable mount wait out names for up to 10 s |
| GPFS with `-E no` | IBM's "Exceptions to Open Group technical standards": mtime and ctime are "accurate after a couple of minutes" | refuse it. The option is `nomtime`, which is in `/etc/fstab` |

IBM also says that times are accurate on a node after it "accesses" a file, so reading a byte might do as a proof.
It does not say whether that covers a write to another range, and I had no GPFS to ask.
