# If the first wave's node freezes, all other ranks start at once and can get `EIO`

Case: `frozen-first-wave-starts-all`. Section: 10. Status: open.

**Found by** an independent tester (a model) of [waves](../waves.md).

**How it shows.** Six nodes have 60 readers each, who all want different files. The first wave is one node, which is the root node too, and it freezes for 20 s.
The other five started together, and had 128 and 168 errors in two runs. With no fault, or with that node's cache process killed, they had none.

**Cause.** By reading: a wave that wants nothing looks like one in step, so the next is the rest of the job. The job then fares as it did before there were waves. No fix was tried.
