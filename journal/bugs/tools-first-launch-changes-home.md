# A user's first launch with whole nodes writes in `~/.local` after taking its view, and so kills its own ranks if the home is cached
Case: `tools-first-launch-changes-home`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** Python was killed for a change in `~/.local`. 3cbe8d6 was right.

**Cause.** The prefix's secret was made after the moment of the view.

**Fix.** A launch and `plan` make their secrets first.

**Test.** `TestAFirstLaunchMakesItsSecretBeforeItTakesItsView` failed without the fix. The case is right 5 of 5.
