# A killed cache process costs its node's ranks their tree in place, on some FUSE storage

Case: `killed-cache-loses-bind`. Section: 13. Status: open.

**Found by** [an independent check](../third-independent-check.md) (a model). The stand-in was then changed, and not the product. `standin mount --fail-killed` brings the old answer back.

**How it showed.** The root's cache process was killed while it waited for slow storage. The node lost its bind, and its rank was killed. No answer was wrong.
On storage that says `EINTR`, the rank outlived 20 such kills.

**Cause.** Storage answers the killed caller's lookup with `ENOTCONN`. The kernel then drops that name, and detaches all that is mounted below it, in every namespace.
A process of any program that is killed in such a lookup would do the same.

**Fix.** None. A bind on storage's mount point has no such name above it.

**Tried and wrong.** Only on paper. The root must look those names up to prove its answers, and a helper that did so could be killed as well. A mount namespace of its own would share the same names.
To bind again would hide a time in which ranks [read live storage](inplace_swap_race.md).

**Why it is a limit.** Any process on the node, ours or not, can cause the lookup that makes the kernel detach the mount, and Linux has no way to pin a mount to a name that storage has disowned.
How storage answers a killed caller cannot be seen before one is killed. The job fails, and gives no wrong answer. Since [the rule for namespaces](../who-enters-a-namespace.md), a user with a further group meets this only with `--in-place`.

**The fix that is left** is to refuse every tree in place below a mount point, which the design rules out: it keeps such trees.

**Checked.** An independent tester (a model) saw it in one run of the script, and agrees by reasoning that it is a limit.
