# Frozen jobs were refused for a plain argument, and for variables of other languages

Case: `frozen-job-refused-for-plain-word`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** `srun ./solve --name solve` was refused. So was a Python job with `CLASSPATH=.`, or with a `~` in `R_LIBS_USER`.

**Cause.** Every argument was taken for a program that might be started, and every search path for one that the program reads.

**Fix.** A plain word is a value if it is given to the user's own program, or follows an option of a frozen environment's. The name of an interpreter never is. The variables of Java, Perl and R count only if the command has that language, and an entry that begins with `~` or `$` is not relative. A program that is not frozen may be a profiler, so its words still count.

**Test.** `TestACommandThatLoadsItsCodeThroughTheCacheIsNotRefused`.
