# With `--chdir` under the prefix, `srun` sought its relative `--input` and `--output` in `/`

Case: `clients4-chdir-moves-srun-files`. Section: 7. Status: fixed.

**Found by** an independent tester (a model) of the clients.

**How it showed.** No rank ran, and the job exited 0.

**Cause.** Slurm cannot enter the prefix, so it was given `/`, and the wrapper entered the directory. But Slurm's nodes open such files first.

**Fix.** If the line or a variable gives `srun` a relative file, Slurm gets the real directory. Each node then asks storage about that.

**Test.** `TestSrunsOwnFilesAreInTheRealDirectoryOfAStepThatStartsUnderThePrefix`, seen to fail.

**Tried and wrong.** To give the real directory always was dropped unbuilt, since `--chdir` is there to spare storage.
