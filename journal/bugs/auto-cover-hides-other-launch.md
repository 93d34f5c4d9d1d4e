# A site's cover hid another launch's directory in place
Case: `auto-cover-hides-other-launch`. Group: `one-view`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** That launch's ranks read `old` and then `new`.

**Cause.** The cover spread into their namespace, above their bind.

**Fix.** A launch whose covers would hide a bind on its own host takes a prefix of its own. If a cover comes all the same, as from a launch on another host, the other launch's guard stops its ranks and fails it. That path has only the unit test.

**Test.** `TestACoverDoesNotHideAnotherLaunchsDirectoryInPlace` and `TestACoverHidesABindBelowItUnlessThatWasMadeOnTop`. The case was right 5 times of 5.
