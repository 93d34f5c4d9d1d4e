# With the project on PATH and --export=NONE, `srun --chdir $PWD bin/solver` is refused
Case: `clients-chdir-export-none-refused`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).


**How it showed.** "srun may take "bin/solver" from ...", and exit 1. 3cbe8d6 ran it.

**Cause.** `seekAsSrun` asked whether both searches find one file only if the line had no working directory.

**Fix.** It asks that from the line's directory, if the line has one program.

**Test.** `TestSrunsProgramIsSoughtBelowPATHFirst` failed without the fix. The case is right 5 of 5.
