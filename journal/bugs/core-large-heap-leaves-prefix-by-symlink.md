# A rank with a heap of over 4 GiB left the prefix by a symlink

Case: `core-large-heap-leaves-prefix-by-symlink`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** Debian's Python, with 4.4 GB of data, read new bytes and overwrote storage by a link under the prefix, in a directory that was in place.

**Cause.** The mount tried a call's first argument as the address of its path. `AT_FDCWD` is 0xffffff9c, where such a heap has data.

**Fix.** The call's number says which argument is the path.

**Test.** `TestADescriptorIsNeverTakenForAPathsAddress`.
