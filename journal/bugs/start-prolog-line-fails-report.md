# One line from a TaskProlog or ~/.bashrc makes `--report` fail a right job, and spoils the file of `--record`
Case: `start-prolog-line-fails-report`. Group: `starting`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** `--report` failed with "invalid character".

**Cause.** All that a host's command printed was taken for its answer.

**Fix.** The answer follows a mark.

**Test.** `TestAGreetingIsNoPartOfAHostsAnswer` failed without the fix. The case is right 5 of 5.
