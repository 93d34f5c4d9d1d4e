# A frozen job with no `srun` failed with 127 if its command was uninstalled

Case: `uninstalled-command-fails-frozen-task`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** An array's task said that it could not find a command which its snapshot had.

**Cause.** `run` looked for the command on storage before it read the record.

**Fix.** A command that storage lacks is left to the rank if the job is frozen. The launch is planned from [the outline](../outline.md) in the job's record.

**Test.** `TestAFrozenJobIsPlannedFromNoLiveFile`.
