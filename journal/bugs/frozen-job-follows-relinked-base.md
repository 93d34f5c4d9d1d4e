# A frozen venv ran a newer base Python if the link to its base was moved

Case: `frozen-job-follows-relinked-base`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** `pyvenv.cfg` named the base by a symlink, which an upgrade moved while the job waited. The job ran the new base, and exited 0.

**Cause.** The record had only real paths, and the link lay in no snapshot.

**Fix.** [The outline](../outline.md) has each such link, and the prefix serves it as it was. If one has moved, the environment is not put in place, since the kernel would follow the live link. A command that needs it in place is refused. So is a job whose record an earlier release wrote.

**Test.** `TestAFrozenJobIsPlannedFromNoLiveFile`.
