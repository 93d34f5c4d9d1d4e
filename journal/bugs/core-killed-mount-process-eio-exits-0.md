# A mount process that is killed in mid-copy gives a rank EIO, and the job exits 0

Case: `core-killed-mount-process-eio-exits-0`. Status: fixed.

**Found by** an independent tester (a model), whose note follows. Its fix is only a suggestion.

This reproduces a lead. known-issues.md has it (X52) as "known from the kernel's source, and has not been seen". It is no new bug, but it had no script.
- Kind: wrong answer. An error reaches the program and fails no job.
- Needs: a rare pair of events. The mount process gets SIGKILL while the kernel copies a reply, and that RAM is being moved. The rank reads 1 MiB at a time with `O_DIRECT`.
- Promise: M8 and promises.md ("if the cache gives a rank an error, the job does not exit 0"); M12 and C14 (after a killed mount process, ranks only wait).
- Shows: four threads read a cached file. Every 0.7 s the script has the kernel move the mount process's reply buffers into huge pages (`process_madvise(MADV_COLLAPSE)`, as khugepaged does by itself where THP is `always`), and kills it within a few ms. The rank gets `[Errno 5]`. `local` prints "the cache was used" with no error, and exits 0.
- Runs, at 8b7be746, Linux 7.3: 4 of 4, after 48, 30, 20 and 26 kills. The script allows about 130 kills, so a run can miss now and then. An earlier, unaimed form showed it after 60.
- Control: the same kills with no RAM moved, 0 errors in 3 runs of 57 kills. SIGKILL followed by `process_mrelease`, as the OOM reaper does, gave none in 95 kills.
- Cause (from the code, not traced): `replyByPipe` (internal/mount/fuse/copy.go) takes at most 16 pages, so a longer reply goes by plain `write`. That is safe for read-ahead, which the kernel asks for again. A direct read is not asked again: the kernel ends it with EIO, and the next mount process's answer is ignored.
- Fix: send every direct read's reply through a pipe (`F_SETPIPE_SZ` of 1 MiB and a page; or lower `max_pages` to what a pipe holds). Or mark the request's cell before the write, and have the next mount process fail the job if it inherits a marked direct read that the kernel no longer knows.
- Script: `core-killed-mount-process-eio-exits-0.sh`, 15 to 100 s. It needs `MADV_COLLAPSE` (Linux 6.1, with THP built in); without that it exits 0.

**Fix.** Every reply but read-ahead's goes through a pipe, which holds its pages before the kernel looks for the request. An ordinary user's pipe holds 1 MiB, which is 16 bytes too few, so a request now reads at most 512 KiB.
The mount process has four pipes. If it can have none that is large enough, it marks the request while it writes, and a next mount process that finds the mark counts an error, which fails the job.

**Not chosen.** The mark alone. A kill seldom cuts the copy, but the next process cannot tell, so most kills under direct reads would fail a right job.

**Cost.** A direct read of 1 MiB takes two requests: 921, 1,088 and 1,276 µs against 668, 923 and 1,192, in turn on a crowded machine. Those of 4 and 64 KiB are as before. Where the job is full, its halves [can be fetched apart](direct-reads-cost-storage-double.md).

**Left.** The kernel can still be migrating the page into which it copies a request, as [before](../new-fronts.md#a-kill-during-a-copy). Nothing has shown that.

**Tests.** `TestAMountProcessThatIsKilledInMidReplyFailsNoDirectRead` and `TestAReplyThatAKillCutsForLackOfAPipeCountsAsAnError`. Without the fix, 2 to 10 of their 20 kills gave `EIO`.
