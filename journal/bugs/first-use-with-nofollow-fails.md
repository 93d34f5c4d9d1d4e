# A job fails if its first use of `/treecache` opens a top-level directory with `O_PATH` and `O_NOFOLLOW`
Case: `first-use-with-nofollow-fails`. Group: `starting`. Status: open.

**Found by** the developer (a model) who fixed the plain `O_PATH`.

**How it shows.** `fstat` of the descriptor gives `ESTALE`. It is what remains of [reports-first-use-by-descriptor-fails](reports-first-use-by-descriptor-fails.md).

**Cause.** The open's only request is a lookup. To hold that would lock the directory on which the cache must be mounted.

**Attempt.** The trap held that one lookup, and answered `ESTALE` 0.7 s after the mount had been asked for. The case was then right 5 times of 5. It was not kept: the kernel walks the path again only once, nothing makes the mount land before that walk, and the mount cannot be killed while it waits for the lock. A sound fix would have the cache take over the trap's own connection, which was not tried.
