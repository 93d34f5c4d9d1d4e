# With a PATH of about 47 KB in the job's software, no rank started
Case: `stress-long-path-e2big`. Section: 7. Status: fixed.

**Found by** an independent tester (a model) of stress.

**How it showed.** "argument list too long", with no cause named. Another tester showed it again with each of 400 packages named in `TREECACHE_SOFTWARE`, after the first case had come to pass by luck.

**Cause.** Each entry gained the prefix and a second entry for starters, which nearly tripled PATH, past Linux's 128 KiB.

**Fix.** The starters' entries are gone, so both forms run. An entry still grows by the prefix. If that passes the limit, the error names the variable, and `--in-place`, which leaves it as it is. To leave such a variable on storage silently would have every node search there.

**Test.** `TestASearchPathThatThePrefixMakesTooLongIsNamed`, seen to fail without the fix.
