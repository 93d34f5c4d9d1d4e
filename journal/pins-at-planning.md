# Who fixes the directories around a job, and which others are listed early?

A directory's names can be proved only until it changes, and jobs change the ones around them: a job file, a
Slurm log, an output directory. So the root used to *pin* those when it started, taking whatever was there.
Between `plan` and the nodes' start, a retargeted symlink gave its new target and a removed file gave `ENOENT`.

| option | verdict |
|---|---|
| no pins: apply the strict rule | `plan --out ./job` alone would make the working directory unlistable |
| the planner sends a digest of each listing, and the root lists again | a second fetch with no fault, and a mismatch still does not say what was there |
| the planner's answers go out as items | wrong if the planner is a login node with other mounts |
| the planner's answers go out as evidence, each with its mount's identity | kept |

A root uses a pin only if it has the same mount (point, type and source; for a local disk also the boot), and
checks that a pinned directory is still that inode. Otherwise the strict rule applies. All roots have the same
pins, so the pin phase, its ledger entry and the `Pin` flag that ran through every proof are gone: the planner is
a Reader for which everything is old. The price is bytes in the job file, so an ancestor of over 64 KiB is not listed.

Two things I had missed. `plan` returned 50 ms *before* the instant, so a script's next command could still get
in; it now waits. And a pin is read before the instant, so a name can go in between while its directory still
counts as old. That gave ten seconds of retries and `EIO` until directories were compared with their pins too.

The search for software came later, with its own `ReadDir` calls, and a listing was then fetched three times with no
fault. It now reads through the planner, so its listings and small files are pins too. Pinning the parts of large programs that
it samples would put megabytes in the job file. Those are read twice, and the root allows them one fetch fewer.

## A venv that is compiled during the job

One run of Python outside the job makes `__pycache__` in every package. Imports need those listings.

| option | verdict |
|---|---|
| serve a changed directory without the names born since | a removed name leaves no trace, and Python trusts the listing: a silent wrong import |
| the same, if its last change was the birth of `__pycache__` | says nothing of the changes before the last |
| list all software early | 3,099 directories in the `import` environment: 9,000 operations, more than a whole remembered launch |
| list the top packages, and go on only where source has no `__pycache__` | kept: about 400 operations there (an estimate: 125 packages and the standard library), and all of a fresh venv |

If over a quarter of a level is uncompiled, the rest was compiled only as far as it has been run, so all is
listed. A change that beats this listing, in the first seconds, still gives `ESTALE`.
