# A frozen job ran a linked program's old binary with its new library

Case: `linked-program-meets-newer-library`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** The code linked to `../build/model`, which was rebuilt while the job waited. It printed "program 1 library 2", and exited 0.

**Cause.** The one linked file was saved, and what it loads from `$ORIGIN` was live.

**Fix.** By [the rule for symlinks](../outline.md#symlinks), a linked program is live, and `submit` names its directory.

**Test.** `TestAllElseThatSymlinksLeadToIsWhollyLiveAndNamed`.
