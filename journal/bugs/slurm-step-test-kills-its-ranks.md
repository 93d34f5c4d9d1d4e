# A test killed its ranks' step along with the cache's, and failed in one run of twelve

Case: `slurm-step-test-kills-its-ranks`. Section: 13. Status: fixed.

**Found by** a developer (a model).

**How it showed.** `TestNoRankOrChildGoesOnWhenSlurmKillsTheCachesStep` found that a shell had run on after its child was killed.

**Cause.** It cancels the steps that are named `treecache`, and Slurm names the ranks' step after their wrapper. Slurm kills children first.

**Fix.** The ranks' step has another name, so only the product can end it. It then passed 80 times.

**Tried and wrong.** The guard and the supervisor were suspected. A log at each of their kills stayed empty.
