# A read through `mmap` can pass 30 s in a program with many threads

Case: `threads-share-mmap-lock`. Section: 10. Status: open.

**Found by** [an independent check](../second-independent-check.md) (a model), once, in `tiny-caches`. That scenario was then changed to a process for each reader, and the product was not.

**How it showed.** The scenario's first form is back as `tiny-threads`, and passed with three seeds. The case is harder: 32 threads map files while storage stalls for 20 s, again and again. Reads took 30.1 to 37 s in 4 runs of 5. With a process for each reader, the slowest in 3 runs took 25 s.

**Cause.** Inferred from that control: a fault that waits can hold its process's mmap lock. Another thread then waits for the lock, unseen by the mount, and its own request gets a whole new wait.

**Fix.** None is kept.

**Tried and wrong.** A read was charged with the long waits of its process's other threads. The case then passed twice, in at most 27 s. But on storage that was only slow, 33 reads failed, where none had and the slowest took 11 s.
A request does not show whether its thread was held by the lock or had just begun, and a fault is no system call that `/proc` could date.
