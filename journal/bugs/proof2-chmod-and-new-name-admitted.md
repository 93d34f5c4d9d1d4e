# A directory that is opened by `chmod` after the start, and then gains a name, is served with its new mode

Case: `proof2-chmod-and-new-name-admitted`. Section: 3. Status: limit.

**Found by** an independent tester (a model) of the first fixes of the root's proof.

**How it showed.** A rank imported a package that was closed at the instant, with exit 0.

**Cause.** A new name stamps both times, and so hides the `chmod`.

**Fix.** None: storage keeps no older mode, and the only other answer is to refuse every file below any directory that has gained a name.

**Test.** None.

**Tried and wrong.** Only a record from before the change can tell the two apart. So the root was made to list, with spare operations, up to 1,024 directories below each path in the
command. That passed this case and `proof2-rsync-beside-input-fails-job`, but both failed again with 2,000 other directories in place of 100. It only moves the bound, and has every launch
crawl directories that it will not read, so it was not kept. With `--preload` of the tree, both larger cases pass. Each was run once.

The other answer was built too: `ESTALE` for every directory that has changed before its first use. It passed this case. But a plain `cp` of one new file then made its old neighbours
unreadable and failed the job, and six of the proof's tests failed, `TestOutputBesideAScriptLeavesOldFilesReadable` among them. It was not kept.

Nothing narrower exists. A closed directory that was opened and given a name, and an open one that was given the same name, showed the same mode, links, size, blocks and times.

An independent tester (a model) agrees that this is a limit, by running the script, which showed it, and by reasoning about the proof.
