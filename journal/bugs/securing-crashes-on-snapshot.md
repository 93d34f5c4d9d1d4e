# The root crashed two minutes into a job that had a snapshot

Case: `securing-crashes-on-snapshot`. Section: 13. Status: fixed.

**Found by** `TestNamesThatAnNFSClientRemembersAreNotTakenForStorage`, on a machine so busy that one of its launches lasted over two minutes. It was also in a7cbcbe9, and not in 57faf446.

**How it showed.** The root's cache process panicked, and was started again. Each new root did the same two minutes later, so a long job kept losing its root, and with it some fetches. In the test a read then failed.

**Cause.** [Securing](../long-jobs.md) asks whether each cached tree is an environment. `resolve` gives no directory for a saved tree, and securing looked into that nil.
No test had both a snapshot and a launch of two minutes. The runs from a snapshot in [after the hold](../after-the-hold.md) were long enough, which may be why one of them fetched nine chunks twice.

**Fix.** Securing passes over a saved tree before it looks into it. `TestSecuringPassesOverASavedEnvironment` panicked without that.
