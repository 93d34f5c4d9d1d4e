# Ranks that copy or populate their input from busy storage get EIO or are killed, though they are making progress
Case: `copies-on-busy-storage-fail`. Group: `later`. Status: fixed for `sendfile`, and open for `MAP_POPULATE`.

It began with 824a0eaf.

**Found by** an independent tester (a model). Kind: regression, a right job fails. Trigger: 16 ranks each stage a file of 10 MiB with shutil.copyfile, or map it with MAP_POPULATE, at the default deadline, while storage takes over 25 s to give a rank 8 MiB but only seconds for each chunk. At ee62eeb2 both pass, and dd and cp still do. Now sendfile raises EIO, and the mapping rank is killed. The changelog records the new deadline, but a large job whose ranks each read their own input from storage of 2,000 operations a second is this slow with no fault. Cause: bytesTouched charges a request with the waits for the 8 MiB before it. Fix to try: let sendfile and copy_file_range end with a short count that is no error, and give the next call a fresh wait; a populating mmap has no short count, so let it go on while it makes progress. Or undo bytesTouched (step 3): the old bug was only a late answer.

**Fix.** The mount reads where a `sendfile` or `copy_file_range` began, from the file's position or the call's argument. If the call runs out of time for its earlier bytes, it gets those, and that counts as no error. The next call is charged only with its own bytes.

**Cost.** A program that ignores a short count now has part of a file and no failed job, as it would after a signal.

**Left.** A populating `mmap` has no short count, so it must either be late or fail. `HOW=populate` makes the script show that.

**Test.** `TestACopyThatIsOutOfTimeEndsShortAndTheNextHasItsOwnTime`.
