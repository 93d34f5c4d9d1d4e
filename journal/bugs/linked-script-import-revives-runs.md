# `import wandb` in a linked script froze the runs beside it

Case: `linked-script-import-revives-runs`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** A run that had been removed while the job waited was listed again, and the job exited 0.

**Cause.** A directory beside a linked script was taken for code if an import line named it (4058b85b).

**Fix.** One with no `__init__.py` is passed over if the environment has a package of that name, which Python would take instead. No second tester has tried it.

**Test.** `TestAllElseThatSymlinksLeadToIsWhollyLiveAndNamed`, which failed without it.
