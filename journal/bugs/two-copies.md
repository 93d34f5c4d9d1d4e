# A library that is opened by both of its paths is loaded twice

Case: `two-copies`. Section: 12. Status: open.

**Found by** an independent tester (a model) of the limits that the documents admit.

**How it showed.** `dlopen` of the compiled-in path gave a second copy, with its own state.

**Cause.** The loader tells libraries apart by device and inode, and a FUSE mount cannot choose its device.

**Fix.** None by the prefix. In place there is only one path.

**Tried and wrong.** By its two paths one library had devices 65024 and 113. The mount could give storage's inode number, but the kernel gives the device.
An `LD_AUDIT` library could rewrite the name. That was not built: it takes C, and a variable in every rank, which rule 4 bars.

**Tried and failed** in 7bbf20d1: the sampler killed a rank whose maps had a library by both paths. It missed this case's brief program in 3 of 3 runs.
With a sleep of 3 s it caught that in 3 of 3, and as often killed a program that made no use of its second copy. It also looks only at three ranks of one node.

**At a centre.** It shows with only the prefix too, unless the environment was made under the prefix.

An independent tester (a model) agrees that this is a limit, by running the script, which showed it, and by reasoning about the proof.
