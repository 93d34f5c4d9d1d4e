# With a tree in place, the path that a rank finds for `srun` fails in a job that it submits

Case: `launch4-rank-finds-shim-for-srun`. Section: 5. Status: limit.

**Found by** an independent tester (a model) of the launcher's fixes.

**How it showed.** A rank wrote `$(command -v srun)` into a batch script, which failed with "not found". Nor was `squeue` beside it (`FORM=sibling`).

**Cause.** It is a cost of [wrapping a rank's workers](clients4-workers-miss-in-place.md), which brings [a script's bug](shim-hides-real-launcher.md) to ranks.

**Fix.** None, for the reasons given there; nothing was built. The shim stays, since this error is loud, and without it workers read and write live storage in a job that exits 0.

**Why it is a limit.** To wrap a rank's `srun`, something of ours must be found first under that name, and `command -v` prints what is found first. An exported function [was built, and gave other wrong answers](clients4-script-path-passes-shim.md).
To delete the shim would bring back [a silent wrong answer](clients4-workers-miss-in-place.md) in place of a loud one. Since [the rule for namespaces](../who-enters-a-namespace.md), a user with a further group meets this only with `--in-place`.

**Checked.** An independent tester (a model) saw it in one run of the script, and agrees by reasoning that it is a limit.
