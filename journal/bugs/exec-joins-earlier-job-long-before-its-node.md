# With one's own launcher, a rank that comes over 3 s before its node is served by the previous job's node
Case: `exec-joins-earlier-job-long-before-its-node`. Group: `one-view`. Status: limit.

**Found by** a maintainer, as what remains of [`exec-joins-earlier-job-briefly`](exec-joins-earlier-job-briefly.md).

**How it showed.** The second job reads the first one's input.

**Cause.** With no scheduler, `exec` names only a directory.

**Fix.** None is possible with that command line. Until the new `node` comes, the host sees just what it would for a further rank of the first job, whose nodes may rightly have been started with `nohup`. Any limit on the wait can be passed. `exec` would have to be given the job file, which every launcher that follows the manual lacks.

**Test.** `testbed/known/testdata/exec-joins-earlier-job-long-before-its-node.sh` shows it.

**Why it is a limit.** That proof stands while `exec --dir` keeps its documented form.

**Checked.** An independent tester (a model) saw it in one run of the script, and agrees by reasoning that it is a limit, as long as `exec` need not name its job.
