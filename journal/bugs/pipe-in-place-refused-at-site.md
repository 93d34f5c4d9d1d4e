# At a site installation, a named pipe in a directory in place cannot be opened

Case: `pipe-in-place-refused-at-site`. Status: open.

**Found by** the developer, from the code, as the rest of [the bug with pipes in place](pipe-in-place-kills-ranks.md). The script shows the form with `O_NOFOLLOW`. The other two were not run.

**How it shows.** The `open` gives `EIO`, and the rank is killed if the directory is software. That is so on a site's `/treecache`, before Linux 5.12, and with `O_NOFOLLOW`.

**Cause.** No second path leads to the real pipe, or the call would not follow a symlink to it. The refusal stays, since [the mount's own pipe loses writes in silence](core-fifo-hangs-and-takes-writes.md).

**Left to try.** Have the job's holder keep a read-only copy of each mount that it covers.
