# A new hard link whose name differs from its file's only in case gives `ESTALE`

Case: `link-in-other-case-is-stale`. Section: 3. Status: open.

**Found by** the developer (a model), from a lead.

**How it showed.** A listed directory had `data`, and `ln data DATA` was run during the job. A look for `DATA` by the prefix failed the job, where any other new name is missing.

**Cause.** Case is [known to matter](steps3-other-case-output-fails-job.md) only if the two names lead to different inodes, and the listed one is unchanged.

**Fix.** None. Storage that ignores case answers both lookups in just this way once `data` has gained a link anywhere, and "not found" would then be wrong.
An old link that is sought in another case on such storage is served: that was tried.

**Test.** None.

**Tried and wrong.** Two proofs were thought through, and not built. A new listing that holds both names, or a third spelling that is missing, would each also be seen on storage that ignores case
while the file is being renamed. So each could turn this loud error into [a false "not found"](launch3-other-case-changed-is-missing.md), for a file that is `ESTALE` by its own name anyway.
