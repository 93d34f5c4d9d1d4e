# An ordinary process could not bind, connect or watch through a symlink in a directory in place

Case: `socket-through-link-in-place-fails`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** With `proj/out -> /scratch/x` and `--in-place proj`, `multiprocessing.Manager()` with `TMPDIR=proj/out` gave `ESTALE`. So did `inotify_add_watch`. A 32-bit program got `EROFS` for its output there.

**Cause.** [The fix for hidden callers](hidden-process-writes-through-symlink.md) took every call without a decoded path for a hidden one.

**Fix.** A visible call that is not in `pathCalls`, and not of `io_uring`, is no hidden one. The link goes by the address of `bind` or `connect`, and else by the first text among the first two arguments. So such a call by the prefix stays in the cache.

**What was left,** until [the guess was deleted](unknown-call-leaves-prefix-by-link.md). It takes a relative path to start at the working directory, which a 32-bit `openat` need not, and it misses a path in a later argument, as `sendto` has. With no text, the call counts as having come by the ordinary path, as before that fix.

**Test.** `TestACallThatTheMountDoesNotKnowFollowsALinkInPlaceAsItCame`.
