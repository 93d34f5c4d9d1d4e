# With `--software .`, a relative `PYTHONPATH` stayed in the first directory, and Python ran other code

Case: `clients4-relative-pythonpath-runs-other-code`. Section: 7. Status: fixed.

**Found by** an independent tester (a model) of the clients and launchers.

**How it showed.** With `PYTHONPATH=src`, a script did `cd baseline; srun python train.py`. It imported the top directory's `src`, and exited 0.

**Cause.** A rank made such an entry absolute to give it the prefix, since Python makes it absolute too. But Python does that in each process.

**Fix.** That is deleted: relative entries stay as they are. The cost is that each node reads them from storage. The launch names them as left there.

**Test.** A row of `TestWhichPathsGainThePrefix`, which had demanded the old behaviour, and `TestARelativeEntryOfPYTHONPATHIsLeftOnStorage`. Both were seen to fail without the fix.
`TestAChangeToWhatSoftwareServedIsToldAtTheNextStepAndTheEnd` now gives its path in full, and asserts the same.

**Tried and wrong.** To keep it where the program is Python itself would leave `subprocess.run(cwd=...)` wrong. That was not built.
