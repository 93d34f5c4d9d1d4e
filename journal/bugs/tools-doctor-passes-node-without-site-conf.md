# `doctor` passes a node that has the hooks but no site.conf, where every job that uses /treecache is cancelled
Case: `tools-doctor-passes-node-without-site-conf`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**Kind.** A tool reports wrongly. Since the prolog no longer drains such a node, nothing else tells staff.

**Promise.** O10 and S18: step 6, `srun --exclusive treecache doctor`, checks `site.conf`.

**Trigger.** Step 3 was missed on a compute node.

**How it shows.** `doctor` exits 0 with no line on the installation. The next job there is cancelled: "gives no cache: open /etc/treecache/site.conf". 3 of 3 runs. With an empty file `doctor` fails, 2 of 2.

**Cause.** `checkup.Examine` returns nothing if the file is missing. By the code, `checkJob` also turns any refusal of the site helper into a warning that `/treecache` "is storage here". And `checkSlurm` stops at its first warning, so a centre with its own `Prolog` never hears that it lacks `SrunEpilog` or `DeferBatch`.

**Fix.** In a job, `doctor` first asks the site helper, and fails with its refusal. It also names every gap in `slurm.conf`, and not just the first.

**Test.** `TestDoctorFailsInAJobThatItsNodeGivesNoCache` failed without the fix. The case is right in 5 of 5 runs.
