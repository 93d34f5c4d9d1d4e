# On a site's shared nodes, a frozen job reads live code under `/treecache` if no `srun` names it
Case: `frozen-script-on-shared-node-runs-live`. Group: `records`. Status: open.

**Found by** a developer (a model), as what a fix has left.

**How it showed.** A job's script ran `sh /treecache/CODE/main.sh` after an edit, printed the new text, and exited 0.

**Cause.** On shared nodes, the prefix is a bind of storage for all jobs at once, and no code of ours runs for a call there.

**Fix.** None yet. [A plain `srun` is refused](frozen-job-on-shared-node-runs-live.md). Serving it needs a mount namespace for the job, and so a plugin. Refusing every frozen job on shared nodes would also refuse the arrays that use `treecache run`.

To refuse a submission whose script spells `/treecache` without `--exclusive` was weighed, and not built. It would refuse jobs that only read input there, and those of partitions that always give whole nodes. Looking only for the frozen directory's path would miss `/treecache$PWD`.

**Test.** `testbed/known/testdata/frozen-script-on-shared-node-runs-live.sh` shows it.
