# Advice repeated the user's command, with the shell's variables already replaced

Case: `advice-freezes-variables`. Section: 7. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** `--out /scratch/$SLURM_JOB_ID` came back as `--out /scratch/1`. Every later job that used the pasted line would have written to one directory.

**Cause.** A program sees its arguments only after the shell has expanded them.

**Fix.** No advice repeats the command. It gives the flags to add, and for a large job what to give the launcher. The working directory appears as `$(pwd -P)`. The report's `snapshot` has `flags` in place of `run`.

**Test.** `TestALaunchPrintsTheFlagsThatLeaveNothingOnStorage`. The tests of large jobs and of snapshot advice make the advised changes, and run the result.
