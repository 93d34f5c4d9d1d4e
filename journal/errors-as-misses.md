# An error must not pass for a missing module

`pick.py` was in two directories of `sys.path`, and the first gained a hard link during the job. Its lookup gave
ESTALE, Python imported the second, and the job exited 0. A package became an empty namespace package.

It is not only Python. The loader moves on after any failed `open`, and shells after any failed `stat`. dash and
`subprocess` move on even after a failed `execve`. But none of them ignores a failed `read` or listing.

| option | why not |
|---|---|
| choose the errno | Python catches every `OSError` from `stat` |
| signal whoever gets an error | `stat` and `open` of changed data are promised an error, and programs handle it |
| let every failed lookup succeed, and fail the read | `os.path.getsize` of data would be made up, without a sign |
| let the lookup succeed and fail only `stat` | `open` checks permissions with the same request, and it is `stat` that Python uses |
| **a placeholder, only for what a search for code would try (kept)** | |

A lookup does not say why it is made. So the front goes by the name, by its type in the listing, and by the caller: what
it has mapped, which call it is in, and its `*PATH` variables. The rule is a list, which I dislike, and it runs only after a failure.

- My first rule gave every `*.so` a placeholder. The benchmark's misses end in `.so`, so on a cut-off node a missing
  path would have seemed to exist. A name that no listing shows now needs a searched directory as well.
- The test on failing storage caught shells that set `PATH` themselves, which `/proc` does not show.
- A read by `execve` carries a flag. A failed one ends the caller with SIGBUS, as the kernel does for any later page.
- An overlay keeps a placeholder for good, and then gives ESTALE. So [overlays](unpacking.md#the-terminal-ioctl) lie only over saved snapshots.

What remains is in [the manual](../docs/mount.md#code-that-cannot-be-fetched). To Python's `stat` of a name that no listing
shows, both "there" and "not there" would be guesses.

## Signals

Lookups bypass go-fuse, which answered their interrupts with EAGAIN, and the kernel sent each again at once. Now the first
interrupt gets ENOSYS, after which the kernel sends none.

## Waiting unseen

With 64 threads a node and storage stalled, calls took 33 s. A `mkdir` locks its directory even on a read-only mount, so lookups of
other names queue in the kernel, and each then began a whole new wait. They now inherit the deadline of the lookup that failed
before them. A breaker for the whole node was the other choice, but one unreadable file would then have failed healthy reads.

## Refused writes

The kernel refuses them without a request. A writable mount would see them, but would need a request for every `open`. Making a name
begins with a lookup, though, so for up to 200 misses a second the front looks at the caller's system call. The count is a lower bound.
