# `rsync -a` of one new file into a directory makes its old files `ESTALE`

Case: `proof2-rsync-beside-input-fails-job`. Section: 3. Status: open.

**Found by** an independent tester (a model) of the first fixes of the root's proof.

**How it showed.** A job failed, though no old file had changed.

**Cause.** `rsync -a`, `cp -a` and `tar` put a directory's time back, which leaves the same stamps as `chmod` or a rename. The fix of `truth-directory-mode-after-start`
refuses those.

**Fix.** None: stamps cannot tell them apart. That fix stays, since without it a directory that is opened after the start lets Python import other code with exit 0. A
directory that the launch has pinned or the job has used already is not affected.

**Test.** None.

**Tried and wrong.** Listing more directories early [only moves the bound](proof2-chmod-and-new-name-admitted.md); `--preload` of the tree avoids the error. Admitting a directory that holds a
name as new as its own stamp was not built: it would also admit one that the same `rsync -a` has opened, and so turn a loud error into a wrong answer.

No sound proof exists. After the same `rsync -a` into a closed directory and into an open one, both showed the same mode, links, size, blocks and modification time, and a new change time.
