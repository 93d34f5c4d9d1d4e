# A venv that was made anew while its job waited ran on a live base, or was killed

Case: `remade-venv-unfreezes-base`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** Remade on the system's Python, the frozen packages ran on their upgraded old base, with exit 0. Remade the other way, ranks were killed for seeking `/usr` under the prefix.

**Cause.** The launch read the live `pyvenv.cfg`.

**Fix.** The launch is planned from [the outline](../outline.md) in the job's record.

**Test.** `TestAFrozenVenvKeepsItsBaseThoughItIsMadeAnewOnTheSystemsPython`, which also runs an older record. `TestAFrozenJobIsPlannedFromNoLiveFile` has the other way.
