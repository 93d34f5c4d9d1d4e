# Two ranks can no longer meet at a named pipe in a directory that is in place

Case: `pipe-in-place-kills-ranks`. Status: fixed.

**Found by** an independent tester (a model) of [the refusal to open a pipe](core-fifo-hangs-and-takes-writes.md), of which it is the price.

**How it shows.** Both ends get `EIO`, and are killed if the directory is software. At a7cbcbe9 they met at a pipe of the mount's own.

**Cause.** The mount cannot tell whether the other end will come through it too, and the real pipe lay hidden under the bind.

**Fix.** The ranks' namespace keeps each such directory at a second path, in the node's directory. An `open` by the ordinary path is shown a symlink to the pipe there, once the mount has seen that it is a pipe still. So ranks also meet processes outside the job, which they did not at a7cbcbe9.
That mount is read-only before it is attached, so that nothing which empties the node's directory can reach the user's files. Linux lets a pipe be written on such a mount.

| option | why not |
|---|---|
| Give ranks the mount's own pipe again | A write to a process outside is lost with no error. |
| Lead through `/proc/PID/root` of a process outside | Not built. Linux denies that to a process in a user namespace below. |

**Cost.** One more mount on each node for each directory in place, and one more walk to it. A rank's `find` over the node's own directory, which already walks the prefix, also walks those directories on storage.

**What is left.** [A site installation has no such namespace](pipe-in-place-refused-at-site.md).

**Test.** `TestANamedPipeInPlaceIsStoragesOwn`.
