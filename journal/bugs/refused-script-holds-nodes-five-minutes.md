# `sbatch` from a directory under `/treecache` held its nodes for five minutes
Case: `refused-script-holds-nodes-five-minutes`. Group: `site-harm`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** The job stayed in its prolog, even after `scancel`.

**Cause.** The prolog opened the job's output, under the prefix, to give the reason. That waited for a listener, was killed, and was tried again.

**Fix.** An output in the cache is not opened, and any other gets 4 s. To write the file at its path on storage would carry a write through the prefix.

**Cost.** Such a job ends as `DEADLINE` with no output, and so with no reason.

**Test.** `TestARefusedScriptWhoseOutputIsUnderThePrefixFreesItsNodes`, which failed without the fix. The case was right 5 times of 5.
