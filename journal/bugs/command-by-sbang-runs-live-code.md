# A frozen command that uses Spack's `sbang` ran live code

Case: `command-by-sbang-runs-live-code`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** Started by name, it imported a package that was edited after the submission, with exit 0.

**Cause.** Its first line names `/bin/sh`, so it was taken for a shell script. `sbang` then ran the Python of the second line from storage.

**Fix.** After an `sbang` line, the interpreter is taken from the second line. So such a command is now served as the ranks' own program too, where it was refused.

**Test.** `TestASearchOfPathFindsTheRealFileInAFrozenJob`, seen to fail without the fix. Its `sbang` is an imitation, and no real Spack was run. `TestInterpreterLinesAreReadAsInstallersWriteThem` has Perl's and Lua's forms.
