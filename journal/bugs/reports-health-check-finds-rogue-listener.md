# Node Health Check's lineage check calls the site's listener a rogue process
Case: `reports-health-check-finds-rogue-listener`. Group: `harmless-site`. Status: open.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** `check_ps_userproc_lineage` fails in every job that has whole nodes.

**Cause.** The listener descends from the holder, and not from `slurmstepd`.

**Fix.** None. Linux cannot give a process another parent, so only a step or a SPANK plugin could start it there. A step would change the job's step numbers and get its signals. The manual gives the setting that exempts it. NHC's own check (0b27d86) failed without that setting and passed with it, in one run each. To put `slurmstepd` in the helper's title would pass it too, but would deceive the centre's check.

**Test.** The tester's script now says right, but only because it finds that name in the manual.
