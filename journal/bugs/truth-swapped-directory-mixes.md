# A large directory that was swapped by rename gave a mixture of both versions

Case: `truth-swapped-directory-mixes`. Section: 3. Status: fixed.

**Found by** an independent tester (a model) of whether answers are true.

**How it showed.** On bindfs, files read after the swap were all of the new version, with no error.

**Cause.** The server goes by paths, so the root's descriptor led into the new directory, and with no listing nothing checked it.

**Fix.** On FUSE, SMB and 9p, a name that no listing vouches for is followed by a stat of its directory, which lookups share. That costs up to one more operation for each
file of a huge directory. A directory on mergerfs, which is numbered by its path, is never vouched for, and a listing needs the very change time of its entry. A name that
is removed from a later branch of a union still moves no stamp.

**Test.** `TestDirectoryThatIsSwappedUnderItsDescriptorGivesNoNewFile`, seen to fail without the fix. The rule for mergerfs has no test.
