# Testing as users run

## The problem

Twelve million checked calls had shown no wrong byte, and yet `--in-place` could silently leave the cache. The tests
ran as root, by the prefix, at storage's mount point, with two threads a node and no signals, on a stand-in. Each of
those hid a kind of fault. The first in-place job of the changed harness, on the old code, had 54 violations.

## Options

| question | chosen | rejected |
|---|---|---|
| end-to-end tests as a user | `TestMain` runs the whole test binary as the user, and then as root those tests that asked for root | starting only the product as the user: tests read its mount themselves, and only the mount's user may |
| a real NFS | an emulated guest whose `/usr` is the host's, over 9p, with Debian's NFS packages laid over it | an initramfs with only busybox, which has no Python, bash or `fusermount3`; installing the packages, which starts servers on a developer's machine |
| clients in the guest | a network namespace each, so each has its own client, caches and call counts | one client mounted twice, which shares all three |
| a true pause | the cgroup freezer; the cgroup also lists and kills a machine's processes | SIGSTOP, which the supervisor now undoes by a timer; ptrace, which races with new threads |
| a stalled disk | ext4 on a loop device, on a file that another process serves through FUSE and can hold back | `fsfreeze`: it stalls only writes, and a harness that is killed leaves processes that nothing can end. A FUSE disk alone: it has no block queue to fill, and cannot be an overlay's upper layer |

The drive's server ends each stall by its own timer, and has its own mount namespace. Otherwise the last process of a
killed sandbox could wait for ever to unmount a disk that only it could serve.

## Wrong guesses

- The guest hung with no output. QEMU closes a `stdio` port when its input ends, and the guest's writes then block.
- The automounter said that the kernel was too old. Its process group was 0, as for any child of a bare `init`.
- More emulated cores and a richer CPU model were expected to help. One script took 61 s and 78 CPU s with four cores of
  `-cpu max`, 54 s and 62 with two of `Nehalem`, and 59 s and 57 with one. Programs start far sooner from memory than from 9p.
- A stall did nothing while the page cache answered. The harness now drops the disk's files from it and remounts with `sync`.
- The first job with a remembered launch passed without using the memory at all, and the first with a saved snapshot
  without unpacking it. Both jobs now fail unless the feature was used.
