# Two ranks can no longer meet at a named pipe in a directory that is in place

Case: `pipe-in-place-kills-ranks`. Status: open.

**Found by** an independent tester (a model) of [the refusal to open a pipe](core-fifo-hangs-and-takes-writes.md), of which it is the price.

**How it shows.** Both ends get `EIO`, and are killed if the directory is software. At a7cbcbe9 they met at a pipe of the mount's own.

**Why the refusal stays.** The mount cannot tell whether the other end will come through it too. If it does not, a read hangs and a write is lost with no error, which breaks two promises. That is the worse bug.

**Left to try.** Show the pipe, to an `open` alone, as a symlink to the real one by a path that the bind does not cover.
