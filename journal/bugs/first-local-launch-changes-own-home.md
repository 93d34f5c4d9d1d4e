# Since bba17a02, a first launch on one machine changes ~/.local after its view is fixed, and its Python is killed
Case: `first-local-launch-changes-own-home`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** Python was killed for a change in `~/.local`.

**Cause.** The prefix's secret was made after the moment of the view.

**Fix.** Secrets are made before the plan.

**Test.** `TestAFirstLaunchMakesItsSecretBeforeItTakesItsView` failed without the fix. The case is right 5 of 5.
