# A launch failed because its second host never got the job's description

Case: none; `TestRunsThatOverlapAtACentreEachKeepTheirSnapshot` showed it once, at 52a1707 on a loaded machine. Section: 10. Status: open.

**How it showed.** The last of three runs in a job of two nodes failed after 30 s with "no other host sent the job's description". No rank had started.

**Cause.** Not known. The seed had said that it was listening, and reported no failure. The message gives only the last try's error, which was the timeout itself.

**Tried and wrong.** 160 runs on crowded cores, with a dump of all threads after 8 s of waiting, never waited that long.
Reading the code found no way to a wrong port, pass or size, or to a lost line of the seed's input.

**What was changed.** Two explanations are left: the seed stood still for 30 s, or the host that asked did. Either failed the launch, though `--start-timeout` had 90 s left.
Now only a source that refuses or cannot be reached uses up those 30 s, and a pause of the asker counts as a second. The message gives the number of tries and each source's last error.
The bug stays open, since neither stall was ever observed.
