# With one's own launcher, a rank that comes over 3 s before its node is served by the previous job's node
Case: `exec-joins-earlier-job-long-before-its-node`. Group: `one-view`. Status: open.

**Found by** a maintainer, as what remains of [`exec-joins-earlier-job-briefly`](exec-joins-earlier-job-briefly.md).

**How it showed.** The second job reads the first one's input.

**Cause.** With no scheduler, `exec` names only a directory.

**Fixed in part** by 3acf3e4c. A node notes when nothing reads its messages any more, as after its `ssh` is killed. If it has also lost an ancestor, no rank joins it. The first script was then right 5 times of 5, and `TestNoRankJoinsALeftOverNodeThatNobodyHears` fails without it.
That also refuses the later ranks of a right job whose `ssh` has dropped, unless the node writes to a file.

**What is left** is a node that writes to a file, which the script now has. No fix is possible for that with this command line. Until the new `node` comes, the host sees just what it would for a further rank of the first job, whose nodes may rightly have been started with `nohup`. Any limit on the wait can be passed. `exec` would have to be given the job file, which every launcher that follows the manual lacks.

**Test.** `testbed/known/testdata/exec-joins-earlier-job-long-before-its-node.sh` shows it.

**Why it is a limit.** That proof stands while `exec --dir` keeps its documented form.

**Checked.** An independent tester (a model) saw it in one run of the script, and agrees by reasoning that it is a limit, as long as `exec` need not name its job.
