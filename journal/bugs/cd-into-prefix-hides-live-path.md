# One `cd {treecache}` let all of a line's relative paths read a saved tree live

Case: `cd-into-prefix-hides-live-path`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** `sh -c 'cat ./data/f; cd {treecache}$PWD'` printed the live file, and exited 0.

**Cause.** Any such `cd` excused the whole line (57519db7).

**Fix.** Only a line that begins with it, and has no other, is excused. No second tester has tried it.

**Test.** `TestAShellThatEntersThePrefixMayNameASavedTreeFromThere`, which failed without it.
