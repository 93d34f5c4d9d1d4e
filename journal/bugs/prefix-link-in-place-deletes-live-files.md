# Through a link in a tree that is in place, `unlink`, `truncate` and `chmod` under the prefix changed live storage
Case: `prefix-link-in-place-deletes-live-files`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model) of [the fix for such links](tools-snapshot-link-reads-live.md).

**How it showed.** With `--in-place p` and an absolute link `p/data`, removing `{treecache}/p/data/FILE` deleted the real file.

**Cause.** The mount tells the prefix by the path that a call names, and `pathCalls` lacked the calls that change a file.

**Fix.** It has them now. The new name of `symlink`, `link` and `rename` counts too. [An indirect way to the prefix](link-in-place-reached-indirectly.md) stays open.

**Test.** `TestThePathsOfACallThatChangesAFileAreKnown`. The case failed before, and was right 5 of 5 after.
