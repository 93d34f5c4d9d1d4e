# At a site, a command that came by `ssh` was denied unchanged files as the job ended

Case: `ssh-command-meets-job-end`. Group: `site-gaps`. Status: fixed.

**Found by** an independent tester (a model) of a7cbcbe9.

**How it showed.** For 5 to 15 ms it got `ENOTCONN` and then `EACCES`, took its file for missing, and exited 0.

**Cause.** The site helper aborted its connections before the epilog unmounted them, and the service bound storage only after that.

**Fix.** The helper binds storage beneath its mounts, detaches them, and only then answers the calls that wait, with `ESTALE`, on which Linux walks the path again. A process that has a file or its directory in the cache cannot be sent on, and is killed. See [the design](../no-gap.md).

**Test.** `TestACommandThatCameBySSHMissesNoFileAsAJobEnds` and `TestACommandThatIsInsideAJobsCacheEndsWithTheJob`.

**Left.** If the site helper has died, the epilog still unmounts first, and there is a short gap.
