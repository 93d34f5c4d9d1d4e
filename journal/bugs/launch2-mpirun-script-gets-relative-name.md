# `mpirun run.sh` gives the script an absolute `$0`, and under the cache a relative one

Case: `launch2-mpirun-script-gets-relative-name`. Section: 7. Status: fixed.

**Found by** an independent tester (a model) of the launcher's fixes.

**How it showed.** A script changed directory, missed its settings beside `$0`, and ran with defaults.

**Cause.** The wrapper ran a program that it found in the working directory by its bare name.

**Fix.** It runs it by its whole path, as both launchers do.

**Test.** `TestAScriptThatIsFoundInTheWorkingDirectoryGetsItsWholePath`, seen to fail.

**Tried and wrong.** Nothing else was tried.
