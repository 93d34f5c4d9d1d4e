# A file that was being overwritten was served as empty

Case: `truth-overwrite-served-empty`. Section: 3. Status: fixed.

**Found by** an independent tester (a model) of whether answers are true.

**How it showed.** A rank opened a 500 MB file while another machine's `cp` was truncating it, got size 0 with no error, and the job exited 0.

**Cause.** A disk shows the new size first, frees the pages and blocks, and only then stamps the change. Both of the root's stats fell in that window.

**Fix.** A file with far more blocks than its size needs (over four times, plus 64 KiB if it is empty and else 4 MiB) is statted until its blocks have rested for 100 ms
and 2 ms for each MB of the excess. A stamp that moves meanwhile gives `ESTALE`. A file with room set aside waits that long once, and gives `EIO` if the excess is over
about 5 GB. A truncation that leaves over a quarter of a file, or frees less than that slack, is still seen only by the second stat and by its chunks' proofs.

`proof2-small-overwrite-served-empty` and `proof2-preallocated-file-unreadable` have since changed those bounds.

**Test.** `TestFileThatIsBeingTruncatedIsNotServedShort`, seen to fail without the fix. `TestFileWithRoomSetAsideIsServed` guards the other side.
