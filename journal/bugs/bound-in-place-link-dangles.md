# Through a container's bind of a directory in place, a symlink gains the prefix

Case: `bound-in-place-link-dangles`. Status: open.

**Found by** an independent tester (a model). It came with 481fd828.

**How it shows.** A rank binds a directory in place, by its ordinary path, at another path. `cp -a` from there silently stores a link into the job's prefix, which dangles after the job. A write through the link gives `EROFS`.

**Cause.** A bind of the prefix and a bind of the directory in place have the same device and root in the table of mounts. So both get the link that is safe under the prefix.

**Why it is open.** No code was tried. To undo 481fd828 would let [a rank read live bytes and overwrite storage](bound-prefix-link-writes-storage.md), which is worse.
The tester suggests marking the mount in place with a flag that binds inherit, such as `nodiratime`. That is not sure: a container's runtime may set a bind's flags anew, and a mark on the wrong mount brings the worse bug back. It needs trying with real runtimes, and at a site installation.

**Way round.** Bind the directory at its own path.

**Test.** `testbed/known/testdata/bound-in-place-link-dangles.sh` shows it.
