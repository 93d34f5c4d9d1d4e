# On slow storage, one `sendfile`, `preadv2` or populating `mmap` of 8 MiB took up to 70 s
Case: `front-sendfile-passes-deadline`. Group: `deadline`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** The data was right, but late.

**Cause.** Any call but four kinds of read was taken to be 1 MiB long.

**Fix.** `preadv2` gives its offset. `sendfile`, `copy_file_range`, populating calls and writes from a mapping give their length (`bytesTouched`), so no mappings are read. Other calls, such as `splice`, still count as 1 MiB.

**Test.** `TestEveryWayOfReadingShowsHowFarItReaches`. The case is right 5 of 5.

**Cost.** Where storage needs over 26 s for 8 MiB, these calls now fail as `read` does.
