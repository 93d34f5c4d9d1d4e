# A job that writes output in a crowded working directory is killed, and the remedy that it is told does nothing

Case: `stress-crowded-workdir`. Section: 9. Status: fixed.

**Found by** an independent tester (a model) of scale and limits.

**How it showed.** Among 60,000 old outputs, one new file gave `ESTALE` for every missing name and for the listing.

**Cause.** The launch did not list a directory whose `st_size` was over 1 MiB.

**Fix.** It lists each named directory whatever its size, and gives up at 131,072 names, which costs 1,024 operations and one of the listing's fetches. Names there are still looked up one by one, and the pinned listing settles those that the directory's change has left unproved. It keeps [2 MiB of names](watch3-crowded-workdir-again.md). Such a directory now lists in byte order.

**Test.** `TestOutputInACrowdedWorkingDirectoryDoesNoHarm`, seen to fail.

**Tried and wrong.** Answering its misses from the listing alone made `review-other-case-kills-front` fail, which led to [another bug](other-case-is-missing.md).
